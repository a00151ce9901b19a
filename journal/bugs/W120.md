# W120: members that a history held back called each other late

**Status.** Fixed. The fix of [S125](S125.md) had caused it.

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** A logged history held one key back, and its committee had others. `splitkey status` said that peers were failing. `pool status` called honest members absent or late, advised `pool replace`, and called the healthy keys `unknown`.

**Cause.** The committee still agreed on the slot's vote, for its other keys. The held key's collector then waited for partials that every member had refused, as it had itself.

**Fix.** A member that has refused a duty by its slashing rules calls nobody late for a missing partial of it (`awaitedPartials` in `node/tracker`).

**Cost.** A member that withholds its partial of just such a duty is not named for it.

**Limits.** The tester's case was not rerun. A member that has yet to get the history's entry can still call its fellows late.

**Tests.** `TestMembersThatAHistoryHoldsBackCallNoFellowAbsent` (`internal/lab/virtual`), which failed first.

**Attacked** afterwards. Only read. Nothing was found, and the tester's case was not rerun.
