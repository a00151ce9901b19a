# S1720: a member that took verdicts could surround a vote from before a late check

**Status.** Fixed.

**Found by.** An outside tester, by reading. The test, of whole key managers, was written with the fix. It fails with the fix taken out. No slashing was run.

**How it showed.** The old client voted in epoch 17, which nobody watched, and the check passed by epochs 19 and 20. The members that ran it signed no source under 17. One that took their verdicts kept the bound of the planned check. Two such members, a liar, and nodes that name an old source could surround the old client's vote.

**Cause.** Only a member's own check raised `LeastSource`.

**Fix.** A [firm verdict](S1621.md) carries its sender's least source. The member takes the highest of f + 1, one of which is honest. It takes no more than a check that ended just now would need, which bounds a liar. With fewer firm verdicts it takes that bound.
To take the bound always would have cost an honest committee duties whenever finality is lost.

**Cost.** If nothing has been justified for four epochs, a member that takes the verdicts of v0.3.0, or a liar's, casts no vote with that key until the next justification.

**Test.** `TestAMemberThatTakesVerdictsSurroundsNoVoteFromBeforeALateCheck`, the control `keepsOwnSource` in `model/chainlog/hearsay.go`, and the mutant `import-verdicts-raise-no-source`.
