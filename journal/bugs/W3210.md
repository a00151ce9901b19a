# W3210: an exit of all validators succeeded while one stayed active

**Status.** Fixed. Found by an outside tester (a model). Case: applied-exit-of-all-leaves-validators, and exit-of-all-trusts-an-unfinal-stop.

**How it showed.** A validator was made while the draft was being signed, or a reorg dropped a stop while the exits were.

**Cause.** Only `pool exit --all` looked for others, and only for unfinished stops.

**Fix.** The command and its draft end in one function, which holds the result against the log as it is then.

**Cost.** The log is read once more. `pool apply` of such a draft fails, after its exits, if the log cannot be read.

**Test.** `TestAnAppliedExitOfAllFailsIfAValidatorHasComeSinceItsDraft`.
