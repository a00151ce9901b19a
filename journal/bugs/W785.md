# W785: in a leak under Izar, a validator that sat out counted as having attested

**Status.** Fixed. Found by a developer. Case: K8.

**How it showed.** By reading.

**Cause.** A leak pays nothing, so both have rewards of zero.

**Fix.** The draft of such an epoch asks for its attesters.

**Cost.** One more request for each 10,000 validators, in a leak only.

**Test.** `TestInALeakUnderIzarAValidatorThatSitsOutHasNotAttested`.
