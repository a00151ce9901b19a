# S107: restored members signed again, although a retired operator that ran had the lost entry

**Status.** Fixed. It was a gap in the fix of [S26](S26.md). **Found by** the sweep of 10,000 drawn histories, in 2,002,091.

**How it showed.** All four members, which were the witnesses too, went back to disks from before a refresh. The fifth operator was retired, but ran, and had the entry.
The four cleared each other, and could sign over their successors' watermark for four epochs, until a command came.

**Cause.** Only admitted operators counted as bystanders. A retired one follows the log for as long as it runs, but nobody asked it.

**Fix.** Each draw of bystanders has as many retired operators again. They are drawn apart, so that dead ones crowd no admitted one out.

**Cost.** Up to 12 more calls for each start and pool, and four more in an epoch. A clearing takes 300 ms longer if a retired operator that was drawn neither answers nor refuses the call.

**Tests.** `TestARetiredOperatorShowsWhatTheWitnessesHaveLost` failed first. `TestRetiredOperatorsCrowdNoBystanderOut` is for the draw. The history passes.

**Attacked.** With real processes, all four members went back to disks from before a refresh. With one retired operator running they cast no vote, and signed again after `pool resume`. With that one dead they signed, which is [S26](S26.md).
A second retired operator dropped every packet, and after a plain restart of all four the key voted within 4 s. A retired operator that lies was only read: only its entries and notices count, and those are checked.
