# W40: The signer keeps a signing root across a change of the schedule of forks

**Status.** Fixed.

**How it showed.** Found by reading. If the schedule changed between two partials on one message, the second was made under the old fork's domain, and was of no use. The message was the same, so nothing is slashable.

**Cause.** `Signer.digest` kept its hash by the message, and not by the signing root.

**Fix.** It keeps the hash by the signing root.

**Cost.** The root is computed for each partial. That was not measured.

**Tests.** `TestAMessageIsSignedUnderThePresentScheduleOfForks` (`internal/core/slashing`).

**Attacked**, by reading only. Nothing was found.
