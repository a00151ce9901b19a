# S961: an import that was seen live elsewhere signed if no running member had that sighting

**Status.** Fixed.

**Found by.** The author of the fix for [S579](S579.md), as what that fix leaves.

**How it showed.** One member saw the key live while three were down. It then stopped, and the three found two quiet epochs, and signed. So did four members that were all restored to before their sightings.

**Cause.** A sighting lay only in the members' vaults, and any two quiet epochs passed a check.

**Fix.** The check's first two epochs must be quiet too. A member that missed one reads its rewards from the chain, which no restore changes. If no node has them, the member waits and says so, and `pool import` then orders a second import. Later epochs are not read, since a vote in those may be the committee's own. With every member watching, the check would have passed before them.

To wait for every member's word that it has no sighting was weighed. A restored member gives that word falsely, and a dead one never gives it.

**Cost.** One or two requests for rewards after a gap, and one more field in a survey's answer. If at most f members have watched, and the others' nodes have dropped those states, the key waits for an archive node or a second import. Rewards show no vote that earned nothing because no block took it in time: to a member that missed it, that client was down.

**Test.** `TestASightingCountsWhileItsOnlyWitnessIsDown`, `TestMembersThatHaveAllMissedACheckGoByTheChain`, `TestARestoreOfAllMembersChangesNoVerdictOnAnImport`, and the model's controls `skipsOpening` and `unreadIsQuiet`.
