# S1621: members on v0.3.0 pass an import that another member has seen live

**Status.** Open. It is listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** The author of the fix for [S1620](S1620.md), as what that fix leaves. It was not run on real processes.

**How it shows.** One member sees the old client, which then pauses. Two members on v0.3.0 pass the key. The fourth has missed the check, and takes their verdicts. Those three sign. A liar can stand in for one of the two, and 2f + 1 such members need nobody else.

**Cause.** v0.3.0 passes a key after any two quiet epochs, and a verdict does not say by which rules it was reached.

**What was weighed.** None of these was built, for lack of time.

| Rule | Why not |
|---|---|
| Count only verdicts of this release | A member that missed the check could never join peers on v0.3.0 that sign. And a stored pass outlives its member's upgrade |
| Always take 2f + 1 verdicts | A member that missed the check could not sign beside a dead one |
| Take 2f + 1 once a peer reports a sighting | One liar could stop the key in that way. And the verdicts may come before the report |

No rule of this release stops 2f + 1 members that run v0.3.0 or lie. `model/chainlog/overrulings.go` shows that case.

**Test.** `TestAMemberThatHasMissedACheckPutsASightingBeforeOldVerdicts` is expected to fail.
