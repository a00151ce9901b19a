# T2: above 20 moves, `pool sign` printed neither keys nor committees

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A draft that gave a key to three accomplices read the same as an honest one.

**Cause.** `describeMoves` printed only each operator's count of seats. Nor could it know who holds a key now, since the guardian's machine has no log.

**Fix.** Every move is listed, those with the most new members first. A count of the new members comes before the list, and after a long one. It warns if they are a threshold.
The drafting machine's word on the present members would be worth nothing. So a draft carries the pool's log, and `pool sign` verifies it from the pool's id to the mandate that the draft follows.
A forged log is refused. So is a resharing with a missing or shortened one, unless the guardian adds `--unproved`. The keys that a mandate withdraws or gives up are listed too.

**Cost.** The mandate file has a new optional field, and such a draft is as large as the log, in hex. v0.1.0 refuses a draft with that field, so upgrade the guardian's machine with the pool's.
A resharing that v0.1.0 drafted needs `--unproved`. The count cannot tell whether the operators are honest.

**Tests.** `TestScriptTheGuardianSeesEveryCommitteeThatItSigns`, `TestSignShowsWhoJoinsEachCommittee`.

**Attacked.** Two holes were found, and closed. A thief could leave the log out, and the draft was signed after one line of warning: it is now refused.
And three drafts with one new member each handed a key over, and each read as harmless. Each move now also says how many have joined since the key was made, and a line says if they are a threshold.
Honest replacements add up in the same way, so that line refuses nothing. Tests: `TestSignShowsWhoJoinsEachCommittee`, `TestTheNewMembersOfEarlierDraftsAreAddedUp`.
By reading, no shortened log, dropped branch or second dealing can hide a new member. A draft whose log orders 40,192 keys, with none of their sharings, has 8 MB, and is read and verified in about a second.
