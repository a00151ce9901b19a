# S23: two ways round the gate let restored members hand a key over twice

**Status.** Fixed. Since the fix of [S18](S18.md), the members must say that they are cleared. Neither way was in a release.

**How it showed.** A key had moved, its former members and the pool were back from backups, and a takeover had dropped the move. Nobody lied.

- The guardian was then replaced, and the former witnesses came back and showed the move. `pool refresh` went through all the same. With whole operators in virtual time, both committees signed and validators were slashed.
- Or the takeover had also dropped the members' own generation, and `pool apply --dropped` had brought that back. The refresh went through while the former witnesses were silent, and two lists of members had certificates.

**Cause.** After a change of guardian, an entry that the new witnesses lack may be made up, so it holds no key. That trusted the former members to remember their handover.
And the fourth rule went by the log, where a generation that has come back looks younger than the takeover.

**Fix.** No key whose members may have forgotten a handover is reshared while a dropped entry has its next generation, whichever guardian ordered that.
A generation of which a sharing was dropped counts as from before the takeover. Both are in `coordinator/unseen.go`, and like the rest of that file not in the model.

**Cost.** A thief of a replaced guardian's keys, with 2f + 1 former witnesses, can make up an entry that holds a key for as long as its members wait. Their own vouches end that.

**Tests.** `TestANewGuardianReleasesNoKeyWhoseMembersMayHaveHandedOver`, `TestAGenerationThatHasComeBackIsNotResharedWhileTheLostWitnessesAreSilent`, and a mutant for each.

**Attacked.** By reading only, and nothing found beyond what is left of [S18](S18.md). The change only adds refusals. Tried: a generation that was dropped twice, a dropped lock, and an order that retires a witness, which does not lift the new refusal.
