# M3520: a delay of seconds at an epoch's start costs the epoch

**Status.** Open. [The absence rule](../decisions/one-absence.md) brought it, and [M3010](M3010.md) mended its shorter forms.

**Found by** an outside tester (a model): [its cases](../evidence/cases/absence-rule/leads.md).

**How it shows.** Over f members are faulty or absent as an epoch begins, and no copy runs. A start takes over two seconds to open its folder, links are cut over two slots' starts, or all nodes are down for over a slot. Without finality, the committee then attests no more until a vouch. [The evidence](../evidence/absences.md) has the figures, beside v0.4.0's.

**Cause.** A process that nobody has heard must assume that a copy has run.

**Fix to try.** For a cut, none is known. A starting process could hail its peers while it opens its folder: to count that wait as free instead fails the model's control `waitIsFree`. To let 2f members stand in for a node over several slots would reopen [S3000](S3000.md) for a site that holds them.

**Test.** Expected to fail: `TestALongerDelayAtAnEpochsStartCostsNoEpoch`. Its three cases pass on v0.4.0.
