# Signing from a table

**2027-01-04 · commit 2fd3a51 · replaced by [a-cheaper-table](a-cheaper-table.md)**

**Result:** A table of multiples of the message's point halved the cost of a partial signature, from 160 to 81 µs, in constant time.

**Problem.** In the scenario clusters, where validators share their votes, half of an operator's profile was blst, most of it the partial signatures. A slot's
attestations all multiply one point, each by another share, and blst starts afresh each time.

**Options.** blst's own tables (`mult_wbits`, Pippenger) index by the scalar, so they are not for secrets. Its Go binding has no doubling, which is most of making a table.
So `comb.c` (now in `internal/base/tbls`) was 60 lines of C over blst's point operations: a signed multi-comb that reads a whole block for each entry that it picks. A comb's *teeth* are the bits of the key that one look-up covers.
Best of 25 timings on a busy machine, in µs, where a plain signature took 160:

| Teeth × blocks | A signature | The table |
|---|---|---|
| 5 × 1 | 107 | 186 |
| 5 × 2 | 93 | 240 |
| 6 × 1 | 92 | 222 |
| **5 × 4** | **81** | **330** |
| 6 × 4 | 75 | 503 |

**Choice: 5 × 4**, 12 KiB. The table pays from the fifth signature, and a calm operator makes nine a slot. Requests trickle in, so the signer cannot count them first: it
makes the table at once if the last message of that kind was signed five times, and else after the fifth.

**Constant time.** With the digits marked as undefined, Valgrind's memcheck found no branch and no address that depends on them, in the comb or in blst below it
(gcc 12, `-O2` and `-O3`, x86-64). A control with one such branch and one such index was caught twice. That was a check by hand: no test repeats it.

**Wrong guess.** We counted on 2.7 times from the number of field multiplications, and got 2. Not built: affine additions with one inversion across many shares, which on paper
halves it again but only for large batches; and one inversion for a batch's encodings, some 5 µs each.
