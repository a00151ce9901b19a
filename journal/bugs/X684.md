# X684: `verify` passed over a stranger's deposit beside "data"

**Status.** Fixed.

Case: verify-skips-outer-deposit

**Found by.** A tester.

**How it showed.** A stranger's deposit with the true ones under a further field `data` was called valid. So was a file with both `data` and `Data`.

**Cause.** `typed.JSONList` ignored the outer object's other fields.

**Fix.** That object may have `data` once, and only the Beacon API's usual fields beside it. This covers files of exits too.

**Cost.** None.

**Test.** The cases "further fields" in `internal/base/typed/typed_test.go`.
