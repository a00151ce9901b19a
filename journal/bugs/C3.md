# C3: a second pool could keep an operator from ever starting again

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover between Open and Store dropped a member's admission. Every later start failed, also without that pool.

**Cause.** The log gave a blank record for that member, the vault saved it, and the links refused the whole list of peers.

**Fix.** Store refuses a sharing whose members the log no longer has. `AddPeers` takes no blank record, and `DB.Update` saves none. A vault that has one drops it as it is read. A peer with no usable address is left out of the links, with a line in the log.

**Cost.** Each save also looks once at every validator and peer.

**Tests.** `TestASecondPoolCannotKeepAnOperatorFromStarting`, and those of `sharedb/mend_test.go`.

**Attacked.** Read for other records that make the links refuse their list. The vault's types rule out the other two refusals. Nothing more was run.
