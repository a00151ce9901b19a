# Seats in a table of rows

**Result:** an operator of 500,000 seats runs its engine 16 s after its start, on two cores, and has then taken 990 MiB. The targets of 10 s and 512 MiB are **missed**. So is half of the CPU in fixed committees. The p99 was not measured. [dense-seats](dense-seats.md) goes on from here.

**Problem.** `leviathan.yaml`'s operator took 60 s to start and 2,065 MiB. A profile of a fifth of it (93,888 seats, a dealer's keys) had 2,840 live bytes a seat: 1,180 in certificates, 340 in their map, 490 in the cluster and the signer's map, and 310 in the slashing store and guard.
Its start took 13.2 s of CPU, of which 4.0 went on the vault's records.

## Where the table lives

| Option | Verdict |
|---|---|
| A second file with an encrypted array. A prototype took 204 bytes a seat, and loaded 500,000 in 0.1 s | It copies shares and limits, so each save would have to keep two files in step through any crash |
| Fixed-size seats in a third version of the vault | A migration, after which v0.3.1 cannot read the file. [The other reason for that version](vault-by-age.md) had gone |
| **Rows that are built from the vault at each start, and stored nowhere** | Chosen. It cannot be older than the vault, or outlive an erasure. The price is the decoding: 9 µs a seat |

**The prototype's 204 bytes were not to be had.** It kept four bytes of each member's share key. But each partial carries a hash of the signing root and its sender's whole share key, as v0.3.1 sends it, so every duty needs all of them: 270 bytes a seat.
It also left out the policy, of which each of the dealer's validators has its own: 128 bytes.

**The certificates stay in memory.** A running operator mends a damaged vault from memory, so the vault cannot have the only copy. A private file of receipts would save a key from a DKG about 480 bytes, and a dealer's key nothing. It would put a disk's errors behind every look-up. Not built.

**The rows have pointers.** A share lies by itself on the heap, so that an erased one is garbage at once, and lists are shared with the cluster. A collection takes 0.45 µs a seat.

A row has the fields in which validators differ. All others lie in a pattern that like validators share, so a field that somebody adds later cannot be lost. A validator with two generations is kept as it is.
A scan unpacks each row into one buffer, so the rules still have one form of a validator to read. We had planned a second, smaller type for scans, which would have meant 48 loops with two forms each.

## What each change gains

The fifth of leviathan, one run each with a profiler in the operator, on four shared cores of a Xeon. The last three rows are from `BenchmarkLargeVault`. The second and third also have others' changes to the rounds.

| Change | Start, s of CPU | Live, MiB | Peak, MiB |
|---|---|---|---|
| before | 13.2 | 254 | 424 |
| a one-pass reader; rows; the vault read change by change | 9.5 | 168 | 298 |
| a collection at 50% and not 10% of growth; less garbage; the cluster shares the policies; no map in the signer or the store | 4.6 | 145 | 275 |
| the one-pass reader by itself | 29 µs a seat become 9 | | |
| a new key's row without the fields of a resharing | | 1,452 bytes a seat become 1,291 | |
| a save that copies only its buckets, with 20,000 seats | 14 ms become 4 | | |

**A wrong guess.** The second row gained far less time than the reader's benchmark had promised. With a collection at each 10% of growth, the decoder's garbage made them half of the start. That setting dated from when the whole file was in memory.

**A trap.** The collector's room was half of the live heap, so halving the heap took the room from under a slot's garbage, which is still some 22 KB a duty. That had [cost a whole epoch](half-a-million-seats.md) before. We saw it by reading, and the room is now seven eighths.

**The slashing store** was rewritten by whichever commit found it twice as long as it needs to be: about twice in an epoch, and 70 MB with 500,000 seats. An operator of 20,000 seats or more now does that after the deadline. No run here was long enough to show the gain.

## Measured

All on a shared Xeon, with a dealer's keys. The program has all other changes of the day too.

**The start of leviathan's operator**, 500,151 seats in a vault of 511 MB. `splitkey run` had two cores and an empty slashing store. Its chain ran on two others, past the scenario's end, and no peer was up. Three runs:

| | | | |
|---|---|---|---|
| the vault is open, and it listens, s | 7.4 | 7.1 | 7.4 |
| the engine runs, s | 15.9 | 15.2 | 15.9 |
| it is quiet, s | 20.0 | 20.5 | 20.5 |
| CPU until then, s | 32.3 | 31.5 | 32.6 |
| peak, MiB | 981 | 991 | 980 |

The 60 s of before are from another machine. Building the engine is still one step of the loop, of 8 s, and counts as a second start. It shares the two cores with the first scans of the key manager.
We also ran all 40 operators on four cores, for one slot and with no liar. They starved: 1,849 of 16,625 attestations landed, and the large one peaked at 1,295 MiB. That says nothing of the wait. We stopped that run's audit after 15 minutes of CPU.

**Ten fixed committees** of 6,400 validators, five slots of 6 s, in turn on seeds 21 to 23. All duties landed. The machine's speed moved more than the two programs differ.

| | 3fefb753 | Now |
|---|---|---|
| operator 1's CPU in a slot after the first, ms | 302, 233, 283 | 207, **273**, 188 |
| a fixed job, µs | 682, 605, 825 | 610, 747, 770 |
| its first slot, ms | 1,294, 800, 1,047 | 902, 856, 696 |
| its start, s of CPU | 5.4, 4.1, 4.0 | 1.9, 1.9, 1.7 |
| the highest peak, MiB | 261, 226, 229 | 205, 182, 187 |

**Not run:** a network with keys from a DKG, or under Gloas with every duty on. `BenchmarkLargeVault` has such keys in uneven committees: 1,291 bytes a seat in the table alone.

## What stands in the way

| Bytes a seat, with a dealer's keys | What it would take |
|---|---|
| share keys 270, policy 128, members' lists 50 | The engine would have to load a slot's share keys ahead of the slot |
| `cluster.Validator` 280 | Its pool, bounds and members could be shared. It is copied and changed in many tests, where sharing would change other validators unseen |
| row 190, share 40 | |
| slashing store 145, the guard's lowest sources 100 | The guard's map is by key and generation. An array by place must follow a key whose index changes, and that is a rule of signing |
| the beacon client's list 95; an epoch's duties about 130 | |

- **The start's second half** is the cluster (4 µs a seat), the collections beside it, and many scans of 0.3 µs a seat. The cluster could be built off the loop, and beside the vault's decoding.
- **A slot's garbage**, up to 350 MiB at full size, is spread thinly: frames, the agenda, and the combining of partials.
- **A duty's time is no longer the seats'.** In fixed committees, signing takes 19%, the check of partials against each other 23%, pairings 10% and the collector 16%.
- **The first slot after a start** costs four others in fixed committees. Half of that is reports, which look each validator up once for each peer, with three misses of the cache.
- After a refresh, each key's limit takes some 400 bytes in two maps, by count, and each save copies those.
- A rewrite of the vault takes 31 µs a seat, and a start after a killed save waits for one. Each save still reads the whole file back.
- A vault that v0.3.1 has written whole is one change, and is all in memory during a start. Only a rewrite with room to spare splits it, or a backup and a restore. Not measured.
