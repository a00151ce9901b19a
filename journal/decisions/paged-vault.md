# A vault that is written in part

**2027-01-08 · holds**

**Result:** A save appends its change: at most 20 KB for one new share among 3,000, where it rewrote the whole file. Replacing 3,000 seats had the operators write 150 MB, for a target of 50: **missed**.

## The problem

Each save rewrote [the one file](vault.md). At `943b0e31`, replacing 3,000 seats had 60 operators write 7.1 GB.

## The options

| Option | Verdict |
|---|---|
| A file for each part | A backup would no longer be one file, nor a change atomic |
| A log that is rewritten at each erasure | One rewrite by each of 60 operators is 250 MB |
| Each share wiped where it lies | A torn sector could take its neighbours, which nothing replaces |
| A log with no mark | A cut copy would read as an earlier state, without its signing limits |
| Two roots, written in turn | Damage to the later one brings the earlier state back, unless a third fsync writes both |
| **Chosen:** a log, one mark, and shares in pages of their own, which are wiped once the others have moved | Two fsyncs as before. No write touches a page that the last saved state needs |

[docs/formats.md](../../docs/formats.md) has the layout. As before, an erased share may linger encrypted on a device that does not write in place.

## Checks

- Power is cut before each operation of six saves, 60 times each, with sectors lost, reordered or garbled. Then again around a failure of each operation.
- Each sector is cut off, zeroed and flipped. The vault must open in its last state, or be called damaged.
- A save now sees only what differs, so code that changed an old state in place would lose data. A build that compared checksums at each update found none in the tests of the key manager, the commands and the released folders.

## Figures

`bench/scale -validators 0 -real 12 -made 9000 -rows create,replace`, once, on four cores. So each operator has 3,000 seats, and an epoch has 8 s. The 7.1 GB are from five times as many operators.

| | Time | The operators' CPU | They wrote |
|---|---|---|---|
| creating 9,000 keys | 143 s | 378 s | 174 MB |
| replacing 3,000 seats | 144 s | 467 s | 150 MB |

The vaults grew by some 50 MB in the replacement, and neither of the two that we watched was rewritten. Saves are still small and many: one operator stored its certificates in 171, and each costs two pages at least.
In an earlier run of that shape, `pool refresh --all` had done 3,072 keys after 108 s, when we ended it. It has not been run at 40,000.

An update still copies the maps in memory, and compares them. In a profile of that earlier run, all of `Update` took 6% of the CPU.
