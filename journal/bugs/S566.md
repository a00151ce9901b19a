# S566: a key that v0.2.0 had imported could never get a claim

**Status.** Fixed.

Case: old-import-gets-no-claim

**Found by.** An outside tester, on real processes.

**How it showed.** The owner repeated the import after the migration. It succeeded and wrote no claim, so another pool imported the keys too. At their activation 4 of 4 were slashed.

**Cause.** `planClaims` left out every key that the final log had.

**Fix.** An import claims each given key whose claim is not the pool's, and waits until that is final. For an owner who does not repeat the import, see [S960](S960.md).

**Cost.** A claim's gas for each such key, and a wait for finality.

**Test.** `TestAKeyThatIsImportedAlreadyGetsAClaim`, which replaces a test that demanded the bug, and the model's control `repeatClaimsNothing`.
