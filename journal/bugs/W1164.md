# W1164: `--can-stop` counted on peers whose nodes refused their attestations

**Status.** Fixed. Found by an outside tester. Case: can-stop-counts-on-peers-that-cannot-submit.

**How it showed.** Three members' node refused every attestation. The fourth was told that it could stop, and nothing landed once it had.

**Cause.** A member sees its peers' votes, but not their submissions. A peer called itself sound unless it had halted, or had one of the faults of [W816](W816.md).

**Fix.** It is not sound from a refused attestation until its node next accepts one. Nor is it with the other problems that its last vote does not show: a twin, a lost TPM, missing duties, or an unknown fork in the next epoch.

**Cost.** The answer is no in those cases.

**Test.** `TestNoStopIsFreeBesideAMemberWhoseNodeRefusesItsVotes`, `TestAnOperatorIsNotSoundIfItMayFailUnseen`.
