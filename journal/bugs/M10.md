# M10: One stale `Date` header counts as a start

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues). A fix was tried, and undone.

**How it showed.** Two members' nodes were busy for 2.4 s as an epoch began, and answered with the `Date` header from before. Both members took the next header for a jump, and the committee lost the epoch. Breaks P4 and P17 of [the promises](../evidence/promises.md).

**Cause.** `nodeClock.hasJumped` compares each reading with the last one, also if that one was stale.

**Tried.** In `430d0b19`, a leap was no start if it ended at most 10 s of readings that lay behind, came back to the time that the node had shown, and agreed with our wall clock.
The slot's check for a snapshot was then made again at the node's next second. The repro passed, and so did the model.
A second stale header could pass that check. That was [S43](S43.md), and `adabbc5a` repaired it.

**Why it was undone.** The needless start also catches resumed snapshots. In 30,000 random runs of stale headers and a snapshot, the snapshot began a slot 1,491 times at `f14934ad`, 1,901 times with the fix, and 1,710 times with its repair.
Each miss had a stale header after the resumption, so none broke [what is promised](../../docs/safety.md#snapshots). But such a member can sign a conflict, and this bug only costs an epoch.
The clock's code and `snapshot.pml` are again those of `f14934ad`.

**Lead.** Every snapshot that is noticed today must still be, so compare a fix with today's code run by run. The model did not show the loss: its stale headers were of two fixed ages.
Not tried: keep the start, and make it cheaper. Or forgive a return, but begin no slot until the node has been steady through a whole slot's start, which would cost a slot and not the epoch.
To forgive every reading that is as we expected would be wrong. If our clock is a minute ahead, a snapshot of a minute brings the node just there.

**Tests.** Marked as expected to fail: `TestOneStaleDateHeaderCostsNoEpoch` (`internal/lab/virtual`).
`TestASnapshotThatBringsANodeInStepIsAStart` (`internal/core/recovery`) passes, and holds two cases that a fix must keep.
