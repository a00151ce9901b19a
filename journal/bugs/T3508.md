# T3508: the audit passed a late submission, and a copy with a wrong signature

**Status.** Fixed.

**Found by** the last check's judge, and a tester (both models).

**How it showed.** A member that held its signatures until 400 ms after their deadline passed, and so did a record in which one copy had another validator's signature.

**Cause.** The audit looked only for each duty's first valid and timely copy. The record did not say who had sent one, or when it came before a slow node took it up.

**Fix.** Each submission names its node's operator, and the moment at which its last byte came. The chain takes that from the kernel, so a chain that is short of cores blames nobody. The rules LateSubmission and WrongSignature judge each copy of an honest member.

**Cost.** One system call for each POST to the simulated chain.

**Tests.** `TestNoHonestMemberSubmitsLate`, `TestNoHonestMemberSubmitsAWrongSignature` and `TestARequestThatIsReadLateHasStillComeInTime`. Three older cases with a forged submission now want that finding too.
