# W613: `pool create` before the deployment was final blamed four healthy operators

**Status.** Fixed.

Case: create-before-final-deployment-fails

**Found by.** An outside tester.

**How it showed.** It paid, waited for finality, and then failed, since no operator had a reading of the log.

**Cause.** A reading failed at a block from before the contract.

**Fix.** Such a reading now goes by the head's state, as one does when the node has dropped the block's state. It shows an empty lane.

**Cost.** None.

**Test.** `TestACreationBeforeTheDeploymentIsFinal`, in `pool/coordinator`.
