# M10: One stale `Date` header counts as a start

**Status.** Open. Found at `c99aaf23`, and listed under the [known issues](../../docs/limits.md#known-issues). A fix was tried, and undone. None can keep every snapshot noticed that is noticed today.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Two members' nodes were busy for 2.4 s as an epoch began, and answered with the `Date` header from before. Both members took the next header for a jump, and the committee lost the epoch. Breaks P4 and P17 of [the promises](../evidence/promises.md).

**Cause.** `nodeClock.hasJumped` compares each reading with the last one, also if that one was stale.

**Tried.** In `430d0b19`, a leap was no start if it ended at most 10 s of readings that lay behind, came back to the time that the node had shown, and agreed with our wall clock.
The slot's check for a snapshot was then made again at the node's next second. The repro passed, and so did the model.
A second stale header could pass that check. That was [S43](S43.md), and `adabbc5a` repaired it.

**Why it was undone.** The needless start also catches resumed snapshots. In 30,000 random runs of stale headers and a snapshot, the snapshot began a slot 1,491 times at `f14934ad`, 1,901 times with the fix, and 1,710 times with its repair.
Each miss had a stale header after the resumption, so none broke [what is promised](../../docs/safety.md#snapshots). But such a member can sign a conflict, and this bug only costs an epoch.
The clock's code and `snapshot.pml` are again those of `f14934ad`.

**Why every fix has a price.** Take a node whose headers fall 2.4 s behind. In one case it then returns. In the other it stays behind, and the operator is resumed from a snapshot of 2.4 s.
The operator's own clocks and every reading are the same in both, for good. Today both are a start. A rule that spares the first spares the second, whose twin may have planned and signed in the new epoch.
The same holds for a cheaper start, or for sitting out one slot: no later reading tells the two apart, and the twin's plan binds the whole epoch. The other members' clocks do not help if they were resumed too.

**Tests.** Marked as expected to fail: `TestOneStaleDateHeaderCostsNoEpoch` (`internal/lab/virtual`).
`TestASnapshotThatBringsANodeInStepIsAStart` (`internal/core/recovery`) passes, and holds two cases that a fix must keep.
`TestAReturnFromStaleHeadersLooksJustLikeASnapshot` passes too, and compares the two cases reading by reading.

**Attacked**, by reading. The argument holds. The twin's node is not steady, so it lies outside what is promised: what bars a fix is that such a snapshot is noticed today.
A second node does not tell the cases apart, since it may have been resumed with the operator.

**Second reading,** by a model that wrote none of the above. The argument holds as stated: every cure notices fewer snapshots. But that is a price, and the bug is curable.
[A trial](M10-ask-again.patch) of 12 lines passes the marked test, and changes no rule of the clock. The client asks once more when a header has gone back, and the two requests count as one slow answer.
A node with a right clock never causes that, so what is promised of snapshots stands. A busy Lodestar would then hide just the snapshots that any other slow node hides: those under about 1.25 s plus its delay, and those behind a second stale header.
Today its stale header happens to end those. That is a way to slash, however narrow, so the trial was left out. No other test was run on it.
