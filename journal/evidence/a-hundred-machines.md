# Before tenfold.yaml on a hundred machines

**2027-01-10**

**Result:** The commands work, in a rehearsal with five hosts. The real run has not been made. Each host needs about 100 Mbit/s of small packets, and **the hub over 2 Gbit/s**, so measure both before dealing any key.

## The question

Does a pool of 2,000 operators, with 1,330,000 links, land its duties through a region's outage and a restart of all? One machine cannot say: it holds a third of the operators, with a third of their peers, and its links share no tunnel.
Run it only once `bench/tenfold.sh 667` has passed. Report the possible duties, the stressed p99, and the slots that the outage and the restart cost.

## The rehearsal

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
- **Every operator's beacon node is the hub.** If its tunnel is narrow, the run measures that. The cure would be a part of the chain on each host, which is not built.
- The depot hands out about 1.1 MB of definition for each operator, beside its vault. Give the hub 8 cores and 10 GB of disk. Preparing 400,000 keys there was not timed.

## The commands

Each machine has `bin/` and `scenarios/`. `$HUB` is the hub's name, `$HOSTS` the hundred others' with commas between, and `$NAME` a host's own. Start the long ones in the background.

    hub, and a host$  bin/devnet path --listen :8998 --for 10m &
    another host$     bin/devnet path THAT_HOST:8998 --need 64     # with under 32, stop here
    20 hosts at once$ bin/devnet path $HUB:8998 --need 32 --most 32

    hub$   bin/devnet prepare scenarios/bench/tenfold.yaml --out run --chain $HUB:8997 --spread $HOSTS --no-partials
    hub$   bin/devnet depot run --listen :8999 &
    hub$   bin/devnet chain run; wait
    hosts$ bin/devnet host run --machine $NAME --depot $HUB:8999 --data data --record record --timeout 30m
    hub$   bin/devnet gather run run run/records/* && bin/devnet audit run

The hub's traffic is in large packets, so its small ones give only a lower bound. The depot's pace, as the hosts fetch their folders, gives a better one.
For keys from a DKG, add `--keys dkg` to `prepare`, and run `bin/devnet keys run` before the chain. That was not rehearsed with `--spread`.
