# P3311: `pool upgrade` succeeded after a reorg had dropped its last record

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: upgrade-loses-its-last-record.

**How it showed.** The command exited 0, and v0.3.1 was not shut out of the log.

**Cause.** That record is a memo, which the sender does not look after, and the wait for finality went by the mandates alone.

**Fix.** The command waits until the record is final, and sends it again after a reorg. `pool log` now names it.

**Cost.** None.

**Test.** `TestAnUpgradeSendsItsLastRecordAgainAfterAReorg`.
