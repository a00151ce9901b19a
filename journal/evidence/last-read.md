# Reading it all again

**2027-01-04 · commit 976e338 · holds, except that [layout-and-words](../decisions/layout-and-words.md) has since changed the packages and the vocabulary**

**Result:** Reading all the code as its next maintainer found three bugs and two untested refusals. The code did not shrink: it grew by some 350 lines.

**Problem.** The code had grown fast and in many hands. The production packages were over twice the 10,000 lines that we had aimed at, and nobody had read them through.

**Method.** Every file but the tests was read as its next maintainer would, with one rule: behaviour stays as it is. To hold us to that, the simulation's full trace had to be the same to the byte before and after
(80 seeds for the engine, 68 for the lab), the audit had to judge five records as before, and [someone else read each change](last-check.md#the-last-changes-read).

## What it found

- **A pool could overwrite its deposit data.** Four places took the folder's path for a file pattern. With a `[` in it they saw no files: an operator served no pool, and a restored pool wrote over `deposits/1` (`7cfb6a2`).
- **A data race** when a spare beacon node overtakes a hanging one. The value was thrown away, so no answer was wrong (`d7cdd09`). CI now runs `make race`.
- **The configuration that `init` writes was not synced** (`ce74bc4`). No test cuts the power there.
- **Two refusals that guard an import against slashing had no test.** Of ten bugs planted in that code, those two went unseen. They are now caught (`0ea2770`).
- Nothing made the packages' imports go one way. A test now holds them to the order of the tables in [architecture.md](../../docs/architecture.md).
- Well over a hundred names were private metaphors, such as `parlour` and `tale`. Those became plain words. Many more were left, until [layout-and-words.md](../decisions/layout-and-words.md).
- Small pieces had been written again and again: a sleep, a signal, a loop over all cores, the formula for f. Almost nothing was dead, and no losing design was left behind a flag.

**Wrong guess.** We expected the code to shrink. It grew by some 350 lines: what the duplicates saved went into comments, and into dense functions taken apart. The size is in the features.
An auditor of slashing safety can start with `engine`, `qbft` and `slashing` under `internal/core`, and `internal/base/tbls`: some 4,600 lines at the time, signer included.

## Left as it was

The names are those of that time.

- `qbft` and the audit keep their own formula for f: one imports nothing of ours that has it, and the other judges independently.
- `audit.verify` batches signatures much as `ethspec.Verify` does. Joining them would probably cost memory for a million validators.
- The lab writes a file and renames it in three places, and "ledger" names three things.
- `cluster.New`, `For` and `Committees` serve only the lab and the tests, but need the package's insides.
- Most tests were only skimmed. What still repeats in them is mostly the set-up of different cases.
