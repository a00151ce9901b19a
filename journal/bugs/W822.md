# W822: `devnet chain` hides a missed block

**Status.** Fixed. Found by an outside tester.

**How it showed.** After an outage the pool's page said "298 of 298 blocks", where the report had 389 of 482.

**Cause.** The simulated chain has a block in each slot, and names our validator as its proposer only once ours has landed. So a miss looks like a reorganisation, and one root can have two proposers.

**Fix.** The pages no longer take a stranger's block for a reorganisation without having looked. Once a later block has come, they read its header again, and ask the state whose slot it was. If it was our validator's, the block is missed, as [in the books](W787.md). The operator and the pool share that judgement, `beacon.FateOf`.

The chain itself still fills the slot. The pool owes every slot there, so a chain that left them empty would stand still during an outage and take no record, and a smaller share would change the workload of each script.

**Cost.** Two requests for each such slot.

**Test.** `TestTheOpenChainShowsAMissedBlockAsMissed` and `TestOnAChainThatFillsEverySlotEachBlockIsJudgedAsTheChainHasBookedIt`.
