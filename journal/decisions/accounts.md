# A pool's accounts

**2027-01-08 · commit dd252745 · holds**

**Result:** Each final epoch is one checksummed file that never changes, with sums of every 256 and 4,096 beside them. A year of 40,000 validators takes 1.0 GB, and its report takes 2.0 to 3.3 s on four cores.

[docs/accounts.md](../../docs/accounts.md) says how to use them.

## The problem

A pool could not say what a customer or an operator had earned. `pool serve` kept 30 days of the whole pool's attestations, and no fees.
A year of 40,000 validators is 3.3 billion validator-epochs. Nodes prune, so what is lost cannot be read again.

## Where to keep it

Only the last was built. The others' sizes are worked out.

| Option | A year | Verdict |
|---|---|---|
| a row for each validator and epoch in SQLite | over 100 GB, at 30 bytes a row | too large, and minutes for a report |
| a row for each validator and day | 15 million rows | no span in epochs, and no handover or sale inside a day |
| a blob for each epoch in the pool's store | as below | that store is a cache that may be deleted, `pool serve` may not write it, and one bad page can cost many epochs |
| **a file for each epoch, and files of sums** | 1,012 MB in 82,500 files | no lock between `pool serve` and `pool report`; safe to copy at any time; damage costs one file |

The sums are also parity: one lost epoch of 256 is their sums less the other 255. Up to 255 of the newest epochs have no sums yet, and can come only from a node.

A file names a validator by its position in the log, and its members by their generation. The log keeps both for ever, so operators that have left need nothing more.
A generation begins in the epoch of its certificate. With none at hand, we go by the members' word, and with no word by the earliest epoch that the log allows.

Equal lines stand once in a file. With position, generation and row as three numbers, 2,048 epochs took 32 MB. With one number for all three they took 25 MB.
Together with passing over zeros, that took the sums of 1,790 epochs from 0.74-1.18 s to 0.59-0.90 s.

## Customers

A customer can be corrected years later, so no file names one. Where a validator changes hands inside a file of sums, its line is split by reading those 256 epochs.
With a sale a day, each report would read the whole year. So each split is saved under the digest of its terms, and `pool serve` makes them daily.
The first report after backdated changes still pays for them. That was not measured.

## Exact sums

- Each block's value is rounded down to gwei when it is booked, and the rest has a column. Summing wei and rounding each row would give each grouping another total.
- A committee's amounts are divided equally, and the odd gwei take turns by validator. Dividing by each member's work would rest on the operators' word.
- JSON has amounts as strings, as the Beacon API does, since many readers round past 2^53. The test of the CSV opens it in LibreOffice, beside an unmarked file that must be converted. Excel was not tried.

## Figures

`go run ./bench/accounts -seed 11`, on four cores of a shared AMD EPYC machine, with the files in the page cache.
The pool has 600 operators, 2,000 customers and 2,000 sales. Each validator moves up to twice, and 3% of attestations are flawed.
The span has 81,918 epochs, with the worst ends: 255 single files each. Each report's consensus income is checked against what was paid. Three runs of each:

| By | Sums | CSV | JSON | Payouts |
|---|---|---|---|---|
| operator | 2.04-2.47 s | 0.00 s | 0.01 s | 0.32 s |
| validator | 1.99-2.66 s | 0.39 s | 0.59 s | 0.28 s |
| customer | 2.02-2.45 s | 0.01 s | 0.02 s | 0.34 s |

The last three columns are the worst runs. We aimed for 1 s, and missed that. The command itself adds 0.3 to 1.1 s to open a pool of that size, as made by `bench/scale`.
The daily check of every file takes 2.3 s. With 2,017 different effective balances, 1,024 epochs take 98 MB, which would be 7.9 GB a year.

## Wrong guesses

- That an epoch can be read once it is final. Some nodes drop it just then, so `pool/income` drafts it earlier.
- That the first cause seen in an epoch explains its misses. For a few seconds, two killed operators looked like a broken link. The longest cause counts now.
- That a validator has one customer for life.
- That a validator which a node leaves out has earned nothing. The benchmark's node lists its made-up validators only at the head, and their epochs were booked as zero. The last ones may now be absent only if they have exited or been slashed.

## Who held a validator

Who held a validator comes from its handovers' certificates. The folder that ran a move keeps the last three, the members show their newest, and `accounts/handovers` keeps all that `pool serve` or a report has seen. If none of them shows a handover, the epochs that depend on it are a gap.

The members, and `tenures.cbor` in the folder that ran the command, show whether an import was refused and when a stop took effect. Without both, the import's epochs are a gap. The key then counts as stopped on time, and the report names it (`unseen_stops` in JSON).

A key that the nodes do not list counts as not deposited. If it turns up later as active, its epochs are gaps until they are booked again.
[Izar](../../docs/post-quantum.md) renames validators. If the folder, the members and the last state before the fork all fail to identify one, the report fails and names it.

A damaged epoch is rebuilt from the sums that are kept of every 256, or else from the nodes.
With 40,000 validators and a year of epochs, the first report after backdating all customers took 3 s for one date, 10 s for twelve and 27 s for 365 (`go run ./bench/accounts -seed 4301`, one run on a busy machine).
