# M3008: a restart bound keys to a source that they had never voted with

**Status.** Fixed, but for a process that ends in the very slot of such a record.

**Found by** an outside tester (a model), on real processes: restart-binds-keys-that-never-voted.

**How it showed.** Without finality, four of 32 validators voted with too high a source. The other 28 attested on, until two members restarted. Then all stopped, and no vouch helped.

**Cause.** Once any validator had voted with a source, each later slot's records went to the disk ahead of their votes. The next process took those for signed.

**Fix.** Once a slot's duties are over, the store is rewritten if such a record has raised a source and no vote has followed it. To write no higher source ahead would be simpler, and complete. But on a chain that finalises each source is higher, so every vote would wait for an fsync again.

**Cost.** One rewrite of the store in each slot in which we miss a vote. A store of over 4,096 keys waits until its log has grown by an eighth, which is some two slots. A process that ends before the rewrite still binds those slots' attesters: its disk cannot show whether they have voted.

**Test.** `TestASourceThatWentAheadOfNoVoteIsTakenBack`.
