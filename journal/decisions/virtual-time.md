# Whole operators in virtual time

**2027-01-05 · commit 7cb5186 · holds**

**Result:** Whole operators, a pool and the chain run inside one test. Two of Ethereum's epochs cost 0.8 s of CPU, DKG and audit included. Seven operators landed 4,500 of 4,500 duties in a day of chain.
Five planted bugs in the handover and the start-up are now caught.

**Problem.** No quick test ran a whole operator. The simulation has the engine and the driver, but plays the key manager, the links and most of the beacon client itself.
The key manager's tests have a fake engine. So nothing tested where the two meet, and a handover that promised the wrong signing limit passed all of `make test`.
Only real processes ran everything. Those keep real time, so their runs are short, their epochs have a few slots, and a busy machine fails them.

## Options

Only the first was built, so the others have reasons and no measurements.

| Option | |
|---|---|
| **`operator.Run` in a `testing/synctest` bubble** | Chosen. The code is the production code, with its goroutines. A run cannot be replayed from a seed. |
| More scenarios with real processes | Two of Ethereum's epochs take 13 minutes, and a day takes a day. |
| The key manager and the beacon client in the simulation | Both would have to lose their goroutines and their HTTP. See [one-driver](one-driver.md) for the price of doing that to the driver alone. |

Three things changed in the product (`9616d64`):

- An operator and a pool dial and listen through `base/sockets`.
- The monotonic clock is a seam. It is read by a system call, so a bubble does not replace it.
- The share database's lock is a channel. A handover holds that lock while it waits for the engine's timers. Virtual time does not pass while a goroutine waits for a `sync.Mutex`, so a second writer could hang a test for ever.
  This was found by reading, and never seen.

## Choices within it

**One record, one audit.** `devnet.Stage` gives the package the devnet's own folders, DKG, seams and record. So the scenario format's third edition, which was built at the same time, needed no second implementation.
The timetable of kills, pauses and twins is written twice. The devnet's is about signals that fall on time and a journal that survives a power cut, and neither exists in a bubble.

**Keys always come from a DKG.** A dealer would save some tenths of a second, but no pool could then move the validators.

**Each beacon node is an HTTP server of its own**, before the chain's handler. So a test can stop one, set its `Date`, or put middleware before it, and the chain knows nothing of that.

**Bytes take 0.2 ms to cross.** With no delay, an answer would come at the instant of its question, which no real node manages.

**A kill cuts first, and cancels second.** Go cannot kill a goroutine. So the process loses its connections and its slashing store, and only then its context. What it does on its way out has no effect.
The share database is not cut off: a save that is under way completes, as if the kill had come a moment later.

## Numbers

All on a shared machine with other work on it.

| Run | Commit | Result |
|---|---|---|
| four operators, 8 validators, 64 slots | `20e6928` | 0.6 s on two cores |
| `make day`: seven operators, 16 validators, 7,200 slots, 224 kills, a resharing, and one member that lies throughout | `7cb5186` | 4,500 of 4,500 duties landed, none slashable; 176,642 lies, 591 baits; 187 s on two cores |
| the same for 192 slots, as in `make test`, on two cores beside four busy loops | `b33797c` | passed 50 times of 50, each with 120 of 120 duties, in 12 to 32 s |
| `make virtual-scenarios`: the files of `scenarios/faults/` | `7cb5186` | 79 passed, in 101 s on three cores. Three are about floods or cores, and skip |

The day's kills take turns: a power cut, an old disk, an empty disk, a clean stop and a corrupt store. After the old and the empty disk, the member's node offers bait.
The short run spends 70% of its CPU in BLS, and 30% in the audit's signature checks alone.

## The planted bugs

Each fails the test that it names, and the unmutated build passes that test.

| Mutant | What the test does |
|---|---|
| `promises-the-asked-limit` | The pool's node names an old justified epoch, so the pool asks for too low a source. Each handover must still cover the source that was signed. |
| `refused-limit-ignored` | Two of four members have a wrong clock, so their engines refuse a limit. Neither may hand over. |
| `limit-lost-at-restart`, `stored-limit-not-in-service` | Two of four hand over, no certificate comes, and the two restart. No vote may land over the limit's source, and nothing past its target. |
| `twin-is-no-start` | A process waits for its node across an epoch's edge, while its twin runs. Its start must lie after the twin's last slot. |

A limit has a source and a target, and two places enforce it. So the third bug is planted in each place, and its test has an epoch that only the source forbids.

## The hand-written stand-ins

**The adversary's tests run the real driver** (`1de87d6`), and every test passed with its assertions unchanged. They did not move to virtual time: they choose each duty's slot and leader, and one of them needs a replay.

**The simulation runs the key manager's own `ChainFollower`** (`ae55960`), in place of a copy. The copy had drifted. It erased a share by the earlier of two clocks, where the real one waits until both are in the same epoch.
Before and after, 600 seeds passed, with the same 2,337 handovers and the same 631 duties that had to land after them.

**The simulation still plays the pool, and the key manager's answer to a handover.** The real answer needs signed certificates, goroutines and a connection, which no seed replays.
Dropping the stand-in would lose tests. Of six older planted bugs in signing limits, the simulation catches all six, and the tests in virtual time catch three.
They miss `limit-before-the-clock`, `limit-on-an-old-reading` and `limit-from-the-store`. Those need a snapshot or a lost disk at the moment of the pool's call, and no test in virtual time has one.

## What it does not show

Computing takes no time, the network loses nothing, and there is no real signal or fsync. [CONTRIBUTING.md](../../CONTRIBUTING.md#virtual-time) has the list.
So the scenarios with real processes stay, and a pass in virtual time does not excuse a failure there.

## A wrong guess

That a test's own kills had to be written back into `scenario.yaml` as events, since the audit compares the two. That code lasted a few minutes. The record has a mark for a fault that no event explains, and real power cuts use it too.
