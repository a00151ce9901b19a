# L3206: an exit unstaked all that was being consolidated into the validator

**Status.** Fixed. Found by an outside tester (a model). Case: exit-of-a-target-unstakes-its-sources.

**How it showed.** The exit of a validator of 32 ETH had 128 ETH paid out.

**Cause.** An exit looked only at the registrations for Izar.

**Fix.** [The one forecast](../decisions/one-forecast.md) counts what arrives at a leaving validator as a loss, a top-up too. `pool exit --all` excepts the pool's own stake.

**Cost.** Such an exit takes `--regardless`.

**Test.** `TestAWrittenTopUpCountsOnce`, `TestAValidatorThatMustStayKeepsItsOwnTarget`.
