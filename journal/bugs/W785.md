# W785: in a leak under Izar, a validator that sat out counts as having attested

**Status.** Open. Found by a developer. Case: K8.

**How it showed.** By reading.

**Cause.** A leak pays nothing, so both have rewards of zero.

**Fix.** Not tried. The draft could ask for the epoch's attesters.

**Test.** `TestInALeakUnderIzarAValidatorThatSitsOutHasNotAttested`.
