# M943: a stuck first node costs all attestations beside a healthy fallback

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** With two such members of four, no attestation lands.

**Cause.** The first node decides the source and the target, since a node that rejects a bad chain looks just like a stuck one.

**Fix.** Not tried. The node could be passed over if the fallback's head descends from its own, but so does a bad chain's.

**Test.** `TestAHealthyFallbackMakesUpForAStuckFirstNode`.
