# S97: a former guardian's takeover was forgotten once those who had shown it were away

**Status.** Fixed. It came with the fix of [S76](S76.md), and no release had it.

**Found by** the developer of [S96](S96.md), checking what [S31](S31.md) says is left.

**How it showed.** A folder from before a takeover had named a new guardian. The takeover's witnesses showed it, and `pool import` refused a key that they had. Then they were away, and the same command gave that key a second committee.

**Cause.** Such a branch gets no note. Its entries went into the store, where only a later takeover of the folder's own made the gate read them.

**Fix.** Each command that gives seats also reads such branches from the store. It checks their votes, as for any stored entry.

**Cost.** A branch that a thief of the former guardian has made up holds its keys until `pool takeover`, even if nobody shows it any more. `--risk-slashing` lets a key pass before that.

**Limits.** The store can go back, and a thief of the hot key may be able to write to it. Then the branch counts again only once an operator shows it.

**Tests.** `TestAFormerGuardiansTakeoverStillCountsOnceItsWitnessesAreAwayAgain`, which failed first. It runs no chain.

**Attacked**, with real processes. The import stayed refused once those witnesses were away again, and after a takeover of the folder's own. But the advice of those refusals did not bring the key back, and its last step named witnesses that take no entry of this log.
