# W1427: v0.3.0's draft that revoked one key was called a failure

**Status.** Fixed. Found by an outside tester. Case: old-revocation-draft-fails. No release has it.

**How it showed.** `pool apply` revoked the key, failed, and advised revoking a sound one.

**Cause.** Such a draft does not say whether it is of `--all`, and we took it to be.

**Fix.** The log shows that it is not, if a key that it spares had a delegation whenever the named one had. Otherwise the command still fails, since a thief's key may be left, and its advice now has that condition.

**Why the rest has no fix.** Take two runs. In one, v0.3.0 drafts `pool revoke --all`, and a second key then gets its delegation. In the other, that key comes first, and v0.3.0 drafts the revocation of the first key alone. A revocation names no earlier mandate and no time, so both drafts have the same bytes: the case old-revocations-are-alike compares them. The logs are the same, and any folder may apply the file. [X683](X683.md) demands a failure in the first run, and this bug a success in the second. We keep the failure, since a false success leaves a thief's key in force.

**The second fix.** We stopped guessing, and the fold of the log went. A new draft of `--all` says so, and fails as before if a key is left. A draft that says nothing succeeds, lists the delegations that are left, and warns.

That warning let an earlier release's draft of `--all` succeed while a thief's later key stayed in force.

**The rule now.** A draft that says nothing is applied, and then fails if a key is left, unless it spares a key that is older than one which it names. The error says that the revocation is in force, and makes its advice conditional. So of the two runs above, the harmless one pays.

**Tests.** `TestAnEarlierReleasesRevocationFailsIfALaterKeyIsLeft`, `TestAnEarlierReleasesRevocationOfOneKeySucceeds` and `TestARevocationOfAllFailsIfALaterKeyIsLeft`.
