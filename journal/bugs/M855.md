# M855: with Prysm, a new fee recipient lost the block of its first slot

**Status.** Fixed. Found by an outside tester. Case: new-fee-recipient-loses-a-block.

**How it showed.** Prysm built the first block under a new policy for the old recipient, and all members refused it.

**Cause.** The nodes heard the new recipient at the block deadline of the slot before. Prysm has ordered the payload by then.

**Fix.** They hear it a slot earlier, for all but the proposer of the old epoch's last slot. That one's follows once its block is built: [M965](M965.md).

**Cost.** One more request for each change of policy.

**Test.** `TestANewFeeRecipientIsToldBeforeTheOldEpochsLastBlock`.
