# W9: Honest operators are blamed on a liar's word

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Honest operators are blamed on a liar's word. A second pool has all four called liars in the first pool's status. A peer's move borrows another's name. One accuser has two members called down. Breaks P56, P60 of [the promises](../evidence/promises.md).

**Cause.** `Tracker.Peers(nil)` sums all pools; `peerList.load` takes a whole self-signed record; `findTrouble` believes one accuser.

**Fix.** A pool is told only how the peers did in its own duties. A move changes a peer's addresses and nothing else. A silent member is `down` only if more than f fellows have no link to it.

**Cost.** If at most f members answer, the others are `silent`, and their validators `unknown` where they were `stopped`. `pool status` fails either way.

**Tests.** `TestAMoveCannotBorrowAnotherOperatorsName`, `TestASecondPoolCannotMakeOurStatusCallHonestOperatorsLiars` (`internal/lab/virtual`; the second passes since [W4](W4.md)), `TestAPoolIsToldOnlyOfLiesInItsOwnDuties` (`internal/node/monitor`), `TestALiarCannotStopAValidatorWhoseMembersWeCannotReach` (`internal/pool/watch`).

**Attacked.** A second pool could still bring a peer's record under another's name: [W34](W34.md). The other callers of `addressbook.Book.Latest` take only the addresses.
A dead member is replaced as before: the mender asks `ListSuspects`, which did not change, and never the pool's verdict `down`. The shipped alert fires for `unknown` as for `stopped`. All this but W34 was only read.
