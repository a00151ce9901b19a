# P911: a delegated key's creation could not finish while a member that died before the dealing was gone

**Status.** Fixed.

Case: caught-cheat-strands-an-api-job

**Found by.** A reader of the documents. An outside tester then showed it with a member that cheats.

**How it showed.** A member died between the mandate of a job or a plan and its dealing, or was barred. Each repeat tried the same members, and failed.

**Cause.** The log lets a delegated key order a validator id only once, and withdraw nothing.

**Fix.** Each new validator has four ids, which differ in their last two bits. A repeat orders the next with other members. The first that has a switch is the validator, and no other gets a deposit, so a late switch cannot double an order. The fold is as it was.

The first fix derived further ids from a job's name. Only that job could tell them from other validators, so it was of no use for plans and batches. Now every command and folder can, and that code is gone.

**Cost.** Such a repeat first waits five minutes, with the folder locked. Each further order spends the delegation, and the earlier one keeps its seats until `pool discard`. A copy of the pool on v0.3.0 takes the ids for different validators, and would make both if the member came back: see [L1641](L1641.md).

**Test.** `TestADelegatedPlanExchangesAMemberThatHasDied`, `TestADelegatedBatchKeepsItsSizeAndCustomerThroughAnExchange`, `TestADelegatedPlanExchangesNoNamedMemberAndNeverOverdraws`, `TestALateDraftOfTheFirstTryGetsNoSecondDeposit`, `TestARepeatedJobExchangesAMemberThatHasDied`, `TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst` and `TestAMembersRestartCostsAJobNoSecondOrder`.
