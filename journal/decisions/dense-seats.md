# Less work and memory for each seat

**2027-01-10 · holds**

**Result:** At 500,000 seats the p99 fell from 1,976 ms to 1,150 to 1,263, the peak from 1,291 MiB to 902 to 915, and a restart takes 9.5 to 10.9 s. The targets of 1,000 ms and 512 MiB are **missed**, and that of 10 s in two runs of three. With every duty on, a seat costs 0.66 to 0.79 times what it did, [on an idle machine](../evidence/where-the-time-goes.md#every-duty-on).

## The problem

[flat-seats](flat-seats.md) had left leviathan's p99 unmeasured. So we began there: four slots at `defaf691`, on 32 cores with no IFMA, with a profiler in the large operator.
All duties landed, with a p99 of 1,976 ms and a peak of 1,291 MiB. The cores waited 104 s for their host. A slot took that operator 3.75 s of samples, for 15,640 duties.

| Part of a slot | Before, ms | After, ms | By which change |
|---|---|---|---|
| making partials | 1,032 | 831 | a wide comb |
| pairings | 564 | 37 | a busy collector waits, and tries a suspect first |
| the collector of garbage | 596 | 309 | slabs, and no maps of seats |
| checking partials against each other | 212 | 133 | batches. They now do the pairings' work too |
| the agenda, and settling it | 211 | 140 | it is not built, and kinds that are not open are skipped |
| counting the omitted validators | 84 | under 7 | it goes through those that were looked up |
| all | 3,752 | 2,656 | |
| garbage, MiB | 345 | 192 | reused buffers, and lists that are sized once |

"After" is one run of `29832a42`, on another host of that kind, whose cores waited 2 s. Each row is that change's own function in the two profiles, as the mean of slots 1 to 3.

## The roofline

| For a seat's duty, µs | With IFMA | Without |
|---|---|---|
| its partial: 43 additions in G2, and a look at 44 tables | 13 | 40 |
| half a check of partials against each other, in a batch | 5 | 5 |
| hashes, the record, JSON, and some 600 bytes of frames | 10 | 10 |
| all | 28 | 55 |

Without IFMA, leviathan's partials alone take one core 0.63 s, and took 0.83 s beside its other threads. No table can be made before the block has come.

For memory, a seat needs its share keys (227 bytes here), key 48, id 32, share 32, fee recipient 20, the store's entry and lowest source 120, and two epochs of duties 50. That is 530 bytes, or 253 MiB.
With 45 MiB for the program, and 190 for the garbage that comes before the deadline, 512 MiB leave 5% for all pointers, headers and tables.

## Arithmetic

One run of each on a busy core, old and new in turn, twice. µs for each of 64:

| | Before | After |
|---|---|---|
| a partial, without IFMA | 74, 76 | 40, 40 |
| a partial, with IFMA | 15.7, 15.3 | 12.4, 13.3 |
| four partials checked against each other | 28, 22 | 8.8, 8.7 |
| the same for a set that comes alone | 28, 22 | 29, 22 |

- **A wide comb** has a table for each of the eleven steps, so nothing is doubled, and 64 keys share each step's inversion. The affine formula fails for two points with one x. A branch for that would depend on a key. But the first entry of a sum is an odd multiple and all later ones are even, so it cannot occur within three blocks. The fourth is added by the complete formula. The check under Valgrind covers it.
- With IFMA, the gain is one inversion for 64 encodings.
- **A recipe** is the list of additions for one set of positions, which C follows for up to 64 sets. Partials are public, so there a batch with two equal x simply falls back on complete formulas. A liar can force that, and we then pay what we paid before.
- Not built: windows of 8 bits, for 31 additions and four times the look-ups, about 15% on paper. Affine additions in lanes, 6 µs on paper. The division by the endomorphism, 5% of a whale.

## Pairings beside a liar

[Convicts](convicts.md) should have left one pairing a slot, and the profile showed about 5,000. There were four causes.

1. The trial waited in the queue of pairings, which yields while the signer has a backlog. At a large operator that is the whole rush.
2. A set with a suspect and no convict went to a pairing at once. The liar is large too, so its partials came late.
3. Busy members sign their duties in different orders, so a partial is often more than a grace late. A busy collector now waits for members that have sent anything in the slot, for as long as its pairings would take, and 400 ms at most.
4. **A liar whose partials always come last was never found.** All partials did not fit, the first 2f + 1 passed their pairing, and nobody was blamed, for good. A busy collector now takes the last ones for every other validator.

We found the fourth only because our test of the other three passed without them, twice, and then failed with them: 82 pairings for 249 duties. It now has under 13.
The first three took a whale of 28,000 seats on four crowded cores from 85 to 41 ms of pairings a slot, in one run each.

**The price.** A member that votes and withholds its partials now delays a busy collector by up to 400 ms, and did by 100. A collector with fewer duties gives up sooner.

## The order of signing

With the large operator down, half of the duties landed, with a p99 of 628 ms. The others are those in which the liar has used up the committee's slack. So the signer takes those first, then committees with one member to spare, then the rest.

## Memory

MiB that lived in the large operator, in the same two runs. The scenario's lists cover only its own slots, so the last three rows are by count, for a whole epoch.

| | Before | After | How |
|---|---|---|---|
| the guard's lowest sources | 85 | 11 | by the key's place in the store's table. That place never changes, so no rule of signing had to |
| the beacon client's list | 41 | 3 | it asks the cluster |
| the driver's known shares | 16 | 3 | a sorted list |
| each peer's shared validators | 16 | 0 | a count |
| all that lived | 789 | 646 | |
| two epochs of duties in the roster | 100 | 12 | a validator, and a place in a list of beacon committees |
| recovery's lists of attesters | 36 to 72 | 9 to 18 | `duty.ByIndex` |
| the tracker's last attestation of each peer and seat | over 100 | 15 | the same. Nobody had counted it, since no run was an epoch long |

The room for garbage was seven eighths of the heap. It is now one and a half times the middle one of the last three slots' garbage, and a collection comes only if the next slot's would not fit.

What is left: `cluster.Validator` 137, share keys 108, rows 95, the store 68, the dealer's policies 57, shares 20, and 270 of room.

| Option | Verdict |
|---|---|
| Validators that share their pool, bounds and members | 75 MiB. Tests and the lab copy a validator and change it, which would then change others unseen |
| A `cluster.Validator` that is made only for a duty | With rows of bytes, the one way to 512 MiB. Recovery and the signer compare validators by address, and after a start recovery lists them all. Not built |
| Certificates left in the vault | As before: the operator mends a damaged vault from memory, and each partial needs its sender's share key. A key from a DKG would save some 430 bytes, and a dealer's 32 |
| A small room, and collections during the votes | Each takes 0.3 s of the two cores |

## The start

The seats are now built beside the opening of the store and the links, and handed to the loop, which took 8 s for that and so counted a second start. They are still made from the vault's present state and stored nowhere. The driver compares that state with the vault's when it takes them, and drops them at any change, so no crash or erasure can leave them older.
Two maps of all keys are gone, three scans unpack no row, and the heap may double before the first collection. Those had been 13.7 of the start's 40 s of CPU, since the room was an eighth. The first start's CPU went from 41.8 to 21.0 s, with the lists of duties.

## Measured

On 32 cores with no IFMA that ran nothing else, at about `8b56eb71`. Every possible duty landed. The host's waiting times were not kept.

| | Seed 9820 | 9821 | 9822 | Target |
|---|---|---|---|---|
| leviathan, cut to 5 slots: p99, ms | 1,263 | 1,150 | 1,184 | 1,000: **missed** |
| its peak, MiB | 914 | 915 | 902 | 512: **missed** |
| from its kill until it has started, s; 3.6 to 4.2 of that is the kill | 10.9 | 9.5 | 10.2 | 10: **missed** twice |
| CPU for a seat's duty, as a ratio to `3fefb753`: the whale | 0.45 | 0.39 | 0.44 | a third: **missed** |
| the same in fixed committees | 0.60 | 0.57 | 0.66 | a half: **missed** |

One earlier run there, of 7 slots with seed 9804, had a p99 of 1,477 ms, a peak of 977 MiB and a restart of 9.9 s.

Before those, `bench/seat.sh` ran on four cores with IFMA of a machine whose load was about 90. `3fefb753` and this change ran in turn. Every possible duty landed.

| µs for a seat's duty | Seeds | `3fefb753` | Now | Ratio |
|---|---|---|---|---|
| ten fixed committees | 9811 to 9813 | 178, 170, 68 | 114, 60, 47 | 0.64, 0.35, 0.69 |
| Gloas with every duty, a DKG's keys, 120 uneven committees | 9814 to 9816 | 481, 420, 633 | 567, 394, 468 | **1.18**, 0.94, 0.74 |

The old program's own figure moves by more than two times, so these say little. Our compilers ran beside the first pairs. In the second row the p99 was 326, 147 and 198 ms, against 636, 444 and 312.

**With every duty on, the attestation is the smaller part.** A profile there has 18% in pairings, 10% in single signatures and their hashing to the curve, and 10% in checking partials, mostly of sets that come alone.
One attester in 31 aggregates, and that takes an instance of QBFT, a message of its own and a check of the sum. Every member collects each selection, from a frame for each committee. None of that was changed. An epoch's selections in one batch, and the registrations, were **not begun**.

A run of that scenario with 3,000 validators, all 13 operators on two shared cores, **broke its promise**: every attestation landed, but only 105 of 197 aggregates. It needed 3.3 s of CPU in each slot. We did not run the old program there.

## Wrong guesses

- That the engine's work for each committee was the whale's bottleneck. Without IFMA it was the signer, which is one goroutine.
- That iterators cost nothing. An empty agenda took some twenty allocations, and an idle operator's budget was then within one drawn port test of failing.
- That a frame's encoder could be pooled as it is. A test's malformed frame left an error in it, and later frames lost their lists. The round-trip test caught that.
