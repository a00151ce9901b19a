# W1425: the upgrade guessed a plan's `--committee` and `--leave-out`

**Status.** Fixed. Found by an outside tester. Cases: upgrade-unnames-a-committee, upgraded-batch-keeps-a-dead-member. No release has it.

**How it showed.** A repeated `pool create` exchanged a member that a plan of v0.3.0 had named, and seated one that it had left out. A batch that v0.3.0 had mandated never exchanged its dead member.

**Cause.** v0.3.0 keeps neither flag. We took its plans to have none, and its mandates to have named all members.

**Fix.** Such an order is noted as lacking its flags. It keeps its silent members, and says so, until a repeat of `pool plan` gives them.

**Cost.** That repeat. Until then, a barred or retired member's seat may go to an operator that was left out, as under v0.3.0.

**Test.** `TestAnEarlierReleasesBatchExchangesAMemberOnlyByTheFlagsOfARepeatedPlan`.
