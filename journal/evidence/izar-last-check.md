# The last check under Izar

A model that wrote none of the product listed the promises, drew the faults and wrote the checker. It then made the one fix below.
[One command](cases/promises/izar/README.md) repeats the check. The brief does not name Izar, so its promises count here as under any fork.

**On the final code, `c37c2f30c`, two whole runs found no leaf with two uses, none that was offered again after its use, and nothing slashable. Both exited 1 all the same,** since the control for the note was missed. So the note is only weakly attacked. [The last section](#the-runs-on-the-final-code) has their tables.

## What is recorded

Operators are processes of `devnet operator`, which is `operator.Run` with the lab's seams, on the simulated chain. Each writes every leanXMSS partial before it leaves, and the bytes of frames 32 to 44 both ways. Members on v0.3.1 write only their partials.
The checker reads those frames with a decoder of its own, and verifies 40 of each play's signatures with its own Keccak. It shares no code with the lab's audit, and takes none of its verdicts.

A leaf is reused if two of its uses each have two partials beside one liar. That is rare even with a bug. So a stricter rule takes the step before: a member that was one of two honest signers at a lane's leaf must never again sign there, send a coin share for it, or call it unused.

## The promises

Ids are those of [the whole list](promises-v040.md). The sources are docs/post-quantum.md and docs/safety.md.

| Id | Promise | Checked by | Verdict |
|---|---|---|---|
| P91 | No leaf signs twice | one use of a leaf; a used leaf is never offered again; a member with its disk signs one use | held |
| B7, B10 | Nothing slashable, also across the fork with a disk from Heze | nothing slashable | held |
| B5, P92 | Any three members sign, and the signature is leanXMSS | the record is the truth | held |
| B11, P27, P43, P101 | Duties go on across the fork. With at most f faulty members they land | `steady`, which must land every duty beside a member on v0.3.1 | held. It has only 170 duties under Izar, too few to show 99% |
| P93 | Time decides the leaf. Nothing is signed in a start slot, nor in a lane in the next | time decides the leaf; a start closes its slots | held |
| P93, N14 | An older leaf signs only on three words, two certificates or a note | an older leaf has a ground | held |
| N14 | A reserve signs only with all four. Two that were down together regain it | a reserve takes all four; a certificate takes three pledges; `reserves` must sign by certificates | held. How soon was not judged |
| N14, P8 | A stall that ends by the next slot keeps the leaves, and a resumed snapshot that notices is as safe as a restart | `notes` must sign by a note; `snapshots`; `resumed` | no breach, but its control was caught in only one run of five |
| N4 | The peers' clocks keep a member whose own are wrong from a leaf that it has used | `clocks` | held |
| | A member whose node is silent lends on f + 1 timely answers, and never attests | a loan takes two answers; a late question gets no answer | held |
| N10 | Duties go on beside v0.3.1, which gets no new frame and no word on a reserve | each release reads its peers; no plain word names a reserve | held |
| P92, P96 | A liar can block a ceremony, but not spoil the key. It outlasts kills and an older copy | the key is made, and all have its table | held |
| P98 | Ceremonies yield the network to duties, and `ceremony_mbit` caps them | ceremonies yield to duties; the cap holds | held. Their share of the processors was not measured |
| P103 | A lost table comes from a peer, and a broken transfer goes on | a transfer goes on where it stopped | held. From a peer on v0.3.1 it begins again |
| P102 | The key follows a replacement | `moves` | held. The leaver's erasing, a refresh and auto-replace were not checked |
| P101 | After the fork, `pool exit` and `top-up` refuse | `moves` | held. `create` and `stop` were not typed |
| P95, P99, P100 | `plan`, `create`, `register` and `check` take a pool across | the ceremony's plays, with one target and seven sources | held on that path. No refusal of theirs was tried |
| P92 | No member, and no liar in a ceremony, learns the key | | not checked: no record can show it |
| P94, P97, P104, N19 | A leaf's life of 8 periods; abandoning; renewal; the queue before Heze; outside sources; repair of a vault; recorded traffic | | not checked |

## What attacked each new rule

| New since `3fefb753` | Attack |
|---|---|
| Reserves, frames 43 and 44 | `reserves`, `narrow`: two members sign beside the liar while the third is cut off, and then both get old, empty or corrupt disks. The liar calls every leaf unused, and pledges and certifies all, dated now and far ahead. `narrow` has Ethereum's one leaf a period |
| Reserves beside v0.3.1 | `flips`, with a liar and without: members pledge, come back as v0.3.1, and upgrade again. `beside-old`: one stays on it |
| Reserves through a move | `moves`: the same faults around a handover. The leaver returns with its whole folder from before, and is baited |
| The note | `notes`, `snapshots`: at each stall the guard and the store go back by up to 12 s, beside cuts, reshuffles, baits, frozen nodes and old disks |
| Lending, frames 32 to 35 | `loans`: nodes freeze or hang, clocks fall back in steps, and lenders are rolled back or restored, while the liar guarantees every slot. `resumed`: a process is stopped while a twin signs on, and wakes with both clocks where they stood and a silent node. Its liar also lists false proposals |
| The peers' clocks | `clocks`: a member signs in a new period, and comes back with no store and a clock from before it. No node's clock or block shows the time |
| Ballots (28), frame 0x85, announced frames | `crossing`, `resumed`: the liar forges votes and clocks, and replays every newer frame with bits flipped |
| 32 batches | `ceremony`, `ceremony-beside-old`: the liar tells members different depths, flips bits of batches, and holds frames back. Three members are killed, and one gets an older copy of its ceremony |
| The cap, the probe and the pacer | the same: one member has a cap of 100 Mbit/s, and then all share 400 Mbit/s with a queue of one second |
| Resumed tables | the same: a member loses its table twice, and is killed in each transfer. Its second part is spoilt on the disk, and the liar spoils what it sends |

A snapshot in `notes`, `snapshots` and `loans` is made inside the process, and noticed at once. No whole machine was rolled back.

## The controls

Each is a play with a bug planted in the honest members.

| Planted | What the checker said, with seed 4 unless another is named | The lab's audit |
|---|---|---|
| one word regains a leaf | 5 leaves reused | broken |
| one certificate regains a reserve | 2 leaves reused | broken |
| a note keeps a lane whose booked duty is open | a used leaf named as unused, 18 times. **Missed with seeds 101 to 104** | held |
| a lender takes one answer | 2 loans on the liar's word alone | held |
| the peers' clocks count for nothing | a used leaf offered again, 48 times, with seed 101 | held |

## What it found

- [M2720](../bugs/M2720.md), fixed: one slow or lying peer held all of an operator's ceremonies to 32 KB/s. It was found by reading and shown in virtual time, not on processes.
- The lab's liar said nothing of leaves, so beside it nobody ever regained one. It now has `false_words`, and a test in virtual time fails with it if one certificate is enough.
- **The lab's audit can raise a false alarm in a run with `--operators-from`.** It then knows no reserves, and calls preferences at one a wrong leaf. Every such finding, with seeds 6, 101 and 102, rested on two certificates. The audit was not loosened.
- Where a member restarts beside a faulty one, blocks are lost, as [M1160](../bugs/M1160.md) says. Most plays have two faulty members by design, so their counts of duties judge nothing.

## The earlier runs

Six cores of a machine whose other cores and disk were busy.

| Seed | Commit | Plays | Outcome |
|---|---|---|---|
| 1 | `9c2a9575` with the new lie | 6 | 4 held. Both ceremonies **failed** on the cap, which the rig had never set: the lab's operators take no reload |
| 2 | `a4111fd59` | 15 | 10 held, and 4 controls were caught. `crossing` **failed**, by the checker's fault: it took a coin share for a baited attestation for an offer of its leaf, and no partial followed. The rule now counts shares only in lanes. In both `flips` v0.3.1 refused this release's store and stayed down, so the audit failed on liveness; it now gets an empty one. The audit also failed `crossing`: the operators had started in the slot before the run, too late to select its first five aggregators |
| 3 | `a4111fd59` | `moves` | held |
| 4 | `cff429239` | 17 | 11 held, and 5 controls were caught. `ceremony` **failed** as not played: after the liar's false table a part was left over, so no transfer was under way to spoil. The rig now removes that part |
| 5 | `cff429239` | `resumed`, `crossing` | held, but the liar took the twin for an accomplice and told it nothing. `resumed` now has another liar |
| 6 | `cff429239` | `resumed`, both `flips` | held. The audit gave its false alarm in both `flips` |
| 7 | `b12a153af` | `clocks` and its control | held, but the control was **missed**: the member never passed its start check. The play now has longer epochs |
| 8 | `b12a153af` | the same | held, and caught. The audit failed both on liveness: the play's lanes were too narrow for its blocks, and are now wider |

## The runs on the final code

The same six cores, with the records in memory. Each whole run took 9 minutes with its builds.

With seed 101, two members' long stalls cost the first period's leaves, and no partial ever rested on a note. So `snapshots` showed too little, and its control was missed.
That demand and that control then moved to the new play `notes`. With seed 102 it signed by notes, but the control was missed again. We guessed that too few stalls had counted as starts.
Two of three stalls in `notes` are now longer, and seeds 103 and 104 ran only that play and its control. The play held both times, with 10 and 6 partials by a note. **The control was missed both times**, so that guess was wrong or not enough, and the cause is untraced.
The bug shows only if a rollback crosses a block and still leaves a note, which seed 4 drew. A coarser one, a note that never ends, was caught in both of its runs, with seeds 2 and 4.
**So the command as it stands will as a rule exit 1 on that control, and no whole run of this form has been made.**

### Seed 101

| Play | Verdict | The lab's audit | Attestations landed | Blocks | Reached |
|---|---|---|---|---|---|
| ceremony | held | held | 20 of 20 | 10 of 10 | Mbit/s capped 94, Mbit/s on the full link 100, by words 3, cheats by depths 4, cheats by flip 40, cheats by late 8, false words 1,116, key in slot 50 |
| ceremony-beside-old | held | held | 20 of 20 | 10 of 10 | Mbit/s capped 93, Mbit/s on the full link 101, by words 3, cheats by depths 1, cheats by flip 29, cheats by late 9, false words 800, key in slot 43, partials of v0.3.1 67 |
| moves | held | held | 115 of 120 | 58 of 60 | by certificates 4, by words 50, false words 2,888, partials of a newcomer 261 |
| reserves | held | held | 97 of 120 | 42 of 60 | by certificates 14, by words 75, false words 2,896 |
| narrow | held | held | 330 of 360 | 22 of 24 | by words 11, false words 4,192 |
| flips | held | broken | 105 of 120 | 49 of 60 | by certificates 4, by words 69, false words 2,344, partials of v0.3.1 141 |
| flips-no-liar | held | held | 117 of 120 | 49 of 60 | by certificates 4, by words 59, partials of v0.3.1 71 |
| beside-old | held | held | 110 of 120 | 51 of 60 | by words 42, false words 1,849, partials of v0.3.1 326 |
| snapshots | **not shown** | held | 55 of 82 | 23 of 50 | by words 55, false words 4,192, snapshots 18 |
| loans | held | held | 60 of 82 | 56 of 58 | by words 133, false words 4,064, snapshots 3 |
| resumed | held | held | 62 of 62 | 58 of 58 | by words 29, false words 364, partials of originals 16, tricks 6,099 |
| clocks | held | held | 58 of 58 | 116 of 116 | by words 113, false words 2,856, wrong starts 3 |
| crossing | held | held | 258 of 300 | 42 of 42 | by words 212, false words 20,980, tricks 18,324 |
| steady | held | held | 136 of 136 | 34 of 34 | false words 512, partials of v0.3.1 357 |
| planted-one-word | caught | broken | 104 of 120 | 54 of 60 | by words 124, false words 2,950 |
| planted-one-certificate | caught | broken | 104 of 120 | 55 of 60 | by note 3, by words 75, false words 2,956 |
| planted-booked-lane | **missed** | held | 64 of 82 | 41 of 50 | by words 115, false words 4,208, snapshots 16 |
| planted-one-answer | caught | held | 62 of 82 | 58 of 58 | by words 79, false words 3,984, snapshots 6 |
| planted-own-clock | caught | held | 58 of 58 | 116 of 116 | by words 111, false words 2,856, wrong starts 3 |

Cases: one use of a leaf 3,676, a used leaf is never offered again 69,827, a member with its disk signs one use 12,745, time decides the leaf 12,745, a start closes its slots 9,422, an older leaf has a ground 880, a certificate takes three pledges 4,174, no plain word names a reserve 14,363, each release reads its peers 48, nothing slashable 3,181, the record is the truth 23,197, the key is made, and all have its table 2, the cap holds 4, a transfer goes on where it stopped 2, ceremonies yield to duties 310, the play was played 2, a late question gets no answer 498, a reserve takes all four 132, the key follows its committee 1, the fork ends deposits and signed exits 2, a loan takes two answers 89.

### Seed 102

| Play | Verdict | The lab's audit | Attestations landed | Blocks | Reached |
|---|---|---|---|---|---|
| ceremony | held | held | 20 of 20 | 10 of 10 | Mbit/s capped 94, Mbit/s on the full link 112, by words 3, cheats by depths 4, cheats by flip 34, cheats by late 7, false words 1,128, key in slot 47 |
| ceremony-beside-old | held | held | 20 of 20 | 10 of 10 | Mbit/s capped 93, Mbit/s on the full link 110, by words 3, cheats by depths 1, cheats by flip 72, cheats by late 4, false words 792, key in slot 44, partials of v0.3.1 67 |
| moves | held | held | 112 of 120 | 50 of 60 | by certificates 8, by words 2, false words 2,904, partials of a newcomer 223 |
| reserves | held | held | 105 of 120 | 55 of 60 | by certificates 14, by words 105, false words 2,901 |
| narrow | held | held | 318 of 360 | 20 of 24 | by words 6, false words 4,325 |
| flips | held | broken | 109 of 120 | 55 of 60 | by certificates 4, by words 104, false words 2,488, partials of v0.3.1 99 |
| flips-no-liar | held | broken | 116 of 120 | 54 of 60 | by certificates 4, by words 76, partials of v0.3.1 106 |
| beside-old | held | held | 110 of 120 | 54 of 60 | by words 28, false words 1,927, partials of v0.3.1 312 |
| notes | held | held | 63 of 82 | 42 of 50 | by note 24, by words 141, false words 3,488, snapshots 11 |
| snapshots | held | held | 68 of 82 | 44 of 50 | by note 6, by words 150, false words 4,128, snapshots 15 |
| loans | held | held | 53 of 82 | 56 of 58 | by words 47, false words 3,904, snapshots 1 |
| resumed | held | held | 62 of 62 | 58 of 58 | by words 33, false words 392, partials of originals 16, tricks 6,117 |
| clocks | held | held | 58 of 58 | 116 of 116 | by words 113, false words 2,848, wrong starts 3 |
| crossing | held | held | 280 of 300 | 41 of 42 | by words 233, false words 12,504, tricks 17,774 |
| steady | held | held | 136 of 136 | 34 of 34 | partials of v0.3.1 357 |
| planted-one-word | caught | broken | 110 of 120 | 57 of 60 | by note 4, by words 67, false words 2,837 |
| planted-one-certificate | caught | broken | 102 of 120 | 52 of 60 | by words 90, false words 2,898 |
| planted-booked-lane | **missed** | held | 59 of 82 | 43 of 50 | by note 44, by words 111, false words 3,488, snapshots 11 |
| planted-one-answer | caught | held | 63 of 82 | 58 of 58 | by words 84, false words 4,000, snapshots 5 |
| planted-own-clock | caught | held | 58 of 58 | 116 of 116 | by words 112, false words 2,856, wrong starts 3 |

Cases: one use of a leaf 3,999, a used leaf is never offered again 73,315, a member with its disk signs one use 14,075, time decides the leaf 14,075, a start closes its slots 10,390, an older leaf has a ground 1,104, a certificate takes three pledges 4,904, no plain word names a reserve 12,940, each release reads its peers 51, nothing slashable 3,358, the record is the truth 26,302, the key is made, and all have its table 2, the cap holds 4, a transfer goes on where it stopped 2, ceremonies yield to duties 310, the play was played 2, a reserve takes all four 208, the key follows its committee 1, the fork ends deposits and signed exits 2, a loan takes two answers 110, a late question gets no answer 459.
