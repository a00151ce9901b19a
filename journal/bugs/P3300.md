# P3300: a later command or job took the place of a waiting hot key or revocation

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: plan-cancels-a-new-hot-key, job-replaces-a-waiting-revocation.

**How it showed.** Gas was dear, and `pool hot-key` or `pool revoke` was interrupted. `pool plan` then cancelled its transaction and exited 0, and a job of the API sent its own under the same nonce. The stolen key stayed in force.

**Cause.** No node says what a waiting transaction orders, and the folder kept no note. So every command treated all that waited alike. An export and `pool payer --send-to` did the same.

**Fix.** The sender notes each new hot key, revocation and cancellation in `notices.json` before a node sees it. Each command that may send first lands those that the head lacks, or fails and names them. With `--transactions` it exports them first. A command that only reads warns, also in its JSON. The note goes once the notice is final. See [the decision](../decisions/notices-come-first.md).

**Cost.** One more file. While such a notice cannot land, as with gas over the limit, the folder's other changes and the API's jobs fail. An exit that takes no gas is still made, with a warning: [P3314](P3314.md).

**Test.** `TestAnInterruptedNoticeLandsWhateverCommandFollows` and `TestEachCommandSaysThatANoticeCannotLand`.
