# The way to the first release

This is the beginning of [the story](story.md) in more detail, as it was told at v0.1.0. Later entries have replaced the witnesses and several of the rules.

**1. A safe operator, and a slow one.** We first fixed [the job and its number](decisions/main-job.md): storm's stressed p99, with a target of 850 ms.
We built a [slashing store](decisions/slashing-store.md), [links](decisions/links.md), a [beacon client](decisions/beacon-client.md), [rounds that fit a deadline](decisions/rounds.md) and [the fence](decisions/fence.md),
and a devnet whose [faults fall on time](decisions/punctual-faults.md). That *baseline*, commit `41c97d5`, took about 1.8 s, and 28 ms of CPU for a calm duty.

**2. Clocks were the weak spot.** [The simulation](evidence/simulation.md) and [independent reviews](evidence/review.md) got test validators slashed. The reviews found six ways to do it. Each way needed wrong clocks and lost disks together, and no Byzantine member.
The main cure was one rule: sign only in a slot that the beacon node has reached. [Real power cuts](evidence/power-cuts.md) then showed that the raised low watermark is on disk before a partial leaves.

**3. Speed.** We [measured five designs against their rivals](evidence/comparing-designs.md): [a first round with no leader](decisions/first-round.md), [unsigned votes](decisions/votes.md), [f + 1 collectors](decisions/collectors.md),
[partials checked against each other](decisions/checking-partials.md), and our own store. With [two settings of the process](decisions/cost-of-a-message.md), storm came to 752 ms and a calm duty to 6.8 ms.
Clusters and whale still missed their targets, until [signing from a table](decisions/signing-from-a-table.md), [fewer wasted pairings](decisions/wasted-pairings.md) and later [a cheaper table](decisions/a-cheaper-table.md).
[A million validators](evidence/million.md) ran on real machines with no change to the operator.

**4. Keys that were never whole.** So far the lab had dealt the keys. Now came [the vault](decisions/vault.md), [placement](decisions/placement.md), [the DKG](decisions/dkg.md), [who may ask for what](decisions/authority.md),
[the handover](decisions/handover.md) of a running validator, and [the export of a history](decisions/exporting-history.md).
[Four reviews](evidence/key-review.md) found some fifty bugs, most of the later ones in a pool that is restored from a backup. [Kills and power cuts during DKGs](evidence/key-faults.md) found two more.

**5. A real validator.** The engine learnt [every other duty](decisions/duties.md), the lab learnt [to judge those](decisions/judging-every-duty.md), and operators got [spare beacon nodes](decisions/failover.md).
They then ran on [a chain of Prysm and geth](evidence/interop.md). For the people who run it we added [the reason for each miss](decisions/outcomes.md), [two web pages](decisions/pages.md) and [one table of settings](decisions/settings.md).

**6. Checking it all.** We fitted the tests into [ten minutes](decisions/ten-minutes.md), [searched for leaks](evidence/endurance.md), had [a newcomer](evidence/newcomer.md) try the README, and [read all the code again](evidence/last-read.md).
At commit `21a2ca4`, [an independent check](evidence/last-check.md) found no broken promise. [The benchmark](evidence/last-benchmark.md) gave storm 699 to 733 ms, and calm missed its p99 of 400 ms.
One price shows in entry after entry: when many members of a committee stall or restart together, the fence costs them the rest of the epoch.

**7. Making the code readable.** What is stored or signed got [explicit formats](decisions/formats.md), with numbered CBOR fields in place of gob and signed JSON.
The packages moved into six folders, and private words gave way to [the field's own](decisions/layout-and-words.md).

**8. Every duty that was possible.** The lab had been kinder than the world. A second judge, which excuses no short absence, showed that the fence lost two thirds of the possible duties on an ordinary bad day.
[The epoch plan](decisions/epoch-plan.md) replaced it, and [time](decisions/time.md) now comes from the Date header, since the old rule relied on one client's dialect.
[Strangers](decisions/strangers.md) and [a Byzantine member's largest blocks](decisions/liars-blocks.md) can no longer hold up the votes.
The simulation now runs [the operator's own driver](decisions/one-driver.md), and real committees were [stopped and restarted by signal](evidence/short-absences.md).
[A review](evidence/recovery-review.md) and [a second check](evidence/second-check.md) found more to mend, and [the last runs](evidence/recovery-runs.md) have the figures. [Blind votes](decisions/blind-votes.md) were left open, and were later forbidden.

**9. What real beacon nodes do.** The lab's beacon node had always been prompt and honest. On Prysm, with one member's node 0.3 s ahead of the others, our votes earned [0.77 of a plain client's](evidence/beside-a-plain-client.md).
We had asked for attestation data before the block came, and Prysm kept its first answer. [The lab learnt](decisions/third-edition.md) late, empty and orphaned blocks, and the engine was [split into parts](decisions/engine-parts.md).
It now [asks later, and names the newest head that f + 1 members had](decisions/split-heads.md). The same run then earned 1.00, and one with blocks near the wait's end 1.02.
Operators also [see blocks behind a buffering proxy](decisions/late-events.md), [count their right votes](decisions/right-votes.md), and [pick their moment to stop](decisions/planned-work.md).

**10. Nothing for good on a node's word.** A spare node with a false genesis time got 8 of 8 test validators slashed. The chain spec is now [built in or signed](decisions/a-nodes-word.md), and a test spoils each field of each answer in turn.
That test is cheap because whole operators now run in [virtual time](decisions/virtual-time.md), which also let [the tests fit a small machine](decisions/tests-that-fit.md).
Two parts of recovery got new designs. A plan that was never used [no longer locks its member out](decisions/lowest-source.md), and we [stopped estimating a clock](decisions/date-header.md) from the Date header.
[A review](evidence/node-review.md) found five faults in the clock and the spares, all since fixed. Every view of an operator now shows [one list of concerns](decisions/concerns.md).
We also mended two losses of the move to CBOR: [signed records outlive a version](decisions/lasting-records.md), and [a decoder's memory is bounded](decisions/dense-input.md).

**11. One log for the pool.** Each copy of a pool's folder had its own memory. With every operator honest, two copies could give one key to two committees, and a thief of both the pool's keys had every whole key in under a second.
Now each decision is an entry in [one log](decisions/pool-log.md), on which witnesses vote. Our first rule for that vote failed in a model, and [the models](evidence/pool-models.md) of the second closed four more gaps.
The guardian stays offline, and a new operator gets no share before a delay has passed. [Members](decisions/members-rules.md) erase an old share only on proof of the new ones, and [the pool's store](decisions/pool-commands.md) is only a cache.
[A review](evidence/pool-log-review.md) led to thirteen fixes, and [drawn histories](evidence/pool-histories.md) of commands and faults to seven more. [A check of the changed tests](evidence/changed-tests.md) restored some that the rewrite had weakened, and one of those then failed.
The price is that a pool's changes wait while over f witnesses are down, and that making keys costs more CPU and memory.

[The last runs](evidence/third-edition-runs.md) say what holds after these three chapters, and what is still missed or open.

**12. Real networks.** The lab's links had never lost a packet. On [real packets](decisions/real-packets.md), a loss of 3% multiplied the stressed p99 by about 1.7, and no block landed from a home's uplink. Two operators behind NAT never linked.
Short frames now go as [datagrams](decisions/datagrams.md), with copies after a loss. We also built two uses of QUIC, and each cost about 1.6 times the CPU.
Members agree on a block's *outline* of 601 bytes, and [the bulk follows](decisions/bulk.md). With f faulty members, a proposal's p99 fell from 1,675 to 594 ms.
We expected a bulk that follows the vote to save a crashed leader's block, and it hardly does. So members wait for the bulk wherever the links can carry it in time.
Every operator that can be called is [a relay](decisions/relays.md), [rounds on far links](decisions/far-rounds.md) are timed in hops, and members [upgrade with no agreed moment](decisions/upgrades.md).
In [the runs](evidence/real-networks.md), every eligible duty landed. The price is that a leader which does not wait for its bulk can lose the block by a crash, or keep it back.

**13. Gloas, and the fees.** The next fork changes deadlines and encodings, so [rules now belong to a fork](decisions/gloas.md), and an operator crosses it with no restart.
Committees agree on their payload attestations, and landed all 2,976 in a harsh run. Signing one's own view would have landed 74 to 92%.
[The lab's new liar](decisions/gloas-in-the-lab.md) then cost the pool 16% of its fees, although we checked the fee recipient. Members now hold a leader's bid against [their own nodes' offers](decisions/fees.md), and the pool earned 99.87% or more of the median honest offer.
Taking the best bid would earn 0.9% more, but one liar could then spoil every slot. We argued that, and did not run it.
[Real processes](evidence/gloas-runs.md) passed under Gloas, on the simulated chain.

**14. Speed, and its misses.** We set new targets against `59370f2`, and missed every one for [the CPU of a duty](decisions/cpu-of-a-duty.md).
On a quarter of each scenario, a duty costs 1.27 times as much in calm, 1.47 times in clusters, and 0.84 times in storm. [At full size](evidence/against-59370f2.md), calm costs 1.6 times as much.
[A large DKG](decisions/dkg-cost.md) takes 0.66 of the time, for a target of 0.5. [An overloaded operator](decisions/overload.md) now does its blocks first, but 203,000 seats on two cores missed both targets: one seed of three landed 99.46%, and the peak was 610 MiB.
Our own arithmetic on shares now serves [only the few operators that need it](decisions/a-table-for-the-few.md).
On real machines at [three sites](evidence/three-sites.md), with 1% loss, storm's stressed p99 was 624 ms, and a million validators had a p99 of 646 ms.
The million's keys came from a dealer. The largest DKG made 100,000, and by calculation the pool's log does not scale to a million.

**15. A pool's daily work.** A pool could take a key in, and never give it back. Now [a stop](decisions/leaving.md) is a resharing to no members, and Prysm's client took four validators back with no epoch missed.
The pool [chooses its own hard labels, and rebalances](decisions/placement-by-the-pool.md). We guessed that spreading committees over regions would stop fewer validators. It stops more, but leaves no region with a whole key.
[Under load](evidence/rebalance.md), a first rebalance stopped a fifth of the validators, and 630 operators drowned in their own calls. Resharings now [keep a pace](decisions/pace.md), and [redials share a window](decisions/redials.md).
The full size then landed all 80,064 duties, in one run. With 39 operators on each core it still fails its audit.
Operators [join by a link](decisions/invitations.md), several people can [share a store](decisions/shared-store.md), and [a pass](decisions/passes.md) gets the guardian through a flood.
Operators also keep [the entries that a takeover drops](decisions/dropped-entries.md), so the drawn histories no longer excuse a stopped key.
[A second review](evidence/pool-second-review.md) found eight faults that those histories had not met. Three could get an imported key slashed after its stop. All eight are fixed.

**16. A pool that sees and mends itself.** With every beacon node down, `pool status` had said that all validators could sign. It now shares [one judge](decisions/pool-watch.md) with the page of `pool serve`, and both are right two slots after each fault that we tried.
An operator is woken [only for what it can mend](decisions/own-faults.md).
Under [a standing rule](decisions/standing-rule.md), a dead member is replaced with no guardian, once a threshold of its fellows accuses it. In [the runs](evidence/standing-rule.md), two liars that accused everybody got nobody replaced, and nor did an outage of a third of the pool.
The price is that the hot key is online, and that a spare in league with f liars makes over f. [A review](evidence/mending-review.md) found four faults, since mended, and that a mending can leave a validator worse off than doing nothing.
Last came [a release](decisions/release.md) that anybody can build again. Docker itself has not run its image.
