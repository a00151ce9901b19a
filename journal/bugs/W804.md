# W804: `pool status` knew nothing of a leanXMSS key's end

**Status.** Fixed. Found by an outside tester. Case: spent-key-shown-as-able-to-sign, pool-status-never-asks-for-renewal.

**How it showed.** It asked for no renewal, and counted a spent key as able to sign.

**Cause.** Only the forecast read the key's end, and only members had the rule for renewal.

**Fix.** The findings `izar_key_renewal` and `izar_key_spent`. Pool and members share one rule, in package izarkey.

**Cost.** None.

**Test.** `TestALeanXMSSKeyIsDueForRenewalAndThenStopsItsValidator`.
