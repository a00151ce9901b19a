# W1642: v0.3.0's draft of a top-up is never called new if another validator has had that amount

**Status.** Fixed. Found by an outside tester. Case: old-draft-of-a-usual-top-up-is-never-new.

**How it shows.** `pool apply` writes no file, and `pool top-up` then writes it with `"new": false`. The error is on the safe side.

**Cause.** Such a draft does not say whether it names all validators of its top-up. The fix of [W1428](W1428.md) took any top-up of that amount in the log as a sign that it may not.

**Fix.** `pool apply` writes the deposits that such a draft names, which are new whatever it has left out. It warns if the log allows that amount for others. A draft of this release says that it is partial, and is left for `pool top-up` as before.

**Cost.** An optional field in the file of mandates. If v0.3.0's draft was partial, the first `pool top-up` then fails with `conflict` when it is repeated, and those that were left out need one of their own.

**Test.** `TestAnEarlierReleasesDraftOfAUsualTopUpIsNew` and `TestADraftOfPartOfATopUpCallsNoDepositNewTwice`.
