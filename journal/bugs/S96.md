# S96: under a new guardian, an open or logged move passed a takeover that operators showed

**Status.** Fixed. It was a part of [S31](S31.md) that [S76](S76.md) had left.

**Found by** the developer of S76, by reading. The last two cases were found while the first two got their tests.

**How it showed.** A key was imported or moved after a takeover. The folder and the guardian went back to before that, and the folder named a new guardian. For a move, the former members went back too.
The takeover's witnesses then came back and answered. Nobody lied or was away, and the key still got a second committee:

1. The mender replaced a member.
2. `pool resume` dealt an open move, and `pool import` an open import. Their mandates were from while those witnesses were away.
3. The same two commands finished a sharing that was logged by then. The import also passed a noted takeover in that way.
4. The folder had taken over before it named the guardian. The witnesses followed that, and listed their entries as dropped. `pool resume` dealt an open move.

**Cause.** A former guardian's branch gets no note, and was asked only for a draft. The notes were asked only for a dealing or a stop.
And before a dealing the members were asked for evidence only while some witnesses were unheard, although a draft also needs it beside a former guardian's dropped move.

**Fix.** Each job that deals, stops, or makes a generation's certificate asks both the notes and that branch (`refuseDoubtedDealings`). The mender opens no move for such a key. A dealing needs the same evidence as a draft.

**Cost.** A thief of a former guardian, with three operators of that time, can make such a branch up. It then also holds the mender, for the keys that it names, until `pool takeover`.
A resharing that was cut short is not finished while a noted takeover's witnesses are silent, or such a branch names its key. If its former members have stopped, the validator misses duties until a person acts on the error.

**Limits.** Members that [finish a handover by themselves](M1.md) ask no folder. A logged sharing was also finished once a takeover of the folder's own had overruled the branch, which [S100](S100.md) ends.
The first takes over f former members that have lost their handover, and that reach no log with it: see [S26](S26.md).

**Tests.** `coordinator/otherbranch_test.go`, in which each case failed first, and one mutant. These show the two committees, and run no chain. `noted.pml` has the second case as `ONLY_A_DRAFT_IS_HELD`.

**Attacked**, with real processes. An open import was held beside a former guardian's takeover. A certificate that only the store had got round the fix, and the validator was slashed: [S117](S117.md). Only read: the mender, and moves.
