# M68: A spare's wrong clock stops its operator

**Status.** Open, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). It was there at `c99aaf23`. No fix is possible while [one right clock](../../docs/safety.md#beacon-nodes) is to be enough.

**How it showed.** The operator's clock and its first node's were right, and its spare's was an hour behind. Nothing was signed. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** Each node's clock has a veto, and its jump counts as a start.

**Why no fix is possible.** The first node often runs on the operator's machine. If that machine is an hour ahead and the spare is right, the operator reads the very same on every clock.
To sign there is to sign an hour early, and a restored disk would sign those slots again once the clock is put right. The veto prevents that today, so any rule that signs in the first case makes the second slashable.
The other members' clocks cannot decide it: they may share the wrong time service, and safety holds today however many of them are wrong.

Only a person knows which clock to give up. The status names the node, [a reload refuses such a spare](W11.md), and `#clock=off` ends its veto.

**Tests.** Marked as expected to fail: `TestASparesWrongClockCostsNoSlot` (`internal/core/recovery`). `TestASparesClockMayBeTheOnlyRightOne` passes, and shows that the readings are the same.

**Attacked**, by reading. The test compares only clocks, and the heads differ: a node that is an hour ahead has as a rule no block of its present slot. So a fresh head might seem to overrule the spare.
But a node that lies can name any head, and no answer of a node may make anything slashable. With that, the argument holds.

**Second reading,** by a model that wrote none of the above. The argument holds for a fallback that has been behind since our start, which is the marked test's.
The best try was the word of fellows whose own clocks all agree. It fails even with all 3f of them. Two honest fellows of four may have only wrong clocks, since that is allowed while their disks are current. We sign an hour early with one of them and the liar, are restored, and sign that slot again with the other and the liar.
It does not cover two cases. A fallback that *steps* back has not been right since the start, so by the assumption another clock is. And `clock.pml` needs no veto for one that is *ahead*.
Both could be cured, and were left. The first would sign on where all clocks were wrong and one has just been put right. The second would sign late if that fallback is right, and the veto also catches snapshots that a cached header hides.
