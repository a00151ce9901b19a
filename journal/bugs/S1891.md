# S1891: an old disk with a wrong chain spec votes again

**Status.** Fixed for each pool whose definition has a genesis time. In a pool that is older than its private network, a late genesis now does just what clocks that are all behind do: see [S1343](S1343.md), and [its assumption](../decisions/assumptions.md#one-of-each-members-clocks-is-right).

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it showed.** A member votes, and starts from a disk of the last epoch, with a confirmed genesis that is seven slots late. It owns that epoch again, although its clocks are right. Its node must name that genesis too, and hide the later blocks.

**Wrong guess.** We had filed this as beyond any program: only a person can say which spec is true, and `serve` refuses one that is not the pool's. But a spec that is always late does no harm here, since all images of the disk then number the slots alike. The harm needs a spec that *changes*.
A pool's cannot. An operator's could, by `chain-spec confirm` after `serve`. The operator then read no log, but still signed under a plan that it found or adopted, and its peers' plans could pass its start check.

**Fix.** An operator that has shares of a pool counts slots as that pool's definition does. `chain-spec confirm` refuses any other spec, and so do a start and a restart, since v0.3.1 may have confirmed one. With a definition lost, `confirm` refuses every change of the slots.
In `model/keeper` the control `anyGenesis` gives a double vote. The rule only takes that step away, so the model shows the need for it and no more.

A pool that makes a network's first validators has no genesis time, and a mistaken one must be correctable. There [the peers' clocks](../decisions/peer-clocks.md) now come with their genesis times, and a member reads each as a time since genesis. Without that, a whole operator passed its start check and planned.
A member that has no spec yet, or whose peer has none or runs v0.3.1, takes the wall clock as it is. A peer answers a view with its clock first, so the corrected one comes before any pass by views.

**Cost.** None in duties. An operator with shares of a pool whose own spec is wrong cannot be corrected, and must be made anew.

**Later.** A start went ahead if v0.3.1 had changed the spec and the definition was lost too: [S3500](S3500.md).

**Tests.** `TestNoChainSpecRenumbersTheSlotsOfAPoolsShares`, and the mutant `shares-sign-by-any-genesis`. `TestAMemberWithALateGenesisPlansNoEpochThatItsPeersHadReached` failed first. They have replaced the marked test, which gave the recovery another chain directly, under both checks.
