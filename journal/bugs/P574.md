# P574: a failed `pool import --first-epoch` refused every repeat

**Status.** Fixed.

Case: import-repeat-refuses-its-first-epoch

**Found by.** An outside tester, on real processes.

**How it showed.** A member rebooted during the import, which said to run it again. By then the named epoch was too near, and the bound rose with each epoch.

**Cause.** The check was waived only for an import that had its switch.

**Fix.** An open import whose first epoch has come too near starts as soon as it can, which is later. The command names that epoch.

**Cost.** None.

**Test.** `TestARepeatFinishesAnImportWhoseFirstEpochHasComeNear`.
