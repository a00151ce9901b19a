# M45: While a resharing was left open, restarts stopped the committee until a person acted

**Status.** Fixed where 2f + 1 former members run at some time in the epoch before the watermark. The rest is [M63](M63.md). It came with the fix of [S1](S1.md).

**How it showed.** In [the sixth check](../evidence/sixth-check.md), a member of four restarted during a refresh, beside a liar. Every witness answered it, and it stayed uncleared until the refresh had finished.
If the command had died, the wait had no end. In virtual time the pool is cut off before any handover, and two members of four restart with their disks. None of the 18 duties of the last two epochs landed.
Broke P4, P9, P15, P16 and P50 of [the promises](../evidence/promises.md).

**Cause.** The log has a watermark from after the member's last plan. An earlier image of the member may have handed over at it, so the witnesses' answer does not clear it.
No rule may let the old shares sign on: the witnesses show the same in the model's twin of two restarts. So only the certificate ends the doubt, and only the pool made it.

**Fix.** Rule 11 of the key manager, in `begin.go`. A member that is not cleared, and whose log has a watermark for the next epoch, asks the new members for their receipts and proofs, and judges that as the pool's request.
Its fellows follow it by the fix of [M1](M1.md). It begins only while it has links to 2f of them, since a limit that too few follow would only stop the validator.
Nothing is signed that the hot key could not have asked for at that moment.

**Cost.** A resharing that is in the log takes effect after one restart or stall of a former member, although its command has failed. A former member may ask the `prove` step.
While it cannot finish, it calls each new member twice in a slot. A restart still costs the duties that need that member until it has the certificate, if it has no plan.

**Limits.** A stop is not begun, since it is of use only to its command. New members of an earlier release give no proof.

**Tests.** `TestTwoRestartsStopNoCommitteeWhoseResharingWasLeftOpen`, unchanged. `TestOneRestartBesideADeadMemberFinishesItsReplacement` and `TestAMemberBeginsNoHandoverThatTooFewCouldFollow`.
The audit of a run in virtual time now also knows the sharings that only the members have certified.

**Attacked.** By running: restored disks beside a takeover gave one key two committees, which is [S87](S87.md), and fixed. By reading: the `prove` step that it opened had no bound, which is [M91](M91.md). See also [M1](M1.md).
