// Package sim runs whole committees of production operators (driver, engine, recovery, QBFT, signer, guard, store and
// tracker, with real BLS) on clocks, a network, disks and beacon nodes that are all drawn from one seed, and holds what they do
// against the promises. One seed always gives one history, so a failure can be replayed and traced.
//
// # The seeds
//
// Each range of seeds, from the number given, adds something:
//
//   - 1: nearly every fault of the scenario format, on a network that may lose or hold up frames; snapshots of a running
//     process; faults in the middle of a write.
//   - 1,000,000,000: on even seeds, every kind of duty.
//   - 2,000,000,000: on two seeds in four, a handover. The simulation gives a member the views for its start check. An
//     old vault excuses a member only if the simulated pool has stretched its promise further than a key manager allows.
//   - 3,000,000,000: beacon nodes whose clocks are wrong or are the operator's own, whose `Date` header is stale or
//     missing, or that fall silent; restarts at a slot's edge; snapshots that resume with their old time.
//   - 4,000,000,000: images of any age, restored any number of times, in any order and on any number of members, among f
//     Byzantine members; nodes that show another draw of attesters, or a lower source.
//   - 5,000,000,000: `dialects`, `own_blocks`, `build_ms` of up to a third of the deadline, and `wrong_target`; healthy
//     clock offsets on most members; forks beside late blocks; an epoch's first slots left empty.
//   - 6,000,000,000: Ethereum's own times; late, empty and orphaned blocks; imports spread by up to 1.5 s; `caching`
//     nodes. The faults are those of the ranges from 2 to 5,000,000,000, in turn.
//   - 7,000,000,000: runs of 20 to 40 epochs, half of them on Ethereum's times. Finality stops for 3 to 12 epochs at a
//     time, and some nodes name a higher source. On even seeds nobody lies, and no committee may be locked out. Odd seeds
//     add liars that have members confirm the higher source, restores, wrong clocks and vouches; a committee is excused,
//     until the chain's source has caught up, only if 2f + 1 of its members have planned with the higher source or lie.
//   - 8,000,000,000: runs of 32 to 48 epochs. Odd seeds draw the faults of the range from 3,000,000,000. Even seeds take
//     a snapshot in every third epoch, let the process carry on, and then roll it back.
//   - 9,000,000,000: like the range from 6,000,000,000, but Gloas comes in one of the first four epochs. Payloads come
//     late or never, and nodes see them apart. Payload attestations, preferences and envelopes must land too.
//   - 10,000,000,000: a proposal in three slots of four, with blocks of 40 KiB or, with two blobs, over 272 KiB. Nodes
//     take up to a third of the deadline to build. No large block is excused, not even beside a liar. A liar that
//     withholds also votes towards a leader alone, and takes its block body slowly.
//   - 11,000,000,000: like the range from 9,000,000,000, and Heze comes with Gloas or up to two epochs later.
//   - 12,000,000,000: like that range, with committees of four and no handover. Izar comes in one of the first three
//     epochs, with real leanXMSS keys, and half of the runs reach their second period. No leaf may be used twice.
//   - 13,000,000,000: the faults of the range from 4,000,000,000, and waves of restarts. Each operator has a keeper,
//     which outlives most kills and proves what starts it can. It is simulated where its proof enters the driver.
//   - 14,000,000,000: grey faults on Ethereum's times, mostly under Gloas or Izar and with `own_blocks`. Routes are cut or
//     flap, with no forwarder to go round. Nodes are slow, freeze in each slot, or lag by up to three epochs. Five seeds in
//     ten add only liars and restarts, with consensus on and a timely network. The others add the faults of the range
//     from 6,000,000,000.
//   - 15,000,000,000: one member is restored with its clock and its node's behind, and sees no block. Liars tell clocks
//     that bear out any start, or none. In every range the members tell each other their clocks.
//
// A quarter of the seeds, and half of those in the ranges from 3, 4, 8, 13 and 15,000,000,000 and of the odd ones from
// 7,000,000,000, switch consensus off: each member signs whatever its own node shows, so only the plans and the store
// prevent a slashing. Each operator has one to three beacon nodes, and one clock that is right, but for that member. A snapshot may
// keep its old time. The check `unnoticed` holds each to the promised bound. Below 8,000,000,000 a snapshot is away for
// over a second while a new process runs, and nothing that it does is excused. From there on it may be of any age, and
// counts as Byzantine if it acts before it notices. Memory cannot be copied, so a second process that started an epoch
// earlier plays the one that carries on.
//
// What is real: the driver, engine, recovery, QBFT, signer, slashing store and tracker, the choice of which duties to
// fetch and which head to follow, the key manager's look-up of indices and erasing of old shares, and BLS. What is
// simulated: the links, the pool and the key manager's answers to it, and the rest of the beacon client: HTTP, JSON, the
// ranking of nodes, and their health. All of an operator's nodes show the same chain. Each node gives its head, its
// `sync_distance` in its dialect and its `Date`, and the beacon client's own code reads the node's clock from those.
//
// The checks are listed in `internal/lab/sim/judge.go`. They include the audit's rules on eligible duties, targets and
// sources. On a timely network, every eligible duty must land. With `own_blocks`, a block on an old parent is orphaned and
// lost, which is excused only if over f members were faulty or lacked its true parent. So is a block that is never signed, if
// liars and such members make a quorum. The rule on heads allows no wrong
// head at all, but leaves out a committee in which any clock is off. The summary compares the right heads with a plain client's. Three
// more hold each honest operator to steps of the safety argument: one plan for an epoch over all its images, no partial
// before its slot, and no start placed too early. In a third of the seeds, no task may have work and not be due.
package sim
