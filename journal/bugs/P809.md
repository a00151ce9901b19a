# P809: the plan had more targets than the cap needs

**Status.** Fixed. Found by an outside tester. Case: plan-makes-needless-keys.

**How it showed.** Validators of 32, 96, 32 and 32 ETH got three targets of 96.

**Cause.** Targets were chosen by load, whatever their weight.

**Fix.** The plan also packs the heaviest first, and takes that if it needs fewer keys. Neither packing is optimal for all weights.

**Cost.** It packs twice.

**Test.** `TestAPlanHasNoNeedlessKeyWhereverTheLargeValidatorStands`.
