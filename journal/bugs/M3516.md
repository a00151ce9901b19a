# M3516: a TPM that failed under a running operator stopped all its signing

**Status.** Fixed.

**Found by** a tester (a model). Case: failed-tpm-stops-all-signing.

**How it showed.** Beside a dead member 0 of 12 blocks landed, and the status blamed the disk. After a restart, with the same dead TPM, 12 of 12 did.

**Cause.** The TPM is first asked once plans are staged, and the store writes nothing until those are stamped.

**Fix.** A worker that is still stuck so after two looks, 4 to 8 s, starts anew. To take the plans back would need the recovery to forget them too, which is what a start does.

**Cost.** That start is not proven. With no keeper, the operator still waits for the TPM or a person.

**Tests.** `TestNoPlanIsWrittenWhereTheTPMIsOutOfReach` sees that the store is stuck. The restart has only the case's rerun.
