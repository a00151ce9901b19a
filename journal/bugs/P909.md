# P909: after an operator changed its provider, jobs and auto-replace chose committees that the log refused

**Status.** Fixed.

Case: changed-label-refuses-delegated-work

**Found by.** A tester.

**How it showed.** A job failed three times with `not_delegated`. The auto-replacer tried the same refused spare in every round.

**Cause.** The planner went by the newest records. The log judges a committee that no guardian reads by the records of the admissions.

**Fix.** Such committees are chosen within both sets of labels. An error names the old label.

**Cost.** Two operators that once shared a hard label stay apart in such work, until `pool labels` corrects it.

**Test.** `TestDelegatedAndAutomaticWorkKeepsToTheLabelsInTheLog`.
