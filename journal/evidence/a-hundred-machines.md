# tenfold.yaml on a hundred machines and more

**2027-01-10**

**Result:** With a dealer's keys, the third run exited 0: on 200 machines, 2,000 operators landed 99.95% of their 347,343 possible duties, with a stressed p99 of 942 ms. That is one run.
**With keys from a DKG it failed.** The 400,000 keys were made, in 28 minutes and two passes, but the machine of the lab's chain was starved during the slots, and 51% landed. No audit found anything slashable.

## The question

Does a pool of 2,000 operators, with 1,330,000 links, land its duties through a region's outage and a restart of all? One machine cannot say: it holds a third of the operators, with a third of their peers, and its links share no tunnel.
It was asked once `bench/tenfold.sh 667` had passed.

## The machines

They were virtual AMD EPYC machines with 4 GiB a core. A hub of 8 cores ran the chain, and so was every operator's beacon node. **Processors and tunnels vary between machines and between runs,** so no two runs compare closely.

- All of a machine's traffic passes through a tunnel on one of its own cores. On Zen 5, a host's bore 64,000 small packets a second each way, and the hub's 6.5 Gbit/s of large ones. That test had four peers; with 200, on Zen 3, the hub's was full at 1 Gbit/s and 30,000 packets.
- A busy machine got only four fifths of its cores. Some lost over half to their hosts, for minutes.
- `prepare` took 80 s and 4.8 GB for 400,000 keys.

## The runs

All had `scenarios/bench/tenfold.yaml` unchanged, and `--no-partials`, so only what reached the chain was judged.

| | 1 | 2 | **3** | 4 |
|---|---|---|---|---|
| Keys; seed | dealer; 9801 | dealer; 9802 | dealer; 9803 | DKG; 9804 |
| Hosts, and their cores | 100 of 2, Zen 5 | 100 of 4, Zen 5 | 200 of 4, Zen 3 | 150 of 4, Zen 4 |
| Code | defaf691 | and af30ff97's change | and those of dc56f0c1, 53f2e6df and 24d6ac85 | ea948d10 |
| Exit | no slot 0 | 1 | **0** | 1 |
| Possible duties landed | | 333,601 of 348,204 | 347,185 of 347,343 | 178,965 of 348,441 |
| Stressed ones | | 86.5% | 99.81% | 79.5% |
| Stressed p50; p99, ms | | 513; missed | 477; 942 | 1,273; missed |
| Attestations of slots 6 to 12, the outage | | 54 to 70% | 72 to 73% | 52 to 72% |
| of slot 13, the first whole one after it | | 98.4% | 99.96% | 78% |
| of slots 20, 21 and 22, the restart | | 8%, 98%, 99% | 97%, 13%, 99.9% | 2%, 0, 2% |
| Slashed, all with over f liars | | 7 | 23 | 4 |
| CPU a duty, ms; the largest operator, MiB | | 91; 284 | 61; 248 | 148; 339 |
| Core-hours | 28 | 95 | 189 | 448 |

In run 3 the outage cost its seven slots the committees that had lost their quorum, and no slot after. The restart cost one slot. Slot 20 had landed just before the kill; in slot 21 the hub's tunnel was full, with 19,700 connections of 20,000 allowed. The audit counts neither slot.
Its 158 misses were not traced. Each of the first 20 had a member on one of two machines.

**What broke first in runs 1 and 2** was the product: [a slow machine among thousands](../decisions/a-slow-machine-among-thousands.md). `bench/early-start.sh` shows the start of the first on one core. The second was not reproduced on one machine.

## Where the time goes

This is run 3, by `bench/phases`, in the form of [storm's table](where-the-time-goes.md). A stressed duty took 477 ms, and the slowest 1% took 942. **The limit is 199 and 519:** three one-way trips over 20,000 drawn committees, with a dead member, a fifth of the nodes 300 ms late, and no CPU or queue.
Every host was ready 65 s after the depot had opened.

| Phase, ms after the block | Half have finished | 90% | The last | Tail | One duty in it: p50 | p99 |
|---|---|---|---|---|---|---|
| The node has the block | 53 | 360 | 791 | 431 | 53 | 538 |
| Fetch the data | 126 | 511 | 897 | 386 | 71 | 363 |
| Agree | 385 | 671 | 1,838 | 1,167 | 135 | 455 |
| Sync the store, and sign | 388 | 675 | 1,839 | 1,164 | 4 | 107 |
| Collect | 463 | 722 | 2,666 | 1,944 | 95 | 228 |
| Submit | 745 | 850 | 2,800 | 1,950 | 190 | 553 |

Until 90% of the operators had signed, the 800 cores were **51% busy**: from 39 to 72%, by machine. In a calm slot they were 95% idle.

| One operator, over all 32 slots | Measured |
|---|---|
| Computing | 252 ms a slot |
| Sending, receiving and other kernel work | 107 ms a slot; its machine's tunnel took another 15% of a core |
| Waiting for a core | 565 ms a slot, summed over threads |
| Disk | at most 12 ms a duty |
| Waiting for its node | 177 ms a duty before it votes, and 213 to submit |
| Waiting for other members | 228 ms a duty |

| Why the last tenth were last | Of the last tenth | Of all |
|---|---|---|
| Its own node had the block 300 ms late | 62% | 20% |
| Its quorum needed a late or faulty fellow | 28% | 39% |
| Its committee needed a later round | 6% | 1% |
| No fault was in the way | 4% | 40% |

The worst tenth of the machines had 19% of them, so slow machines explain little. **Most of the gap to the limit is the lab's one hub:** the three phases that go there take 314 ms at the median, and about 27 on one machine.

## The DKG

| Step | Seconds |
|---|---|
| checking the members, and 1,563 mandates | 107 |
| dealing, in 138 batches of about 2,900 | 1,326 |
| the members' confirmations, and the cluster file | 188 |
| a second pass, for 3,618 keys | 49 |

In the steady part that is 335 keys a second. The hosts were 71% idle, and the hub 54%: a batch's steps follow one another, and each waits for the slowest of 2,000. Dealing the next batch meanwhile is the thing to try.

**What broke first:** the pool gave its members two slots to read the mandates. They took three minutes, partly since each fetches one header in a request, through the hub. So they refused the first batches, and the command ended with 3,618 keys not done.
It now waits a slot longer for each 64 records that it has just sent (`TestOperatorsGetTimeForAsManyRecordsAsWereJustSent`). That was not run at this size. The second pass was `devnet keys` given again, three minutes later, from a build that could resume.

The lab spares a host two things before genesis: its operators share their verdicts on proofs, and it fetches each record's body once. Otherwise the hub would send some 700 GB, by calculation. So these times hold for operators whose nodes and processors are their own.

**What broke the slots:** from genesis on, the hub's host took 32 to 72% of its cores, where it had mostly taken under 10%. In the first 100 s the chain had under one core of its eight. Such operators must also look up 1.8 million seats by key, which a dealer's need not.
They timed out on their node: nothing landed until slot 4, 98% in slots 14 to 19, and after the restart only 55% by the last slot. After the restart their own machines were 30 to 70% idle.

On one machine, 4,000 validators on 20 operators is a hundredth of that load. With the chain's process held to 2.3% of a core, every duty landed. With 0.5%, none did until slot 6. The hub's share would be 0.9%, on a slower processor; that was not run.

## What to do next

1. **Put a part of the chain on each host.** A real operator has a node of its own. The hub cost run 3 a slot and much of its latency, and run 4 its result. Duties, heads and data follow from the plan, so only submissions need the hub. Then repeat the DKG's run.
2. **One slow answer ends a node's admission,** and three requests in a row must then succeed before any other. In run 4, 1,500 operators were in that loop for slots on end. Their node was starved, so we do not know how much sooner another rule would have recovered.
3. [The chain's start still ends a quarter of the links](../decisions/a-slow-machine-among-thousands.md#what-is-left).

## The rehearsal, before all this

`bench/machines.sh` ran 104 operators and 20,800 validators on five hosts and five cores, for eight slots, with an outage and a restart. So a host had the operators and the duties that it will have among 100, but a thirteenth of the links, and half the cores.
Each row is one run. The first had other work beside it on its cores for a minute.

| A host's tunnel; the hub's, Mbit/s | Possible duties landed | Stressed p99, ms | The two slots after the restart, of 650 |
|---|---|---|---|
| 20; 100 | **80.7%**, and it exited 1 | missed | 140 and 68 |
| 100; 1,000 | all 3,228 | 1,123 | 580 and 650 |

| In the second run, MB sent in a slot | One host | The hub | The hub times 19, for the whole size |
|---|---|---|---|
| with no start in it | 4 to 7 | 4 to 8 | 75 to 150 |
| slot 0 | 8 | 30 | 560 |
| the slot after the restart | 11 | 35 | 670 |
| the busiest second from slot 0 on, Mbit/s | 41 | 165 | 3,100 |

- A tunnel of 20 Mbit/s is too narrow for the duties alone: their median was 1 to 1.8 s. The hosts then moved twice the bytes, and we did not find out how much of that was copies, repairs or detours.
- At the whole size a host's links take another 96 MB each way, over two minutes.

## The commands

Each machine has `bin/` and `scenarios/`. `$HUB` is the hub's name, `$HOSTS` the others' with commas between, and `$NAME` a host's own. Start the long ones in the background, and the hosts once the depot is open.

    hub$   bin/devnet prepare scenarios/bench/tenfold.yaml --out run --chain $HUB:8997 --spread $HOSTS --no-partials --seed 9803
    hub$   bin/devnet depot run --listen :8999 &
    hub$   bin/devnet chain run; wait
    hosts$ phases host scenarios/bench/tenfold.yaml $HUB:8997 data record &
    hosts$ bin/devnet host run --machine $NAME --depot $HUB:8999 --data data --record record --timeout 60m
    hub$   bin/devnet gather run run run/records/* && bin/devnet audit run
    hub$   phases merge run run/records/*

For keys from a DKG, add `--keys dkg` to `prepare`, and run `bin/devnet keys run` before the chain. `KEYS=dkg bench/machines.sh` rehearses that. The audit takes two minutes, and needs only the hub.
