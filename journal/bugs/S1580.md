# S1580: an opening lifted the lease of a move that it had left out, and only the vault ended that move

**Status.** Fixed.

Case: stopped-holders-sign-a-left-out-move, unsaved-halt-of-a-left-out-move

**Found by** an outside tester.

**How it showed.** Restored witnesses migrated a pool past a move. Three holders had run `serve --stop`, or could not save their vaults. They read the opening, signed beside the former members, and were slashed.

**Cause.** There were two rules. The vault's ended halted keys and left-out moves, but needs a save, and a pool that is served. The one in memory, which came with the end of the lease, knew only halts.

**Fix.** `CertifiedShare.isEndedBy` is the rule for both. The view that lifts the lease carries all that this rule ends. It binds only generations of the old log, since a move on the lane can take the same number. The model's control is `endsInVault`.

**Only read.** A reorg straight from one opening to another does not compute these ends again. A key whose creation or import the opening leaves out is not ended.

**Cost.** Memory knows generations, and no sharings. So a generation whose second dealing is left out stops until a restart, also with its first share.

**Tests.** `TestTheViewThatLiftsALeaseEndsALeftOutMove`, `TestAnOpeningEndsALeftOutMoveButNotItsRepeatOnTheLane`, and the mutant `lease-lifts-before-the-end`.
