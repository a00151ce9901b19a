# L1208: a consolidation gave one customer's income to another

**Status.** Fixed. Found by a tester. Case: consolidation-gives-income-to-another-customer.

**How it showed.** `pool request consolidate` and Izar's plan merged the validators of two customers with one withdrawal address. The payouts then paid only the target's customer.

**Cause.** The requests knew addresses, and no customers.

**Fix.** The plan packs by address and customer. A consolidation between customers is refused, and a source that is registered so has the fate `other_customer`.

**Cost.** At least one leanXMSS key for each customer.

**Test.** `TestNoStakeGoesToAnotherCustomer`.
