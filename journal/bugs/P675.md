# P675: a job got no deposits once its keys were reshared

**Status.** Fixed.

Case: job-stuck-after-resharing

**Found by.** An outside tester.

**How it showed.** A member died before the deposits, and was replaced. Every repeat of the job failed, also after a refresh.

**Cause.** The members demand a resharing's receipts. Only the command that dealt it had them, and that may not fund a job's keys.

**Fix.** That command keeps them in `receipts.json`. If it ran in another folder or on v0.3.0, the `pool refresh` that the job advises now helps.

**Cost.** A new file in the folder.

**Test.** `TestARequestGetsItsDepositsAfterAResharing`.
