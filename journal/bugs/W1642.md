# W1642: v0.3.0's draft of a top-up is never called new if another validator has had that amount

**Status.** Open: there was no time for an attempt. Found by an outside tester. Case: old-draft-of-a-usual-top-up-is-never-new.

**How it shows.** `pool apply` writes no file, and `pool top-up` then writes it with `"new": false`. The error is on the safe side.

**Cause.** Such a draft does not say whether it names all validators of its top-up. The fix of [W1428](W1428.md) takes any top-up of that amount in the log as a sign that it may not.

**Test.** `TestAnEarlierReleasesDraftOfAUsualTopUpIsNew`, marked as expected to fail.
