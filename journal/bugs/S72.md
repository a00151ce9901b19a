# S72: a full copy of the log could clear a member that its successors had replaced

**Status.** Fixed. The fix of [C34](C34.md) had brought it, and no release had it.

**How it showed.** In an attack on that fix, with real log keepers in virtual time.

1. The witnesses' logs were full, and the next entry named a new guardian. They could not save it, so they refused that guardian's takeover, for good. They still answered, and a member's hearing ended with nothing. The takeover's witnesses may have decided a watermark by then.
2. A member with a full log was shown an entry by the fourth witness, and could not save it. Its hearing ended on the word of the three that lacked the entry.
3. A copy that was full and 4 MiB over refused its standing, so the pool gave it no notice. It went on obeying a stolen hot key. It also endorsed takeovers that it showed to nobody, and the pool was told that it "cannot read" its log.

**Cause.** The clearing assumes that a witness hears of a takeover or stays silent, and that a member takes what it is shown. A full copy did neither.

**Fix.** A copy that could not save the next entry shows no standing, endorses nothing and ends no hearing. That is the silent witness of the models.
A witness stops voting at seven eighths of its room. So the 2f + 1 that have decided an entry have room for it, and show what waits.
The pool gives its notices to an operator that refuses its standing, and says why that one is silent.

**Cost.** A pool can use only seven eighths of the room. A member with a full log is not cleared by the witnesses, even if they have no more than it has. Its status says so.

**Limits.** A member whose log fills after its hearing takes no clearing back for an entry that it cannot save. That matters only where over f witnesses have lost the entry, which is [S26](S26.md).

**Tests.** `TestRoom` in `model/clearing`. The first five of `logkeeper/full_test.go`, and `TestAnOperatorWithAFullLogHearsOfANewHotKey`: each failed first. None goes as far as a signature.

**Attacked**, by reading only. Each change refuses more, so nothing new is signed. A full copy no longer shows the pool its notices or dropped entries either: the gate counts it as silent.
Since [S87](S87.md), a member that starts with a full log also hands nothing over, and says why ([W76](W76.md)). Raising `pool_log_mib` ends that.
A second reader found nothing in the change or in the gate, and ran nothing either.
