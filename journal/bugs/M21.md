# M21: Two liars of 7 that echo the first votes cost an epoch's first vote

**Status.** Open. It came with the fix of [W2](W2.md), and is listed under the README's [known issues](../../README.md#known-issues).
That fix stays, since the old bug was worse: one liar of four got a wrong target signed.

**How it showed.** In an epoch's first slot, the five honest nodes had three heads. Both liars echoed each member's first vote back to it, and then fell silent.
Of 42 cases, 12 missed the vote, against none at `c99aaf23`. In each, a liar led the second or third round, and the echoes came within 300 ms. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** By reading, the echoes make each member hear f + 1 first votes, and a silent leader has had no turn (`NoteTurn`). So the fallback can take until round 2f + 2, where the timers allow for f + 2.

**Lead.** No fix has been tried. Mend it with the timers of [M12](M12.md) and with [W27](W27.md), in the model first.

**Tests.** Marked as expected to fail: `TestTwoLiarsOfSevenThatEchoEachFirstVoteCostNoVote` (`internal/core/engine`).
