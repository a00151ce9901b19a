# M45: While a resharing is left open, restarts stop the committee until a person acts

**Status.** Open. It came with the fix of [S1](S1.md), whose file has it as a cost, and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In [the sixth check](../evidence/sixth-check.md), a member of four restarted during a refresh, beside a liar. Every witness answered it, and it stayed uncleared until the refresh had finished. That cost an eligible attestation.
If the command has died, the wait has no end. In virtual time the pool is cut off before any handover, and two members of four restart with their disks. None of the 18 duties of the last two epochs lands. With one restart, all do.
Breaks P4, P9, P15, P16 and P50 of [the promises](../evidence/promises.md).

**Cause.** The log has a sharing and its watermark from after the member's last plan. An earlier image of the member may have handed over at that watermark, so the witnesses' answer does not clear it.
Only the certificate or 2f + 1 fellows that plan end that doubt, and only the pool makes the certificate ([M1](M1.md)).

**Lead.** No fix was tried. Members that finish a handover without the pool would have to begin one too, since here nobody has handed over.

**Tests.** Marked as expected to fail: `TestTwoRestartsStopNoCommitteeWhoseResharingWasLeftOpen` (`internal/lab/virtual`).
