# M63: If over f former members miss the epoch before a watermark, only a command can finish the resharing

**Status.** Open. It is what the fixes of [M1](M1.md) and [M45](M45.md) have left.

**How it showed.** In virtual time a command dies with its sharings in the log. Two members of four are down until the watermark's epoch has begun, and come back with their disks. No later duty lands.
By our reading the same follows if some have handed over, and over f have refused until then. One liar beside a dead leaver [can bring that about](../evidence/mending-review.md#the-six-missed-duties).
Since the fix of [S120](S120.md) it also follows if over f have restarted earlier in the epoch in which the command dies, and nobody has handed over.
Breaks P9 and P50 of [the promises](../evidence/promises.md).

**Cause.** The old shares may not sign on, since a certificate may exist: see [the model's twins](../../model/clearing/README.md#what-no-rule-can-close). To sign the watermark late can slash, as the control `signsLate` shows.
So the resharing needs a later watermark, and only the hot key can log one.

**Lead.** Let the witnesses log a later watermark on the word of f + 1 former members. That changes who may write to the log, and was neither modelled nor tried.

**Tests.** Marked as expected to fail: `TestTwoMembersThatAreAwayOverAnOpenWatermarkStopNoCommittee` (`internal/lab/virtual`).

**Attacked.** The argument holds only where fewer than 2f + 1 members have stored the limit. The other case needed no later watermark, and is fixed as [M92](M92.md).
