# W27: Beside a very late node, one liar still gets an old target signed

**Status.** Open. It is what remains of [W2](W2.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In an epoch's first slot, two honest nodes of four had the block and one lacked it. One of the two answered a second after the wait's end.
The liar led the third round, and got the last block but one signed as the target. Breaks P19 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** A round's time after the wait, the others take the late member for dead, and the liar for an honest member whose node is behind. In that case the old target is the only vote that can land.
Until the late vote comes, the two cases look the same to them.

**Lead.** A longer wait only moves the limit, and loses votes beside dead members on far links: see W2. To close it, a committee must give up the fallback while any first vote is lacking, and miss those duties.

**Tests.** Marked as expected to fail: `TestALiarGetsNoOldTargetSignedBesideANodeThatIsASecondLate` (`internal/core/engine`).
