# M21: Two liars of 7 that echo the first votes cost an epoch's first vote

**Status.** Fixed. It came with the first fix of [W2](W2.md). On far links [M39](M39.md) remains.

**How it showed.** In an epoch's first slot, the five honest nodes had three heads. Both liars echoed each member's first vote back to it, and then fell silent.
Of 42 cases, 12 missed the vote, against none at `c99aaf23`. In each, a liar led the second or third round, and the echoes came within 300 ms. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** By reading, the echoes make each member hear f + 1 first votes, and a silent leader has had no turn (`NoteTurn`). So the fallback can take until round 2f + 2, where the timers allow for f + 2.

**Fix.** The rule of [W27](W27.md) asks only for votes that the honest members have cast, so no echo holds it up.
A member that is offered a fallback without those votes leaves the round at once. So an honest leader whose node is too far behind costs no timeout. A leader that is ahead proposes the fallback that its reports call for.

**Cost.** See W27.

**Tests.** `TestTwoLiarsOfSevenThatEchoEachFirstVoteCostNoVote` and `TestTheFallbackIsFoundBehindLeadersThatLagOrLie` (`internal/core/engine`).

**Attacked** together with [W27](W27.md). Nothing was found.
