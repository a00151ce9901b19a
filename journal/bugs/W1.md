# W1: Another pool's `--attestation-wait` makes our validators vote for an old head and target, or miss

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With a shorter wait in another pool, our validator voted before the block. With a longer one, it missed its vote. Nobody was hostile. Breaks P19, P20 and P68 of [the promises](../evidence/promises.md).

**Cause.** A slot had one wait and one answer of the node. `poolsWait` took the longest wait that any pool had set, and overlooked the pools that had set none.

**Fix.** Each task waits as long as its own pool says (`engine/wait.go`), and tasks with different waits get their own answers.
A node may keep its first answer for the slot, so a wait under the operator's own yields to a longer one of another pool in that slot.
Where two pools have the very same committee, their validators share one vote. It takes the wait nearest to the operator's own.

**Cost.** If the block is late, one more request to the node for each different wait. A pool with a short wait may wait as long as the operator's own.
A pool with a longer wait than the operator's own gains nothing by it in a slot that it shares with another pool, if the node keeps its first answer or the committee is the same.

**Tests.** `TestAnotherPoolsShorterWaitDoesNotHaveOurValidatorVoteBeforeTheBlock`, `TestAnotherPoolsLongerWaitDoesNotCostOurValidatorItsVote` and `TestEachPoolKeepsItsOwnWait`, in `internal/core/engine`.

**Attacked.** By reading only, and nothing found. Tried: a task that opens before its wait is set, a block that comes between two waits, two answers for one query, and a pool whose wait is past the deadline.
