# S131: after a takeover, a further import made a key vote under a history that was dropped unseen

**Status.** Fixed. It was a way round the fixes of [S91](S91.md), [S112](S112.md) and [S115](S115.md).

**Found by** a reviewer of the key's life, by reading and then by a test in virtual time.

**How it showed.** A second import logged a history, and failed. The witnesses died, and another copy of the pool took over. The members waited, and the status asked for an import.
That copy ran the first import's command again, with no flag and no warning. The key voted in epoch 1006, under a history up to 1039.

**Cause.** A further import took no mandate, and so passed no gate. Since [S118](S118.md) it takes one, but the gate passed it on the members' word that they had not handed the key over. That says nothing of its history.

**Fix.** While the witnesses from before a takeover are unheard, that word no longer serves for an import of a key from before it. The gate asks again before such a move is dealt.
`UNSEEN_IS_IGNORED` of `imports.pml` finds the bug.

**Cost.** If those witnesses are lost for good, each import that deals such a key anew needs `--risk-slashing`, as a first import does. That includes one for lost shares.
The refusal says that the command must then have the whole history. An import that deals nothing is not held up.

**Tests.** `TestAnImportAfterATakeoverKeepsAnUnseenHistory` (`internal/lab/virtual`), whose first case failed first, also with S118 fixed. `TestRestoredMembersEndNoCheckForAKeptSharingUntilItIsDealtAnew` has the way on.

**Attacked** afterwards, with real processes. With the former witnesses dead, `pool import` was refused also after a second takeover, new witnesses, a new hot key, a vouch, a refresh, a replace, a discard, `--without` and `--first-epoch`, and the key signed nothing. With `--risk-slashing` it was taken. In these two runs the members had got the second import's entry, so they show the gate, and not an unseen history.
