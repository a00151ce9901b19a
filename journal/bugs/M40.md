# M40: One pool's odd gas limit can spoil every pool's registrations

**Status.** Fixed. It was a lead at `c99aaf23`.

**How it showed.** With a stand-in for a relay that refuses a list with a gas limit of 1, the other registrations in that request were refused too. No real relay was tried.

**Cause.** All registrations that were ready together went in one request.

**Fix.** Registrations share a request only if they have the same gas limit and fee recipient, which is all that a pool chooses in them.

**Cost.** One request for each such pair among those that are ready together.

**Tests.** `TestOnePoolsGasLimitSpoilsNoOtherPoolsRegistration` (`internal/eth/beacon`).

**Attacked**, by reading only. Nothing was found.
