# L1123: fees counted as nothing if a new fee recipient became final late

**Status.** Fixed. Found by an outside tester. Case: stalled-policy-voids-fees.

**How it showed.** While finality stood still, 16 of 24 blocks paid the pool's former account, and were booked as unpaid.

**Cause.** [L770](L770.md) allowed a former account four epochs, or none. Members follow a policy only once it is final.

**Fix.** A block counts if it has paid any former fee recipient of its validator's. The sheet notes which, so that the payouts charge the customer whose account that was.

**Cost.** An optional field in a sheet.

**Test.** `TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt`.
