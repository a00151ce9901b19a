# L175: a migration finished an old stop with no keystore, and the shares were erased

**Status.** Fixed. It is the kind of [L69](L69.md).

**How it showed.** The witnesses' log had a stop with no certificate, so its owner may have destroyed the keystore since. `pool migrate` said nothing of it. The members finished it on the lane, and all erased their shares.

**Fix.** The command lists such a stop in the opening only once it has opened the key's keystore. An accepted one keeps its shares, and `pool exit` takes it by name.

**Limits.** Only the command asks. A thief of the guardian can list such a stop. An old draft was [L533](L533.md).

**Test.** `TestAMigrationErasesNoSharesWithoutTheKeystore`, which failed first.
