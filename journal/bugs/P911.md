# P911: a delegated key's creation cannot finish while a member that died before the dealing is gone

**Status.** Fixed for the API's jobs. Open for a delegated `pool create`.

Case: caught-cheat-strands-an-api-job

**Found by.** A reader of the documents. An outside tester then showed it with a member that cheats.

**How it showed.** A member dies between the mandate of a job and its dealing, or is barred. Each repeat tried the same members, and failed.

**Cause.** The log lets a delegated key order a validator id only once, and withdraw nothing.

**Fix.** Each validator of a job has three ids, which follow from the job's name. A repeat orders the next with other members. The first that has a switch is the job's, and no other gets a deposit, so a late switch cannot double the job. The fold is as it was.

**What is left.** A plan and a named batch count their validators by the ids that the log has, so a second id would read as a further validator. That was not tried. The guardian's `pool bar` withdraws the order, and the repeat then chooses others.

**Cost.** Such a repeat first waits five minutes, with the folder locked. Each further order spends the delegation, and the earlier one keeps its seats until `pool discard`. A copy of the pool on v0.3.0 knows only the first id.

**Test.** `TestARepeatedJobExchangesAMemberThatHasDied`, `TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst` and `TestAMembersRestartCostsAJobNoSecondOrder`. Expected to fail: `TestADelegatedPlanExchangesAMemberThatHasDied`.
