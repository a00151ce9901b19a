# W802: `izar check` passed a key with no table left

**Status.** Fixed. Found by an outside tester. Case: check-passes-a-key-with-no-table.

**How it showed.** All five copies were deleted, and the fork put 96 ETH under that key.

**Cause.** The check counted the members that show the certificate, and not those that can sign.

**Fix.** It takes three that can sign. If none can and the folder has no copy, the key is lost, and the plan chooses another.

**Cost.** None.

**Test.** `TestIzarKeysWithNoTableDoNotCross`.
