# P589: a key that one pool has stopped cannot be imported at the same operators

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: stopped-key-is-refused-for-another-pool

**Found by.** An outside tester, on real processes.

**How it showed.** The second pool's import paid for its claim, and failed at each member of the first committee.

**Cause.** A vault has one record for each key, and keeps a stop's certificate for good, to stop a former peer that is back from an old disk.

**Fix.** Not tried. The vault needs that certificate beside the new pool's shares, which is a new format and a new rule for the models. The refusal now names the way out.

**Cost.** None.

**Test.** `TestAMemberTakesAKeyThatItsOtherPoolHasStopped` is marked as expected to fail.
