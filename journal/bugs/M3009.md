# M3009: a proven restart is bound by a plan that nobody has used

**Status.** Open. No fix has been tried.

**Found by** an outside tester (a model), on real processes: proven-restart-locks-a-committee-out.

**How it shows.** Without finality, two nodes name too high a source in an epoch's first slot, and both operators run `splitkey restart` in that epoch. Nothing was signed or confirmed with that source, and 0 of 32 validators attest until a person vouches.

**Cause.** A start takes the found plan's source for its lowest, since the stamp covers no signature. Each of the two then needs the other's lower report.

**Fix to try.** Let the keeper's stamp hold the highest source that was signed or confirmed. It must also bound what earlier images backed before the doubt epoch, for each validator that has not signed since. So it needs `model/keeper` first, whose control `believesUnused` is the form without such a stamp.

**Test.** Expected to fail: `TestAProvenStartIsNotBoundByAPlanThatNobodyHasUsed`.
