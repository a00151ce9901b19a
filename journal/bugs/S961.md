# S961: an import that was seen live elsewhere signs if no running member has that sighting

**Status.** Open.

**Found by.** The author of the fix for [S579](S579.md), as what that fix leaves.

**How it shows.** One member sees the key live while three are down. It then stops, and the three find two quiet epochs, and sign.

**Cause.** A sighting lies only in the members' vaults, and in no log.

**Fix.** Not tried.

**Test.** `TestASightingCountsWhileItsOnlyWitnessIsDown`, which is expected to fail.
