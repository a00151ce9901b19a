# C36: cancellations of one mandate swelled a log's notes without bound

**Status.** Fixed.

**How it showed.** A guardian cancelled one waiting mandate 62 times, each with another list, and the copy kept all 62. Each can take 8 KiB, and every save writes and verifies them all. So a second pool could fill an operator's disk and memory, slowly, past the room of [C34](C34.md).

**Cause.** Every cancellation that named a waiting mandate was kept.

**Fix.** Each waiting mandate keeps its first cancellation. The others count among the 32 spare ones.

**Cost.** A cancellation of several mandates can become a spare one, if those that wait here were cancelled before. Like any spare one, it is then dropped after 32 more.

**Tests.** `TestCancellingOneMandateAgainAndAgainDoesNotSwellTheNotes`, which failed first.

**Attacked** by another, by reading. A mandate that waits always keeps one cancellation, also a takeover, and only the guardian can sign those that push a spare one out. No way round was found. The test fails without the fix.
