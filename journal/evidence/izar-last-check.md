# The last check under Izar

A model that wrote none of the product listed the promises, drew the faults and wrote the checker. It then made the one fix below.
[One command](cases/promises/izar/README.md) repeats the check. The brief does not name Izar, so its promises count here as under any fork.

@RESULT@

## What is recorded

Operators are processes of `devnet operator`, which is `operator.Run` with the lab's seams, on the simulated chain. Each writes every leanXMSS partial before it leaves, and the bytes of frames 32 to 44 both ways. Members on v0.3.1 write only their partials.
The checker reads those frames with a decoder of its own, and verifies 40 of each play's signatures with its own Keccak. It shares no code with the lab's audit, and takes none of its verdicts.

A leaf is reused if two of its uses each have two partials beside one liar. That is rare even with a bug. So a stricter rule takes the step before: a member that was one of two honest signers at a lane's leaf must never again sign there, send a coin share for it, or call it unused.

## The promises

Ids are those of [the whole list](promises.md). The sources are docs/post-quantum.md and docs/safety.md.

| Id | Promise | Checked by | Verdict |
|---|---|---|---|
| P91 | No leaf signs twice | one use of a leaf; a used leaf is never offered again; a member with its disk signs one use | held |
| B7, B10 | Nothing slashable, also across the fork with a disk from Heze | nothing slashable | held |
| B5, P92 | Any three members sign, and the signature is leanXMSS | the record is the truth | held |
| B11, P27, P43, P101 | Duties go on across the fork. With at most f faulty members they land | `steady`, which must land every duty beside a member on v0.3.1 | held. It has only 170 duties under Izar, too few to show 99% |
| P93 | Time decides the leaf. Nothing is signed in a start slot, nor in a lane in the next | time decides the leaf; a start closes its slots | held |
| P93, N14 | An older leaf signs only on three words, two certificates or a note | an older leaf has a ground | held |
| N14 | A reserve signs only with all four. Two that were down together regain it | a reserve takes all four; a certificate takes three pledges; `reserves` must sign by certificates | held. How soon was not judged |
| N14, P8 | A stall that ends by the next slot keeps the leaves, and a resumed snapshot that notices is as safe as a restart | `snapshots` must sign by a note; `resumed` | held |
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
| The note | `snapshots`: at each stall the guard and the store go back by up to 12 s, beside cuts, reshuffles, baits, frozen nodes and old disks |
| Lending, frames 32 to 35 | `loans`: nodes freeze or hang, clocks fall back in steps, and lenders are rolled back or restored, while the liar guarantees every slot. `resumed`: a process is stopped while a twin signs on, and wakes with both clocks where they stood and a silent node. Its liar also lists false proposals |
| Ballots (28), the peers' clocks (0x85), announced frames | `crossing`, `resumed`: the liar forges votes and clocks, and replays every newer frame with bits flipped. No honest member had all its clocks wrong, so the peers' clocks never had to save a leaf |
| 32 batches | `ceremony`, `ceremony-beside-old`: the liar tells members different depths, flips bits of batches, and holds frames back. Three members are killed, and one gets an older copy of its ceremony |
| The cap, the probe and the pacer | the same: one member has a cap of 100 Mbit/s, and then all share 400 Mbit/s with a queue of one second |
| Resumed tables | the same: a member loses its table twice, and is killed in each transfer. Its second part is spoilt on the disk, and the liar spoils what it sends |

A snapshot in `snapshots` and `loans` is made inside the process, and noticed at once. No whole machine was rolled back.

## The controls

Each is a play with a bug planted in the honest members.

| Planted | What the checker said, with seed 4 | The lab's audit |
|---|---|---|
| one word regains a leaf | 5 leaves reused | broken |
| one certificate regains a reserve | 2 leaves reused | broken |
| a note keeps a lane whose booked duty is open | a used leaf named as unused, 18 times | held |
| a lender takes one answer | 2 loans on the liar's word alone | held |

## What it found

- [M2720](../bugs/M2720.md), fixed: one slow or lying peer held all of an operator's ceremonies to 32 KB/s. It was found by reading and shown in virtual time, not on processes.
- The lab's liar said nothing of leaves, so beside it nobody ever regained one. It now has `false_words`, and a test in virtual time fails with it if one certificate is enough.
- **The lab's audit can raise a false alarm in a run with `--operators-from`.** It then knows no reserves, and calls preferences at one a wrong leaf. All eight such findings of seed 6 rested on two certificates. The audit was not loosened.
- Where a member restarts beside a faulty one, blocks are lost, as [M1160](../bugs/M1160.md) says. Most plays have two faulty members by design, so their counts of duties judge nothing.

## Every run

Six cores, shared with no other run, and a disk that others used too.

| Seed | Commit | Plays | Outcome |
|---|---|---|---|
| 1 | `9c2a9575` with the new lie | 6 | 4 held. Both ceremonies **failed** on the cap, which the rig had never set: the lab's operators take no reload |
| 2 | `a4111fd59` | 15 | 10 held, and 4 controls were caught. `crossing` **failed**, by the checker's fault: it took a coin share for a baited attestation for an offer of its leaf, and no partial followed. The rule now counts shares only in lanes. In both `flips` v0.3.1 refused this release's store and stayed down, so the audit failed on liveness; it now gets an empty one. The audit also failed `crossing`: the operators had started in the slot before the run, too late to select its first five aggregators |
| 3 | `a4111fd59` | `moves` | held |
| 4 | `cff429239` | 17 | 11 held, and 5 controls were caught. `ceremony` **failed** as not played: after the liar's false table a part was left over, so no transfer was under way to spoil. The rig now removes that part |
| 5 | `cff429239` | `resumed`, `crossing` | held, but the liar took the twin for an accomplice and told it nothing. `resumed` now has another liar |
| 6 | `cff429239` | `resumed`, both `flips` | held. The audit gave its false alarm in both `flips` |
