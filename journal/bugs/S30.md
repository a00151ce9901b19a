# S30: a takeover erased the only trace of the next witnesses, and their key was imported twice

**Status.** Fixed.

**How it showed.** By reading, and then in a test. The witnesses committed to an entry that named others, and never heard that it was decided. The new ones took a key, and went out of reach.
After a takeover from an old folder, all four former witnesses said that nothing was dropped, and the key got a second committee. Nobody lied, and no disk was lost.

**Cause.** A witness kept its lock through a takeover only if that was on sharings.

**Fix.** It keeps a lock on new witnesses too, and [the gate](../decisions/takeover-gate.md#unseen-entries) waits for those.

**Cost.** `pools/ID.dropped` can hold such a lock. A command of v0.1.0 fetches no more from that operator once it meets one.

**Tests.** `TestWitnessesThatOnlyALockNamesAreWaitedFor`, a mutant, and `NAMING_LOCK_NOT_KEPT` in `unseen.pml`.

**Attacked.** By reading only. Nothing was found.
