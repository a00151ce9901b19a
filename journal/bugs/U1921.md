# U1921: the mutant `fold-no-proof` is caught only now and then

**Status.** Fixed. Found by CI, in one of three runs of the same code.

**How it showed.** The mutated build failed history 2000025 by the rule `lost`, and the judge wanted `forged`.

**Cause.** A history does not replay exactly, so the search had passed seed 2000015, which as a rule shows `forged`. It then ended at the first history that failed, whatever rule that broke.
A forged switch makes members drop their pending shares, so this mutant can break `lost` first. The unmutated build passed that seed 20 times of 20.

**Fix.** For every mutant, the search goes on after a history that breaks another rule. The unmutated build must pass that history too, and the mutant must still break its own rule.

**Test.** The mutant itself. From seed 2000025 on, it was caught at seed 2000095.
