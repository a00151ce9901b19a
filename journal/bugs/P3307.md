# P3307: the payouts ignored a named account that the pool's policy had named

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: payouts-ignore-a-named-account.

**How it showed.** With `--customers-account ADDRESS=NAME`, the customer was paid again the fees that the chain had sent it.

**Cause.** A validator's terms were split, and its account's owner asked for, only where it had a fee recipient of its own.

**Fix.** The flags are known before the terms are split, and an account with a customer's name counts as that customer's in every term. A first form did so for the flag with no name too, which charged every customer for a former account of the pool: bare-customers-account-underpays-others.

**Cost.** Such a report reads the single epochs around each change of the pool's fee recipient, once.

**Test.** `TestPayoutsTakeOffACustomersAccountThatThePoolsPolicyHasNamed`.
