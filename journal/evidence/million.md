# From 40,000 validators to a million

**2027-01-04 · commit 3e749cb · holds, except that 740,000 on one machine later fell short, at 99.83% ([older-figures](../evidence/older-figures.md#more-validators-on-one-machine))**

**Result:** On 150 machines, 600 operators ran a million validators, and every eligible duty landed with a p99 of 605 to 610 ms. One 32-core machine carried 740,000.

**Problem.** Nothing had run above 40,000 validators. The targets: the most that one 32-core machine carries with 99.9% landed, a CPU
a duty that does not grow on the way, and million.yaml on real machines with a p99 of at most 1.5 s.

**What changed.** The operator needed no change. All that broke was in the lab, and before slot 0. The figures are in
[older-figures](../evidence/older-figures.md); these are all the runs.

## One machine

Calm's shape, 600 operators, 3 slots, no partial signatures recorded. The first two runs shared their machine with light work.

| Validators | Commit | Landed | p99, ms | Units a duty | Attestations past their first round, summed over operators |
|---|---|---|---|---|---|
| 320,000 | `9e466aa` | **23%** | missed | | |
| 480,000 | `6a8c9ff`, before `devnet depot` was added | 99.99% | 3,459 | 5.7 | |
| 40,000, twice | `4b97ae9` | all | 474, 275 | 4.4, 5.0 | 0, 0 |
| 200,000 | `4b97ae9` | all | 1,157 | 4.5 | 0 |
| 560,000 | `4b97ae9` | 99.99% | 2,664 | 3.9 | 499 |
| 680,000 | `4b97ae9` | 99.97% | 2,861 | 3.7 | 997 |
| 740,000 | `4b97ae9` | 99.93% | 3,072 | 3.9 | 1,684 |

**The first run failed in the lab.** The chain chose genesis 12 s ahead, and then spent 10 of them encoding `cluster.json`, while it told
the operators that there was no genesis yet. So all 600 fetched their duties, caught up and began slot 0 at once. Hundreds of them were
kept from the processor for more than a second, took that for a restored snapshot, and fenced themselves inside the epoch. With so many
fenced together, most committees had too few members left to lift the fence, and two thirds of the later duties were refused too.
That is the fence as designed ([fence.md](../decisions/fence.md)), and worth knowing: **a stall shared by many members of a committee costs it the rest of the epoch.**

| Option | |
|---|---|
| write the file in the background | written, and dropped unmeasured: the tests, like an outside checker, read the file as soon as the start is known |
| **encode all but the genesis beforehand** | chosen: what is left is one write |
| **a longer lead before genesis for a larger network** | also chosen: 4 s for each 100,000 validators. A guess on the generous side; we did not look for the least |

Wrong guess: after the second run we expected the limit near 560,000, and planned the steps around it. Signing from a table
(`208caaa`) came in between, and the machine was quiet. Every step passed, so **740,000 is the largest that we ran, not a size at which it broke.**
The misses there are 42 of 69,378, where 69 are allowed, and they grow with the round changes. The first round's timer rings 2.3 to 2.4 s into the slot, and by
560,000 the queue for the processors is longer than that. Round changes then add work to a machine that has none to spare.

The first run of 40,000 had a slow host: its unit was 1.77 ms, and the others' 1.3.

## Real machines

150 virtual machines of 4 cores with 4 operators each, one thread an operator, and one of 8 cores for the chain. Operators were not pinned:
the kernel, the host's launcher and the tunnel that carries a machine's traffic used the same four cores. All at `6a8c9ff`, with partials recorded.

| Run | Eligible duties landed | p99, ms | Units a duty | Exit |
|---|---|---|---|---|
| rehearsal: 24 operators with the same 7,500 seats each, 3 slots | all 3,688 | 281 | 3.3 | 0 |
| million.yaml, seed 1 | all 498,370 | 606 | 4.1 | 0 |
| seed 2 | all 498,356 | 605 | 4.0 | 0 |
| seed 3 | all 498,355 | 610 | 4.2 | 0 |

**Moving the files.** The prepared folder takes 4.6 GiB, and the partials 3.8 GiB in five million lines. Copying the folder to 150 machines would move
some 700 GiB, so there is now `devnet depot`. A host gets only its own operators, and hands in its record at the end. From the first fetch to the last
of 180,000 links took 32 to 37 s, and all records were in within 5 s of the end. On 8 cores, dealing takes 2 minutes, and the audit 4 minutes.

**The chain** has two kinds of work. Before the deadline it only queues what arrives, which took 1.3 to 1.8 s of CPU in a slot's first second, at most 4.7 of its 8 cores
in any quarter of a second. After the deadline it verifies and records, in 5.5 to 6 s of CPU. That was sampled over three slots of seed 1.

Wrong guess: we expected the tunnel, one thread for all of a machine's packets, to set the pace, and took small machines for that reason. The tunnel used a third as much
CPU as the machine's operators, and on the chain's machine up to 0.9 of its core for a quarter of a second. That is the nearest thing to a limit in the lab, and may be part of the latency.

**Slashed validators in a run that exits 0.** The chain slashed 14, 23 and 20. Each had two of the six Byzantine operators in a committee of four, which is beyond the promises:
we checked every one against the plan. About 410 committees of the million have more than f Byzantine members. The share is the same at 40,000, where it comes to 16 committees.
With 1% of operators hostile, only larger committees or a better choice of members help.

**Duties that were not eligible.** Of all duties, 99.69% landed. A slot lost up to some 20 before the kills, and 80 to 150 from then to the end. The twelve killed operators
came back in slot 8, but the losses stayed. By the audit's rules an operator is still recovering, until the next epoch, in a committee of four that also has a Byzantine member.
