# P589: a key that one pool had stopped could not be imported at the same operators

**Status.** Fixed.

Case: stopped-key-is-refused-for-another-pool

**Found by.** An outside tester, on real processes.

**How it showed.** The second pool's import paid for its claim, and failed at each member of the first committee.

**Cause.** A vault has one record for each key, and kept a stop's certificate there for good, to stop a former peer that is back from an old disk.

**Fix.** Once a member has the stop's certificate and has erased its shares, the next pool's certificate takes the record. The stop moves into a list beside it, from which the first pool and former peers still get it. Its watermark becomes a part of the key's history.

The new generations have the old ones' numbers. So a signing limit in memory now names its pool, and the first start check, plans and lowest source of such a key begin afresh. To treat the change as a start of the whole operator was rejected, since all members would start at once.

**Cost.** One more field in the vault, which v0.3.0 keeps and ignores. A member still refuses a key that v0.2.0 stopped, since a takeover could drop that stop, or of which it has a leanXMSS key.

**Test.** `TestAMemberTakesAKeyThatItsOtherPoolHasStopped` and the two beside it, `TestAStoppedKeySignsForAnotherPoolAtTheSameOperators`, and the model's `successions`.
