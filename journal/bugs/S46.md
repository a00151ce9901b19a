# S46: a thief of the hot key can deal anew a move that was ordered for a dropped sharing

**Status.** Fixed. It was what the fix of [S45](S45.md) had left.

**How it showed.** As in S45, `pool apply --dropped` ordered a dropped refresh again while a later move was unseen. Before the dropped sharing was logged, the hot key dealt that move from the restored members' old shares.
They then signed in the successors' epochs. With a guardian on another machine, the move is open from `pool apply` until the next `pool apply --dropped`.

**Cause.** The mandate was an ordinary resharing. Only commands knew why it was ordered, and a thief passes no gate.

**Fix.** Version 3 of the mandate names, for each move, the one sharing that may close it. Every reader of the log holds to that, and no member deals for such a move.
`pool apply --dropped` orders each creation, import and resharing so. A stop deals nothing, and stays as it was. Every mandate that names no sharing is still written in version 2, byte for byte.

| Rule | Why not |
|---|---|
| `pool apply --dropped` needs evidence too | Members that are in doubt or away can give none, so the usual way back would need the flag, and the thief would pass with it |
| Members that are not cleared do not deal | That ends `--risk-slashing`, which is the only way out after the witnesses are lost |
| An ordinary mandate beside operators of an earlier release | A liar could claim such a release |

**Cost.** An earlier release cannot read that mandate, at a guardian or at an operator.

- Unless 2f + 1 witnesses may read it, the command names those that must upgrade, and does not order it.
- Any other such operator follows the log no further until it upgrades. The command names it.
- If the dropped sharing is lost while its move is open, only `pool discard` or another mandate ends that move.
- Such a mandate has at most 128 moves. One that an earlier build has drafted stays an ordinary one.

**Tests.** `TestAThiefOfTheHotKeyDoesNotDealADroppedSharingAnew` (`internal/lab/virtual`), `returns_test.go` in `poollog` and in `coordinator`, and `unseen.pml` with `ANY_SHARING_CLOSES_IT`. Mutant: `log-takes-any-sharing-for-a-dropped-one`.
One run by hand had real processes of c06a5065. With two witnesses of four on it the command refused, with one it brought a key back, and the others followed once they were upgraded.

That run also showed a false warning, which is fixed: a command said that its mandate was in the log after too few witnesses had voted.

**Attacked.** By running, a thief logged the named sharing under a watermark of its own, which opened the gate: see [S77](S77.md). By reading, a mandate's sharings cannot be stripped or changed without the guardian. A draft of an earlier build stays open to S46, as the cost says.
