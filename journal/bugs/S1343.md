# S1343: an old disk whose clocks are all behind votes again

**Status.** Fixed by [the peers' clocks](../decisions/peer-clocks.md) for a member that is behind alone. With 2f peers as far behind it cannot be fixed, and is a [stated assumption](../decisions/assumptions.md#one-of-each-members-clocks-is-right).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A member votes, and starts from a disk of the last epoch, with its clock and its node's seven slots behind. It owns that epoch again.

**Proof that no fix exists.** Take any rules. A, B and C are honest, and L is the fourth member.

- *Run 1.* C is dead. A, B and L start in slot 48, and all clocks are right. One member is faulty, so promise 3 has them sign in some slot n. Their nodes name the head X.
- *Run 2* is run 1, but the nodes name Y in slot n. They sign Y.
- *Run 3* begins as run 1. Then A and B go back to their disks of slot 48, and their clocks and nodes go back there too. L lies: it acts as in run 2. C is cut off.

Each input of A and B is then that of run 2: disk, clocks, nodes and peers. So they sign Y, and the key has two votes. A longer wait only moves n. A challenge to the peers gets true answers from a member that is in the same past. To wait for C breaks promise 3 in run 1.
A TPM shows that the disk is old, but a member with an old disk must sign again too: give runs 1 and 2 old disks.

**In the model,** it takes a liar and two honest members that are behind, of which one is restored: `allBehind` in `model/keeper` then has a double vote after 138,238 states. The model has no consensus, which would make that harder.

**The bound is tight.** Run 3 has f + 1 honest members behind alike. With fewer, any 2f others include one whose clock is right, and the rule holds. To ask for 2f + 1 would stop run 1. Only a source of time outside the committee could do more, such as a signed answer to a challenge from a public time service. It is one more clock, which run 3 can put back only by breaking its key, and one more thing without which nobody signs. It was not built.

**The second fix.** At first the peers' clocks were asked only before a new plan. An image that had the plan and not the vote signed again, though every peer's clock was right, and so did a proposal and a leanXMSS leaf. The start is now [placed for each committee](../decisions/peer-clocks.md#found-plans-blocks-and-leaves).

**The third fix** closes what a second reader (a model) had left of the lone member, by reading. It reports no old source until 2f clocks have come. To send no report at all stopped a new committee in the seed 11,000,000,057, since reports stand in for clocks that were lost. Its views and its peers' plans count for the epoch in which those clocks put its start. And a peer that is ahead of us by more than two healthy clocks can be now costs the slot, where half a second more was free. These only take rights away, and no model has them. `TestAStartThatThePeersPutInALaterEpochIsTakenForOneInThat` and `TestNoSlotThatHadBegunIsLeftToAStartWhoseClocksAreBehind` show them.

**Tests.** `TestAnOldDiskWhoseClocksAreAllBehindVotesOnce`, `TestAnOldDiskWhoseClocksAreAllBehindVotesOnceUnderAPlanThatItFinds` and `TestAMemberWhoseClocksAreAllBehindPlansNoEpochThatItsPeersHadReached`, the seeds from 15,000,000,000, and `model/peerclocks`. `TestARestoreWithEveryClockBehindLooksLikeAnEarlierStart` has run 3.
