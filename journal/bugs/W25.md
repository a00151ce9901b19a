# W25: The pool's status names the wrong cure for members that are not cleared

**Status.** Fixed.

**How it showed.** In the fifth check, a committee waited for its clearing after a takeover ([M20](M20.md)). `pool status` said "A fence ends when the chain finalises. If it does not, see `splitkey pool vouch --help`".
The chain did finalise, and a pool's vouch clears nobody. `pool refresh` ended the wait, as the operators' own status said. Breaks P59 of [the promises](../evidence/promises.md).

**Cause.** `keyapi.Holding` has one flag for every fence, so `watch` has one cause and one fix for them all.

**Fix.** A member says for each fenced validator whether it waits to be cleared. The pool then shows the finding `uncleared`, which names the witnesses, `pool resume` and `pool refresh`.
The advice for a duty that was missed behind the fence no longer promises the next epoch to a member that is not cleared.

**Cost.** `Holding` has the optional field 102. The finding names all cures, and only the member's own status says which one it waits for.

**Tests.** `TestThePoolsStatusNamesTheCureForMembersInDoubt` (`internal/lab/virtual`), `TestAnUnclearedMemberIsToldFromAFencedOne` (`internal/pool/watch`).

**Attacked**, by reading only. Nothing was found. A clearing makes the pool ask again, and a member of v0.1.0 sends no such field and shows as `fenced`, as before.
