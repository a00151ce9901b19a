# After a short reorg, `pool upgrade` succeeds and v0.3.1 is not shut out

Kind: other broken promise. It takes only the reorg: the command is not interrupted.

**Promises.** Q43 (`pool upgrade` shuts v0.3.1 out of the log for good), P83 (a command resends after a reorg), and so N13.

**How it shows.** A pool of v0.3.1 upgrades its operators, and runs `pool upgrade`. A reorg of three blocks drops the command's last record, "the first record of the new version". The command waits for finality, says "The log has version 2", and exits 0. That record is never sent again. The status then has `admits_old_readers` and `upgrade_due`. By reading, members seal no plan meanwhile, and the pool's next writing command mends it.

**Cause** (read). `shutOutOldReaders` sends its memo by `sendMemos` and `Sender.Transact`, whose caller "must look after reorgs", and does not. `settle` then takes its short cut, since `LastMandate`, the hot key and the count of waiting mandates are final, and never asks whether the log still has `planned`. The same short cut explains the earlier lead "`pool upgrade` returned while its last record was not final". `announceDiscard` and `finishMigration` do check their memos.

Two slips of wording there: the progress says "sending the the first record", and `pool log` calls that record "the new addresses of 0 operators".

**Repeats.** 2 of 2. The control, with no reorg, passes. So did a run whose reorg came before the command had seen the block.

It needs v0.3.1 in `$SPLITKEY_PREVIOUS_BIN`. The chain is the mock of `build-chain`: see [cancel-trusts-an-unfinal-cancellation](cancel-trusts-an-unfinal-cancellation.md).
