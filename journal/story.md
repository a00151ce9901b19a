# The story

Splitkey runs Ethereum validators so that no machine holds a key. Each key is split over a committee of 3f + 1 operators, of which f may be faulty.
For each duty the committee agrees on a value by QBFT, and 2f + 1 partial signatures make the validator's signature.
This page tells in order what was decided and found. [The index](README.md) lists every entry, and [the journal's words](words.md) explains terms such as storm, calm and stressed.

Most figures come from the *devnet*, which runs real operator processes on a simulated chain. Its main scenario is *storm*: 40,000 validators on 600 operators and three continents, beside liars and crashes.
Our main number is the time within which 99% of the duties land in committees that have a faulty member.

## The first release, v0.1.0

[A longer account](first-release.md) has the steps of this part.

**A safe operator, then a faster one.** The first working version, `41c97d5`, took about 1.8 s in storm. [A first round with no leader](decisions/first-round.md), [unsigned votes](decisions/votes.md) and [fewer pairings](decisions/checking-partials.md) more than halved that.

**Restored disks are the hard part.** A disk cannot show that it is current. Our first rule, [the fence](decisions/fence.md), had a restarted operator assume that it had signed all that it could have. It lost two thirds of the possible duties on an ordinary bad day.
[The epoch plan](decisions/epoch-plan.md) replaced it: only the process that runs as an epoch begins may decide what a validator votes in it. That rule still holds.

**The lab was kinder than the world.** Each time that it got nearer to life, something broke. On real Prysm our votes earned 0.77 of a plain client's, until we [asked later](decisions/split-heads.md). On lossy links no block landed from a home, until we added [datagrams](decisions/datagrams.md) and [agreed on a block's outline](decisions/bulk.md).

**Keys that were never whole.** Operators [generate each key together](decisions/dkg.md), and [hand it over](decisions/handover.md) while it runs. A pool's decisions went into [one log](decisions/pool-log.md), on which some of its operators voted.

## The log moves to the chain, v0.2.0 and v0.3.0

v0.2.0 fixed bugs. Six of the ways to be slashed that stayed open had one cause: the log's voters had disks that could be restored, and each fix had a way round.
So [a contract orders the log](decisions/chain-log.md), since no restore rolls back a finalised chain. Old pools [migrate](decisions/migration.md), and [claims](decisions/claims.md) keep one key out of two pools.
[A parent process](decisions/keeper.md) proves that a restart is no restore, so that it costs a slot and not an epoch.

The same release added [accounts](decisions/accounts.md), [automation](decisions/automation.md), and the post-quantum fork Izar. Its hash-based signatures do not add up, so we designed [a threshold form](decisions/xmss.md) and [a ceremony with no dealer](decisions/ceremony.md). Neither has a security proof.

## A round of bugs, v0.3.1

Testers who had written none of the code used the real programs, and found hundreds of faults. Each has [a file](README.md#bugs). Many of the worst were in the time before a pool's migration, where [every rule was a guess](decisions/before-the-migration.md).

## Growth, v0.4.0

**Fewer ways to be slashed.** We [stopped signing for pools that have not migrated](decisions/retiring-the-old-programs.md), and deleted those rules. An operator now [proves the log](decisions/state-proofs.md) against its beacon node, and [asks for its fellows' clocks](decisions/peer-clocks.md). [No flag overrides a claim](decisions/no-override.md).
What no program can tell apart became [a stated assumption](decisions/assumptions.md), which fixes nothing.

**Grey failures.** We bore members that die or lie, but one broken route or one slow node could cost more than a plain client loses. [The engine was split](decisions/engine-machines.md), and then came [detours](decisions/detours.md), [blocks beside slow nodes](decisions/grey-blocks.md), [lent shares](decisions/lending.md), [sealed plans](decisions/sealed-plan.md) and [notes for leaves](decisions/notes-for-leaves.md).
In [the benchmark](evidence/grey-benchmark.md) a pool now loses under a tenth of what plain clients lose. Over f lagging nodes [still cost attestations](bugs/M2300.md).

**Speed, mostly missed.** [One vote for each peer](decisions/one-vote.md) and [dense batches](decisions/dense-seats.md) about halved a large operator's CPU, and [an fsync left the vote's path](decisions/the-rush.md). A duty's CPU in storm has hardly moved. [Where the time goes](evidence/where-the-time-goes.md) has each figure beside its target.
One of our cures made a pool [collapse when it was short of processors](decisions/starvation.md). Small runs had not shown that.

**Scale.** [One queue for all dials](decisions/one-dialler.md) ended a storm of handshakes, and [colours](decisions/colours.md) let a fleet upgrade in four waves. 400,000 validators ran on [200 machines](evidence/a-hundred-machines.md), once. The run with keys from a DKG failed.

**The real forks.** Reading five clients' source showed [eight faults for Gloas](decisions/gloas-day.md). Operators can [rehearse](decisions/rehearsal.md) on their own nodes, a pool can [register early for Izar](decisions/izar-queue.md), and stake can [come in from SSV or Charon](decisions/outside-sources.md). No real node has run those forks with us.

## What we learnt

- The first form of nearly every rule of signing or recovery had a hole. A model with a failing control found some, and a tester on real processes found the others.
- When a place needed fix after fix, only a new design ended it.
- An operator's code runs from cold caches. Tuning gained nothing, and only less work helped.

[The promises](evidence/promises-v040.md) has the last verdict on each, and [the known issues](../docs/limits.md#known-issues) are what is left.
