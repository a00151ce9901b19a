# S530: the migration raised no doubt about a move on another branch of the old log

**Status.** Fixed.

Case: forked-log-passes-opening

**Found by** an outside tester.

**How it showed.** On v0.2.0, six keys moved. While the new members were off, all witnesses and the pool's folder went back to older disks, and the log grew past the move. All eight operators then upgraded and answered `pool migrate`, which halted nothing. Both committees signed, and all six validators were slashed.

**Cause.** The command asked for dropped entries only after a takeover, and took any copy that was not ahead for a part of its own.

**Fix.** Copies are compared by ancestry, in the command and in the operators' hearings. The command always gathers the other branches: from the folder's copies, from each operator's own copy, and from what each has dropped. It asks retired operators too. `pool apply` does so again for a draft.

Simply asking always would let one liar have any key halted. So with no takeover an entry counts only with the votes of 2f + 1 witnesses.

**Cost.** More keys can be in doubt. A migration waits one timeout for retired operators that are gone.

**Test.** `TestAMoveOnAnotherBranchPutsItsKeyInDoubt`, `TestWitnessesOnAShorterBranchDoNotShowThatTheLogHasEnded` and `TestADraftIsHeldToWhatTheOperatorsShowLater`. The model is `model/chainlog/branches.go`.
