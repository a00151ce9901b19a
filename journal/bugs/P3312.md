# P3312: the status forgot a leaver that had never erased, once the key had left

**Status.** Fixed.

**Found by.** An outside tester's lead (a model), by reading.

**How it showed.** After a stop or a freed seat, a silent former member that had confirmed no erasure was no longer named.

**Cause.** For such a key the status counted only the last members as silent.

**Fix.** It goes by the same notes of erasures as for a key that has seats.

**Cost.** A leaver that is dead for good stays in that list.

**Test.** `TestTheStatusRemembersALeaverThatNeverErasedOnceTheKeyHasLeft`.
