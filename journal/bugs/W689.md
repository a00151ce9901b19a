# W689: a draft of exits left out a validator whose deposit was queued

**Status.** Fixed.

Case: exit-draft-leaves-out-a-queued-validator

**Found by.** A tester.

**How it showed.** `pool exit --all` went beyond the delegation, and became a draft. A validator that was active by `pool apply` stayed active. It was in no release.

**Cause.** The fix of [P654](P654.md) shortened the list before it was known who would sign.

**Fix.** The guardian's draft has the whole list.

**Cost.** None.

**Test.** `TestADraftBeyondTheDelegationHasEveryExit`.
