# L603: a repeat before the block dropped a validator's scheduled fee recipient

**Status.** Fixed.

Case: repeat-loses-scheduled-fee-recipient

**Found by.** An outside tester.

**How it showed.** A change of graffiti was killed between its two records, and given again with other graffiti before the next block. It succeeded, and the fee recipient of epoch 5000 was gone.

**Cause.** The repeat deleted the kept series because the log had none of it. The first record then landed, and the next plan went by a log with no schedule.

**Fix.** A series stays for as long as its first mandate could land, and each plan finishes the kept series first. The repeat also waits for that record ([L602](L602.md)).

**Cost.** None.

**Test.** `TestARepeatBeforeTheBlockKeepsAScheduledFeeRecipient`, in `pool/coordinator`.
