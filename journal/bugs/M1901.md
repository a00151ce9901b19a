# M1901: a stopped import that was cut off holds up another pool's for 16 epochs

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). No fix was attempted, for want of time.

**Found by.** A reader of the [changed tests](../evidence/changed-tests.md#checks-that-had-stayed-weaker-at-v030). `TestTheAdviceOnAnotherPoolsPendingShareLeadsToAnImport` had come to allow the wait, with no mark.

**How it shows.** An import is cut off after two of four members have stored their shares. The owner runs `pool stop`, and imports the key into another pool with the same members. Those two refuse until their pending shares have expired. The error says so, and nothing is lost but the key's duties meanwhile.

**Cause.** A member keeps a pending share until its switch can no longer land, and takes no second pool's share of that key beside it.

**Left to try.** Drop the share once the first pool's final log has the stop. That first needs a proof, in `model/chainlog`, that no such switch counts after a stop.

**Test.** Expected to fail: `TestAStoppedImportThatWasCutOffHoldsUpNoOtherPool`.
