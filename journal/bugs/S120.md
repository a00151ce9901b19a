# S120: members that were restored in the epoch of a lost handover signed on after its entry had turned up

**Status.** Fixed. It was a gap in the fix of [S26](S26.md), and begins only where that bug has cleared the members.

**Found by** a sweep of 10,000 drawn histories on new seeds, in 2,012,235.

**How it showed.** Seven members handed over at epoch 12. Still in epoch 11 they came back from whole disks of before, with three witnesses of four, while the fourth was off. So they were cleared.
The fourth was back within seven seconds, and all had the entry before epoch 12. They planned with the old shares in every epoch from then on. Whole operators in virtual time voted over a stop in the same way, to the end of the run.

**Cause.** A watermark that turned up late counted only up to the start epoch. One for the next epoch was taken for a new one, although an earlier image can have promised just that one.

**Fix.** Such a watermark is in doubt from its epoch on. If that has begun when it turns up, it takes the clearing back. Before its epoch it changes nothing, so a resharing right after a restart costs no duty.
The model finds the bug as `nextEpochIsNew`, and holds with the fix. The fix only refuses more.

**Cost.** A member cannot tell a new watermark from a lost one. Say it restarts, a command logs a watermark later in that epoch, and fails before anybody has handed over. The member then needs 2f + 1 fellows' plans.
If over f members have restarted so, the validator stops until `pool resume` or the mender finishes the resharing, which takes 2f + 1 of the new members: see [M63](M63.md).

**Tests.** `TestMembersThatAreRestoredInTheEpochOfAStopHeedItOnceItTurnsUp` (`internal/lab/virtual`), and the seed in `TestSeedsThatSignedOnAfterALostWatermarkHadTurnedUp`. Both fail without the fix.
In `internal/core/recovery`, the test of late watermarks wanted a plan in this case, and now wants none. Two more tests there show the epoch before the watermark, and the taking back.

**Attacked.** With real processes. A move whose new members had died stopped the key for as long as they were away, which is that cost.

**Attacked** afterwards, with real processes. With real processes, all four members restarted and a refresh followed at once, at five places in an epoch: it cost no more than on `b9439d7c`. A refresh or a stop that died after two members had restarted in its epoch stopped the key until it was finished, as the cost says. So did a move whose two new members died before they proved, and there no pool command helped, only `splitkey vouch`; the lost entry itself was not rerun.
