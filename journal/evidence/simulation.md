# The deterministic simulation

**2027-01-04 · commit aa224e5 · holds**

**Result:** The production engine runs on a seeded clock, network and disk, which showed a slashing under wrong clocks and several causes of missed duties. With those fixed, 10,000 seeds (1,135,200 duties) show no violation.

**Problem.** A slashing needs several faults lined up within milliseconds: a member that misses a vote, another that
forgets it, Byzantine members, and a beacon node that asks again. A devnet run takes real time, and cannot be replayed.

**What it is.** `internal/lab/sim` runs the production engine, QBFT, signer and slashing protection, with real BLS and the devnet's
adversary and chain, on one agenda of timed events. `devnet soak` runs seeds, and `devnet soak --from SEED --trace` replays one.
The simulation does not run the packages `p2p`, `beacon` or `operator`: it has its own small copy of what they do, and only the devnet tests those.

- The signer blocks on its disk, so it runs as a coroutine that sleeps before each operation. Power cuts and pauses land inside a write or an fsync.
- A resumed snapshot is a frozen process. Another process runs from a copy of its disk meanwhile, and the first wakes with its monotonic clock where it stopped.
- Consensus is switched off, in a quarter of the seeds, with no branch in production code: the network drops every vote, and
  the simulation forges for each member a decision on whatever its own beacon node showed.
- Agreement is checked on what members take to their signers, so the store cannot hide a failure of consensus.
- The slashing rules are the simulated chain's, and the rule for "eligible" is the audit's.
- Besides scattered faults, a seed draws *plots* (`plots.go`): staged sequences of faults that are dangerous together.

**Cost.** 4,000 seeds were 452,991 duties, and took 4 min 46 s on 12 cores of a busy machine: 6.5 ms of CPU a duty. Only the
combining and checking of signatures is cached between members. About 57% of duties land, since most seeds have far more than f faulty members.

## What it found

Seeds belong to the commit named; a change to the draws gives them other meanings.

**Clocks that run ahead together got validators slashed.** The bug showed first as missed proposals (seeds 340 and 1747 at f7727bd).
Every member's clock had jumped forward alike, so they agreed with each other and signed for slots yet to come. A plot that then
sets the clocks right and takes the disks away made it a double proposal on the chain (seed 76 at 4e0df63): no fence covers
a slot that has not come.

The first fix (ae0baba) signed nothing after a jump forward until a block arrived in the slot that the clock showed. It was not
enough. With clocks three quarters of a slot ahead, blocks only seem late, and 2 of 300 seeds still ended in a double vote. That case
is now part of the plot. The engine now joins no instance until the beacon node itself says that the slot has begun.

**A restart while the beacon node is down placed the fence too late** (seed 1208 at f7727bd, a missed duty). The fence went up when the
node first answered, which was in the next epoch. The fence now stands at the slot in which the process started.

**Operators with right clocks stopped because of wrong ones** (seed 1465 at ae0baba, missed duties). The clocks of four of seven operators jumped, and the other three stopped
signing even in a committee that had only one of the four. A peer whose own clock has jumped now says so, and does not count against ours.

**An fsync that outlasted its fault** (seed 5358 at bb776cf and 19d1e3e, one in 4,000). It began under two `slow_disk` events and took 20.7 s. The audit's
rules called the operator healthy again while the fsync still hung, and beside two Byzantine members of seven a proposal was missed. No operator may sign
then. The simulated fault was wrong: the devnet's ends at most a slot after its event. Calling the operator faulty for as long as an fsync
hangs was tried and dropped, since that seed then required 102 duties and not 107. Now the fault ends as the devnet's does, and all 107 land.
In seeds where no duty has to land, an fsync still hangs for its whole delay.

**Two more missed duties in the first 10,000 seeds** (at 8e8e4e3). On seed 5137 a whole committee restarted on slow disks; each opened its store
before it looked at the clock, and so fenced the next epoch. The review had met the same under load (R15 in [review.md](review.md)). The clock and the beacon node are now read beside the opening.
On seed 4811 clocks ran a slot ahead across an epoch's end while the beacon nodes were down. By the time a node could confirm the clock, the
fence's slot had passed, and we took that to mean that the fence no longer mattered. But it blocked the rest of the epoch, so it now comes down in that case too.

**A partial signature just outside its slot** (seed 5020, on the way to afcde66). The clock stepped back, by less than counts as a jump, between the signer and the send. The engine looked only
at the deadline, and now looks at the whole window.

**With those fixes, the same seeds 1 to 10,000 show no violation:** 1,135,200 duties, of which 205,893 had to land, and 2,547 seeds
with consensus off (`devnet soak --from 1 --seeds 10000`, 2 min 49 s on 24 cores, at 7b3e142 and again at 58fae35).

**What it did not find.** The reviews slashed validators in six ways (R7, R9, R13, R14, R16, R21) that these seeds miss or missed, each with all clocks of a committee wrong in a particular order around a lost disk.
Random draws do not line that up. Each is now a scenario; a model of the clock rules would catch more.

## Planted bugs

`make mutants` replaces one piece of text in one file, through `go build -overlay`, and wants one named check to fail.
The first seed that caught each, at bb776cf:

| Bug | Check | Seed |
|---|---|---|
| no fsync | not durable | 1 |
| release before the fsync | not durable | 1 |
| no fence | slashable | 8 |
| no surround check | slashable | 9 |
| a quorum one too small | disagreement | 13 |
| the catch-up takes the (f+1)-th highest answer, not the f-th | slashable | 35 |
| an unjustified proposal accepted | disagreement | 36 |
| no deadline check in the signer | outside the window | 55 |

With no fence, `scenarios/old-disk-and-bait.yaml` also exits 1 on the devnet, with 6 validators slashed on the chain. Unmutated it exits 0.
At 7b3e142, with the faster protocol, all eight are still caught, by seed 47, and that scenario slashes 3.
[handover.md](../decisions/handover.md) has four more planted bugs.
