# L1850: a running operator did not save a vault that had been removed

**Status.** Fixed. Found by an outside tester, as a lead.

**How it showed.** `keys.vault` was removed, and the operator was stopped. Its shares were gone, although a cut file would have been mended.

**Cause.** A missing file counted as a person's choice, like another whole vault in its place.

**Fix.** It counts as damage, as it did for every save. A folder that is gone is not made again.

**Cost.** To destroy or move the vault alone, stop the operator first.

**Test.** `TestAStopSavesAVaultThatWasRemoved`.
