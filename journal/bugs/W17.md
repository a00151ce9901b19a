# W17: `slashing export` omitted keys that the committee may sign with

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A member that had missed an import's Commit exported nothing for that key. After a restore it also omitted the keys that came later.

**Cause.** The export went over the vault's certified validators only.

**Fix.** It adds each pending share's key, and each key for which the folder's copy of a pool's log gives the operator a seat. It names a log that it cannot read.
A folder whose logs are old too cannot know the later keys, so the command says to let the operator catch up first.

**Cost.** The export reads and checks every pool's log.

**Tests.** `TestAnExportCoversAKeyWhoseShareIsPending`, `TestAVaultFromBeforeAnImportExpectsItsKey`.

**Attacked.** By reading only. A key that is ordered and not dealt has no seat, so no blank key gets into the file. A key that the log has given up or freed is listed only if the vault has it. Nothing else was found.
