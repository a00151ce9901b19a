# W9: Honest operators are blamed on a liar's word

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Honest operators are blamed on a liar's word. A second pool has all four called liars in the first pool's status. A peer's move borrows another's name. One accuser has two members called down. Breaks P56, P60 of [the promises](../evidence/promises.md).

**Cause.** `Tracker.Peers(nil)` sums all pools; `peerList.load` takes a whole self-signed record; `findTrouble` believes one accuser.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestAMoveCannotBorrowAnotherOperatorsName` (`internal/lab/virtual`), `TestALiarCannotStopAValidatorWhoseMembersWeCannotReach` (`internal/pool/watch`).
`TestASecondPoolCannotMakeOurStatusCallHonestOperatorsLiars` passes since the fix of [W4](W4.md): a partial of another sharing is no lie. `Tracker.Peers(nil)` is unchanged.
