# P3305: the accounts had a gap for good after three resharings, or a lost store

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: refreshes-leave-a-gap-for-good, lost-cache-leaves-a-gap.

**How it showed.** With no report in between, a replacement and three refreshes left a span that no payouts covered. So did a lost `pool.db` after moves, and the move to a shared store. By reading, so did the first report of over 2,000 validators after two resharings.

**Cause.** Only the store had older certificates, and only the last three. The folder noted imports and stops alone. A report looked up certificates for its first 2,000 unsure validators.

**Fix.** The folder notes each resharing's first epoch in `tenures.cbor`: when the command that ran it ends, and at each survey, which comes before each move. A report looks up certificates, 2,000 at a time, for every validator that the notes and the members leave in doubt. See [the decision](../decisions/folder-keeps.md).

**Cost.** Some 50 bytes for each resharing of a validator. What v0.4.0 had dropped is gone, and what it has kept is noted only at the key's next survey. A folder that shares a store still lacks a handover if another folder has reshared that key three more times since.

**Test.** `TestTheFolderKeepsWhenEachResharingBegan`. `TestDrawnHistoriesPayWhatTheChainsBooksGive` now loses or restores the store after any step, and allows the folder no gap.
