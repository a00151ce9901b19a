# T2: above 20 moves, `pool sign` printed neither keys nor committees

**Status.** Fixed.

**How it showed.** A draft that gave a key to three accomplices read the same as an honest one.

**Cause.** `describeMoves` printed only each operator's count of seats. Nor could it know who holds a key now, since the guardian's machine has no log.

**Fix.** Every move is listed, those with the most new members first. A count of the new members comes before the list, and after a long one. It warns if they are a threshold.
The drafting machine's word on the present members would be worth nothing. So a draft carries the pool's log, and `pool sign` verifies it from the pool's id to the mandate that the draft follows.
A forged log is refused. A missing or shortened one gives a warning. The keys that a mandate withdraws or gives up are listed too.

**Cost.** The mandate file has a new optional field, and such a draft is as large as the log, in hex. v0.1.0 refuses a draft with that field, so upgrade the guardian's machine with the pool's.
Drafts of v0.1.0 are read, with the warning. The count cannot tell whether the operators are honest, or add up several drafts.

**Tests.** `TestScriptTheGuardianSeesEveryCommitteeThatItSigns`, `TestSignShowsWhoJoinsEachCommittee`.
