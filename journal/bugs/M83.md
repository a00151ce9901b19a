# M83: the pool chose witnesses that could not read its log, and called all well

**Status.** Fixed. It came with the fix of [S52](S52.md), and was in no release. By reading, the mandate of [S46](S46.md) could do the same.

**How it showed.** With real processes. A pool of four logged its first proof, and then admitted four operators that ran `c99aaf23`.
`pool witnesses` chose seven, three of them among those. So four could vote, and an entry takes five. `pool status` said "All is well".

**Cause.** Such an operator answers, and its log is only behind. The choice and the status asked for no more.

**Fix.** The command knows which operators cannot read the log. It chooses none of them as a witness, and refuses a list of which too few could vote.
The status names them, warns of `log_unreadable`, and does not count them among the witnesses that can decide.

**Cost.** A takeover cannot name over f of them either, even if it keeps no entry that they cannot read.

**Tests.** `TestOperatorsThatCannotReadTheLogAreNoWitnesses` and `TestTheStatusCountsNoWitnessThatCannotReadTheLog`.
The run with real processes was repeated after the fix: the four stayed the witnesses, `pool refresh` went through, and the status warned.

**Attacked**, by reading only. A liar that claims an earlier release gains no more than by silence.
