# W966: a healthy beacon node was blamed for having no votes to add up

**Status.** Fixed. Found by the author of the fix for [W820](W820.md).

**How it showed.** In a run with three of four members dead, some misses counted as `beacon_node`.

**Cause.** A node's 404 for a sum counted as its failure. The dead peers were a wrong guess, which is why giving the miss its slot's other reason had changed nothing. All 100 such misses of the four operators lay before the first measured slot, where the simulated chain gives sync duties and keeps no votes.

**Fix.** Such a miss has its own reason, `no_votes`, which blames no machine.

**Cost.** One more value of the metrics' label `reason`.

**Test.** `TestAnOperatorWhosePeersAreDeadBlamesNoBeaconNode`.
