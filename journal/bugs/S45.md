# S45: a folder that lacked a dropped sharing dealt it anew, beside successors that nobody in reach knew

**Status.** Fixed. What a thief of the hot key could still do was [S46](S46.md). `f14934ad` had this too.

**How it showed.** Eight validators were refreshed, and then moved to the four witnesses. Those went away, the former members went back to before the refresh, and the guardian took over.
One folder of the pool had the refresh, and its `pool apply --dropped` ordered that move again. Another folder dealt it: by `pool resume` while the move was open, or by `pool refresh` once the sharing was back.
The restored members then signed in the successors' epochs. At `f14934ad`, a run of the first case got seven validators slashed. Nobody lied.

**Cause.** The gate took an open move or a generation from after the takeover as evidence, unless it had the dropped entry itself. But `pool apply --dropped` makes both with no evidence.
It may, since members that hold the dropped sharing stay in doubt. Shares that are dealt anew are in none.
The fix of [S32](S32.md) asks the members whether a generation is new. Members that are back from before it have never seen it, and do not object.

**Fix.** `coordinator/reopened.go`. While entries may be unseen:

- A generation counts as new only if the log shows that: by its key's ticket, or by a watermark that lay ahead when the sharing was logged.
- An open move is no evidence. Each command asks for evidence again before it deals one.

**Cost.** While entries may be unseen, a mandate that took `--risk-slashing` takes it again in `pool apply`, `pool resume` or `pool import`.
A key that was imported since the takeover needs its members' word, or the flag, for its first move. After any takeover, each round of dealings asks the operators once more for their dropped entries.

**Tests.** `TestAFolderThatLacksADroppedSharingDoesNotDealItAnew` (`internal/lab/virtual`), whose two cases failed first. `unseen.pml` with `RETURN_IS_EVIDENCE`.
Mutants: `command-deals-a-reopened-move`, `command-takes-a-return-for-new`. A reopened import or creation goes through the same code, and has no test of its own.
