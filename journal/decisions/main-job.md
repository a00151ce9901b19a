# The main job, its number and its target

**2027-01-04 · commit ae09c8b · holds**

**Result:** The main number is the 99th-percentile wait of stressed duties in the scenario storm. Its target is 850 ms, and the baseline took 1,779 to 1,874 ms.

**The job.** Land every duty as one valid threshold signature, on the right head, before its deadline, and never a slashable
one, while members crash or lie.

**The number.** Results rank in this order: slashings, missed duties, the 99th-percentile wait of *stressed* duties in
`scenarios/storm.yaml`, CPU for each duty. ([words.md](../words.md) defines the scenarios and their words.) The first two must be zero and next to zero. The third is the one to bring down.

**The target** is 850 ms, where the network's delay alone gives about 610. For CPU it is 5.5 signature checks a duty on calm.yaml.

## The baseline

The baseline is commit `41c97d5b2d175b452979cf387858b0fd6b2c6b35`: leader-based QBFT with Ed25519-signed votes, partial signatures sent to every member,
each of which combines them and checks the result with a pairing. It is also the reference for the speed work.

One run each, with partials recorded, on a 32-core AMD EPYC virtual machine that ran nothing else. All six exited 0.

| Scenario | Eligible duties landed | p50, ms | p99, ms | Stressed p99, ms | CPU a duty, ms | Largest honest operator, MiB | Set-up, s |
|---|---|---|---|---|---|---|---|
| calm | 20,016 of 20,016, with all 16 proposals | 692 | 1,165 | | 28.1 | 39 | 24 |
| clusters | 20,016 of 20,016, with all 16 proposals | 471 | 1,370 | | 24.0 | 91 | 5 |
| whale | 16,016 of 16,016 | 485 | 1,118 | 1,154 | 21.5 | 125 | 3 |
| storm, seed 1 | 37,567 of 37,568 | 812 | 1,604 | **1,843** | 38.9 | 49 | 15 |
| storm, seed 2 | 38,058 of 38,059 | 786 | 1,541 | **1,779** | 37.7 | 49 | 16 |
| storm, seed 3 | 37,576 of 37,576 | 807 | 1,716 | **1,874** | 38.9 | 48 | 14 |

- **Do not run validators on that commit.** Three ways to be slashed, with wrong clocks and lost disks together, were found
  after it ([review.md](../evidence/review.md): R9, R13, R14). The last commit before the speed work, `2f254f1`, has the fixes and the same protocol.
- About 4% of storm's duties do not land, and are not eligible: over f of their members are faulty or behind a fence at once.
- On seeds 1 and 3, five validators were slashed on the chain and the audit counted none of them against the promises. Storm has 12 Byzantine operators, placed at random, so some
  committees of 4 get two, and those are beyond the promises. The adversary finds them.
- An earlier run of storm.yaml, on a shared machine, exited 1 because that machine was frozen three times ([fence.md](fence.md)).

**Wrong guess.** A prototype of this protocol, made before the project began and not in the repository, took 10.9 ms a duty, and we expected the real thing to take about 15. It took 28.
Part of that is the recording of partials, and part the machine; we did not take the figure apart before changing the design.
