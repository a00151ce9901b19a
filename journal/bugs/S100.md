# S100: a logged move, stop or import was finished beside a branch that had given its key to others

**Status.** Fixed. It was a way round [the gate's third rule](../decisions/takeover-gate.md#unseen-entries), and round the notes of [S31](S31.md). By reading, c99aaf23 had it too.

**Found by** [a reader of the key's life](../evidence/key-life-sixth-review.md), and then shown by tests. The developer of [S96](S96.md) found the first case at the same time.

**How it showed.** A move was logged, and its command died. A takeover dropped it unseen, and the key moved to a second list. Those went out of reach, the former members went back to old disks, and the store to the logged move.
The folder and the guardian had their notes, and nobody lied.

1. `pool refresh` finished the logged move. In virtual time both committees proposed, and both validators were slashed.
2. `pool resume` did so after a second takeover, which the refusals advise. The second list could even have shown its sharing by then.
3. With a logged stop in the move's place, `pool stop` exported a history while the second list held the key.
4. With a logged import, `pool import` certified it. That needs no old disk, but the second import had taken `--risk-slashing`.

**Cause.** The gate stood before mandates and dealings. To finish a logged change takes neither, and with one takeover no other list can exist.

**Fix.** S96 ends the first case. Once a pool knows of two takeovers, a change with no certificate needs evidence if entries may be unseen, or if a dropped sharing has other members.
The evidence is that of a move: 2f + 1 former members are cleared, and have no signing limit. An import has none. A resharing that was dealt since the last takeover needs no more.
`unfinished.pml` has the rule.

**Cost.** In such a pool, an interrupted import takes `--risk-slashing` again. So does a stop, or a resharing from before the last takeover, of which over f members have handed over or are not cleared.
A stop or a logged change now also reads the dropped entries once more.

**Limits.** A folder that knows nothing of the first takeover passes no gate: that is S31.
Members that [begin a handover by themselves](M45.md) ask no folder. They do so only in the epoch before a logged watermark, so both takeovers must fall into that epoch. That was run, and is fixed ([S113](S113.md)). So is the way of a thief of the hot key ([S114](S114.md)).

**Tests.** `coordinator/loggedrival_test.go`, and one mutant. They show the two certificates or the export, and run no chain.

**Attacked**, with real processes. A logged import was held, with one takeover and with two. The validator was slashed in two other ways: by a certificate in the store ([S117](S117.md)), and by `pool import` with no guardian, in a whole old folder that had kept no copy of the guardian's note. Only read: logged moves and stops.
