# M91: a former member could have a new member sign proofs without end

**Status.** Fixed. It came with the fix of [M45](M45.md), and was found by reading.

**Cause.** A former member may ask the `prove` step, and each question of a request took a signature, on all processors but one.
All callers of a pool that lack the hot key share one place at a member. So a liar could also hold up the status, and the proofs that a fellow in doubt needs.

**Fix.** A former member gets the proof that was made first in that epoch, as it does over a link.

**Cost.** None.

**Tests.** `TestAFormerMemberCannotHaveAProofMadeTwice` (`internal/node/keymanager`).
