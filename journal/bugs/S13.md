# S13: `splitkey slashing import` was undone by a lost `data/`

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Every member imported a history that reached into the future. Three stores were then lost in turn, and the committee signed under that history.

**Cause.** The command wrote only to the slashing store. A lost store is replaced by a fence, which covers only the past.

**Fix.** The history goes into the vault first, and every start raises the store to it. It counts in the backup's fingerprint, so the command and the status ask for a backup, and a vault without it replaces no backup that has it. `slashing export` reads it too.

**Cost.** The command now needs the vault's password. A history that v0.1.0 imported is only in the store: import it again.
The vault's head has a new optional field. v0.1.0 keeps 512 bytes of such fields, so it cannot open a vault with the histories of more than some seven keys.

**Tests.** `TestAnImportedHistoryOutlivesTheStore`, which now calls the command's own function, and `TestAnImportedHistoryIsInTheVaultAndAsksForABackup`.

**Attacked.** A vault with the histories of 70,000 keys opens, and exports them all after `data/` is lost: `TestAVaultWithTheHistoriesOfAWholePoolOpens`. The repro's change was checked: [it is as strict](../evidence/changed-tests.md#since-c99aaf23). Nothing was found.
