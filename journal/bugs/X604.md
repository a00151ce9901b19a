# X604: a repeated `pool delegate` gave the folder two keys, each with the full limits

**Status.** Fixed.

Case: repeated-delegate-doubles-limits

**Found by.** An outside tester.

**How it showed.** After an interrupt and a repeat before the block, the folder had two delegations. A later cut of the limits reached only one.

**Cause.** The key was chosen once, before the plan. The second draft kept it although the first run's delegation had landed.

**Fix.** Each plan chooses the key. It also revokes any further delegation whose key the folder has, which mends a folder that has two already.

**Cost.** One more record for such a folder.

**Test.** `TestARepeatedDelegationLeavesOneKey`, in `pool/coordinator`.
