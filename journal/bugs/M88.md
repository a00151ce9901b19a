# M88: one witness that is late once lets a liar stop the log until `pool gone`

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). A change needs no vote of operators. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** In virtual time, an honest witness of four echoed one vote 2 s late, and was waited for. A lying one was silent from then on.
The voter then refused its next vote and began to catch up, for which it lacks the liar's answer. Breaks P9 of [the promises](../evidence/promises.md).
Before the pause, a liar needed an honest witness to restart ([M46](M46.md)), or to be out of reach for a whole call.

**Cause.** A witness that is over a second late is excused. Its echoes then show nothing until f + 1 others have confirmed a later telling, and the liar is one of those.

**Why it stays.** The voter may be a snapshot from within that excuse, whose other copy has paused to the end and voted with the two others. It cannot tell which of those two lies.
To count the late one's echo at once is the model's control `swaps`, and to end the doubt with the excuse is `clearsAtOnce`. Each gives a second vote.

**What was tried.** One rule was modelled, and not built. A snapshot from the first few seconds of an excuse has lost the rest of the pause.
So after an excuse that has ended early, a later echo could count if its clock is within 10 s of ours, less the length of that excuse. That would bear a delay of some 5 s, and no longer one.
It is `shortExcuses` in `pause.go` of the model. With sound clocks it holds, in 6,852,185 states.
But today a snapshot from within an excuse needs no clock to be refused the late one's echo. With the rule it gives a second vote, if its clock has made up for 2 s of the pause or the late one's is that slow:

1. The voter excuses B, and a snapshot is taken. The pause ends, and it votes with the other honest witness and the liar.
2. The snapshot is resumed. B echoes, with a clock that shows nothing, and the other honest witness is cut off.
3. The snapshot pauses for that one, and votes again with B and the liar.

In steps 2 and 3 it sees just what it sees in the marked test, where the silent one is the liar. So by reasoning, any rule that votes there has this fork. A longer wait before the excuse only moves the moment.
The same faults fork the log today with a snapshot from before the excuse, which is what is left of S21. The rule would widen that, to spare one command.

**Tests.** Marked as expected to fail: `TestAWitnessThatWasLateOnceStopsNoVoteBesideALiar` (`internal/node/logkeeper`).
