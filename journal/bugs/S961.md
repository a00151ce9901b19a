# S961: an import that was seen live elsewhere signed if no running member had that sighting

**Status.** Fixed: no denial counts any more. The last section has that, and the rest is about v0.3.1.

Case: late-sighting-is-forgotten

**Found by.** The author of the fix for [S579](S579.md), as what that fix leaves.

**How it showed.** One member saw the key live while three were down. It then stopped, and the three found two quiet epochs, and signed. So did four members that were all restored to before their sightings.

**Cause.** A sighting lay only in the members' vaults, and any two quiet epochs passed a check.

**Fix.** The check's first two epochs must be quiet too. A member that missed one reads its rewards from the chain, which no restore changes. If no node has them, the member waits and says so, and `pool import` then orders a second import.

At first later epochs were not read. An outside tester then had nobody watch the first two, and 4 of 4 validators were slashed. Now each later epoch that a member missed must be quiet on the chain too, or else every other member must say that it has no sighting.

**What is left.** A restored witness says that falsely. Members that are all back from before their check then have the same disks and see the same votes, whether those were the old client's or their own. To refuse both would strand each imported key after a restore from backups that its status called current, unless the owner still has the keystore. `model/chainlog/latesightings.go` shows both sides: with `takesNoDenials` no sighting is lost, and no restored committee ever passes.

**Cost.** A request for rewards for each missed epoch, and one more field in a survey's answer. If at most f members have watched, and the others' nodes have dropped those states, the key waits for an archive node or a second import. After a restore of the others from before the check, a silent member holds the key up in the same way. Rewards show no vote that earned nothing because no block took it in time: to a member that missed it, that client was down.

**Test.** `TestASightingCountsWhileItsOnlyWitnessIsDown`, `TestMembersThatHaveAllMissedACheckGoByTheChain`, `TestARestoreOfAllMembersChangesNoVerdictOnAnImport`, and the model's controls `skipsOpening` and `unreadIsQuiet`. The later epochs have `TestALateSightingCountsWhileItsOnlyWitnessIsDown`, and the controls `skipsLaterEpochs` and `takesOldDenials`. Expected to fail: `TestALateSightingCountsAfterItsOnlyWitnessIsRestored`.

## The chain alone decides

**Fix.** Each epoch that a member has missed must be quiet on the chain, or else other members' verdicts must pass the key. The denials are deleted, with the calls that fetched them from unlinked members (`sharesync/unlinked.go`).
The pass now changes the vault's fingerprint, so the status asks for a backup. That includes passes that earlier releases have stored: a backup from before one of those is just as short.

**Options.** Denials from members whose start a keeper has proven would be true, but a restore of the other three is when they are needed, and then no quorum has such a proof. A pass in the pool's log would outlive every restore. Operators have no account, so it would take a pool's command and a new fold. It was not built.

**Cost.** None in duties, unless all but f of a key's members go back to before their check after it has voted. The key then waits for a second import, which needs the keystore: about three epochs until the status says so, and then the import's own time.
A vote that no block took stays invisible to a member that missed its epoch. Members on v0.3.1 still take denials, but their verdicts are not firm, so it takes 2f + 1 of them.

**Model.** `model/chainlog/latesightings.go` now always lets the witness be restored, and `takesDenials` is a control.

| Test that demanded the unsafe rule | Now |
|---|---|
| `TestALateVoteIsOurOwnIfEveryMemberDeniesASighting` | `TestALateVoteStopsTheCheckAlthoughNoMemberHasASighting`, the other of the two worlds |
| `TestOnlyAnUnlinkedMemberThatSaysItLacksTheKeyDeniesASighting` | Deleted with its calls. `TestAMemberThatHasLostItsOnlyKeyHoldsUpNoSecondImport` |
| `TestNoVoteSurroundsOneThatACheckHasTakenForOurOwn` | `TestNoCheckPassesOverAVoteThatMayBeOurOwn` |
| `TestAVoteInTheEpochOfALateStartMayBeOurOwn` and `TestTheOpeningOfAQueuedValidatorBeginsWithItsDuties`, which passed the key over such a vote | The check stays open |
| `TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck` | `TestAKeySignsAgainAfterARestoreOnlyFromBackupsThatHaveItsPass` |
| `TestARestoreOfAllMembersChangesNoVerdictOnAnImport`, for a quiet key, and the two `...HoldsUpNoCheck` | The key must sign after a second import |
| `TestAMemberThatTakesVerdictsSurroundsNoVoteFromBeforeALateCheck`, whose firm verdicts came from denials | Frames give them |
