# T12: whoever can write the pool's store can alter its notes of deposits and erasures

**Status.** Fixed.

**How it showed.** One row in `erasures` made the status stop naming a silent former member that still had its share.
One row in `deposits` made `pool create` succeed with no deposit for a new key.
One row in `planned_here`, in a store that lacked a deposit's row, had another folder's deposit written again as a fresh one. If both files are sent, that validator gets its stake twice.

**Cause.** Nobody signed these three tables, so the checks of [S4](S4.md) could not cover them.

**Fix.** The store has a *store seal*: a list of those notes, signed by the hot key. A row that it lacks is not believed, and the command that changes the hot key signs it anew.
A deposit's row without it still keeps a key from being discarded, and counts in full once over f members have found the key on the chain.
A signature cannot stop a return to an earlier state of the store. So a deposit is a fresh one only in the folder that dealt the key, by its own `dealt-here.json`. Any other writes `perhaps_sent_already.json`.

**Cost.** Two new formats. The seal has up to 48 bytes for each note, and is written whole at each change.
Notes from v0.1.0 have no seal, and nor have those from before a change of the hot key that was made with another store. A former member that has left for good then shows as not having confirmed its erasure.
A deposit that is in no file of this folder, and not on the chain, is then written again as perhaps sent already. So is that of a key which another folder began.

**Limits.** The store's writer can still put back an earlier true state, as a restore does. That can show a member as erased which once said so, and has come back from a backup and fallen silent since.
A copy of a folder has its `dealt-here.json`, and writes the deposit with the warning that it has always had.

**Tests.** The three of `unsignedrows_test.go` that showed it, unchanged, `TestAnEarlierStateOfTheStoreGivesNoSecondFolderAFreshDeposit` and `TestTheStoresNotesOutlastAChangeOfTheHotKey`.

**Attacked.** By running: `pool discard` ignored a row with no seal ([T14](T14.md)), and a replaced hot key's seal was believed ([T15](T15.md)). No test of this fix had held the seal's signature; T15's does.
A folder that has lost `dealt-here.json` still writes the deposit, with the warning. A row with no seal counts at f + 1 members that find the key, and not at f. That store was made by this build, without a seal.
By reading: a member that runs v0.1.0 never says that it has not found a key. So while over f members do, any row counts, as it did before.
