# W1642: v0.3.0's draft of a top-up is never called new if another validator has had that amount

**Status.** Fixed. Found by an outside tester. Case: old-draft-of-a-usual-top-up-is-never-new.

**How it shows.** `pool apply` writes no file, and `pool top-up` then writes it with `"new": false`. The error is on the safe side.

**Cause.** Such a draft does not say whether it names all validators of its top-up. The fix of [W1428](W1428.md) took any top-up of that amount in the log as a sign that it may not.

**Fix.** `pool apply` writes the deposits that such a draft names, which are new whatever it has left out. It warns if the log allows that amount for others. A draft of this release says that it is partial, and is left for `pool top-up` as before.

**The fix that closed it.** That fix exited 0 with a file that might lack validators, and v0.3.1's partial drafts have no mark either. So a draft in doubt is now refused before anything is sent, and the new draft's file is new. One that an earlier release has applied is left to `pool top-up`.

**Cost.** The guardian signs such a top-up again.

**Tests.** `TestAnEarlierReleasesDraftOfAUsualTopUpIsDraftedAgainAndNew` and `TestADraftOfPartOfATopUpCallsNoDepositNewTwice`.
