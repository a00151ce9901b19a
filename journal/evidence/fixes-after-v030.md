# What the fixes after v0.3.0 cost

**2027-01-10 · commit 2d5de629 · holds**

**Result:** The programs, without tests, models and the lab, gained 20,084 lines and lost 4,170. At 21e682ad a duty in `storm.yaml` took 5% more CPU at the median of three pairs of runs, which is within their noise. No version of the links, the steps or the fold rose. Each bug's file has its own cost.

## Formats

| What | Change |
|---|---|
| The lane | A migration ends in a void record, [the epilogue](../decisions/epilogue.md) |
| The lane, later | A discard of dropped keys with no guardian writes a void record: [P1422](../bugs/P1422.md). So does a dealing after most operators have moved: [P542](../bugs/P542.md) |
| Links and steps | A keeper's token, a field for a sighting, and the steps `list-dropped` and `offer-old-log` |
| Links and steps, later | Frames for leaves and for peers' tokens, which v0.3.0 drops, and fields for the witnesses' leases |
| An operator's folder | `peers.tokens` is new, and a witness saves each opening that it hears of |
| The vault | An import has optional fields for a firm and a seconded pass: [S1621](../bugs/S1621.md), [C1881](../bugs/C1881.md) |
| A backup | It has the old log, so v0.3.0 cannot restore one of a migrated pool |
| A pool's folder | `ordered-here.json`, `orders.cbor` and `receipts.json` are new. Drafts, sheets and handovers have new optional fields, and a customers' history may begin with a term of notes: [L1511](../bugs/L1511.md) |

## Availability

- An idle committee of an unmigrated pool [waits for the migration](../decisions/before-the-migration.md). So does a new key whose members have no active one: [M1040](../bugs/M1040.md).
- In such a pool, a member with no execution node stops unless it reaches f + 1 upgraded witnesses that have one: [S544](../bugs/S544.md).
- An unmigrated pool stops, and takes no vouch, while the chain has no block in this epoch or the last: [S1581](../bugs/S1581.md).
- A generation whose second dealing the opening leaves out stops until a restart, also with its first share: [S1580](../bugs/S1580.md).
- A member that starts without a pool's definition plans for no key from before that pool's migration, even in a migrated pool: [S1513](../bugs/S1513.md).
- An import that the migration leaves out stops until it is repeated: [S1700](../bugs/S1700.md).
- A generated key that the migration leaves out needs vouches after more than f members were away for over two epochs: [S1880](../bugs/S1880.md).
- A key whose resharing the migration has left out may need other members: [C1885](../bugs/C1885.md).
- A member whose node fails between the opening's block and its finality needs the witnesses' lease: [S1701](../bugs/S1701.md).
- A named guardian, or a former one that has signed a takeover, can alone stop an unmigrated pool for good: [S1300](../bugs/S1300.md).
- With two operators away, an upgraded witness passes no member on v0.2.0: [S1302](../bugs/S1302.md).
- A member that has not passed its start check signs no sync message or registration either: [W511](../bugs/W511.md).
- Members that miss an import's check may need a node with old states, or a second import: [S961](../bugs/S961.md).
- A member that takes its committee's vote for a stranger's waits for 2f + 1 verdicts: [S1620](../bugs/S1620.md).
- `pool import` refuses a new key with more than f members on v0.3.0. A member that has missed a check which v0.3.0 passed needs 2f + 1 verdicts: [S1621](../bugs/S1621.md).
- Without finality, a member that takes the verdicts of v0.3.0 or of a liar may wait for a justification: [S1720](../bugs/S1720.md).
- Nodes that differ load more states, and leave a gap in the books if those settle nothing: [W1120](../bugs/W1120.md), [P1460](../bugs/P1460.md), [W1780](../bugs/W1780.md), [P1820](../bugs/P1820.md), [P1822](../bugs/P1822.md).
- Each payout needs a flag for an account that a validator has had under two customers, also after a change of name: [L1802](../bugs/L1802.md).
- Plans that follow a reshuffle take an fsync in each slot of that epoch: [M15](../bugs/M15.md).
- After a split, a dead leader whose clock was behind costs a short round: [M1162](../bugs/M1162.md).
- Beside f + 1 members on v0.2.0, blobs that come in their last 750 ms get no vote: [M151](../bugs/M151.md).
- To abandon a ceremony in its last step takes the guardian and a refresh: [P940](../bugs/P940.md).
- A delegated `pool create` waits five minutes before it exchanges a silent member: [P911](../bugs/P911.md).
- After an exchange that did not take effect, only the folder that began it may be able to finish the key: [L1641](../bugs/L1641.md). v0.3.0 finishes no exchanged key.
- Validators that v0.3.0's draft of a top-up has left out need a `pool top-up` of their own: [W1642](../bugs/W1642.md).
- A premature exit is called `unknown` beside a fallback that takes it or hangs: [W1860](../bugs/W1860.md).
- `pool serve` makes three more requests for each job, and three to each beacon node in each epoch: [W1862](../bugs/W1862.md).
- Beside a fallback, a first beacon node that hangs costs a command up to three seconds more: [W1865](../bugs/W1865.md).
- A far leader that proposes no block is waited for up to a quorum's round trip longer: [M200](../bugs/M200.md).
- A leader whose parent at most f nodes have is passed over even if it is right, and the next block then skips that parent: [M1900](../bugs/M1900.md).
- An upgrade's restart opens the vault and asks the nodes first: [M1541](../bugs/M1541.md).
- It asks the nodes again for the old worker, and is refused for a lost definition: [M1842](../bugs/M1842.md), [M1846](../bugs/M1846.md).
- A rewrite of the vault that grows seals it twice: [L964](../bugs/L964.md).
- A node that hangs is waited for up to three slots if its only fallback is stuck: [M1844](../bugs/M1844.md).
- v0.3.0 cannot restore a backup with a stopped pool: [M1845](../bugs/M1845.md).
- A vault that is removed under a running operator comes back: [L1850](../bugs/L1850.md).
- A vouch in the epoch of a start brings attestations back only with the next: [S1345](../bugs/S1345.md).
- A pool's log is full up to one record sooner: [P1540](../bugs/P1540.md).
- A start after a hung worker counts as a reboot.
- An operator that moves beside a faulty member loses 90 s of attestations: [S578](../bugs/S578.md).
- A member whose certificate of a second import is later than the others' may refuse the key: [S1346](../bugs/S1346.md).
- One unreadable log holds up its operators' imports for other pools.
- An operator asks for its node's sync status again before it signs.
- Each reading of a lane makes one more call, and each save of the vault reads it back.

Four operators with 64 validators upgraded from v0.3.0 one by one, three times, and missed 0 of 832 attestations. That was at 638036fa.

## Storm

`devnet run scenarios/storm.yaml --keys dealer --no-partials`, with seeds 9531 to 9533, in turn on an idle machine with 32 AMD EPYC cores. Each commit ran its own devnet. All six runs kept the promises.

| | v0.3.0 | 21e682ad |
|---|---|---|
| Stressed p50, ms | 465, 385, 414 | 375, 394, 387 |
| Stressed p99, ms | 1,564, 580, 672 | 690, 645, 668 |
| CPU a duty, ms | 25.5, 19.4, 21.5 | 22.5, 21.9, 22.6 |
| Possible duties missed, of 38,543, 39,101 and 38,813 | 109, 0, 65 | 98, 0, 40 |
| Blocks landed, of 32 | 32, 31, 31 | 32, 31, 31 |
| Slashed, all beyond the promise | 13, 9, 22 | 17, 17, 31 |
| The cores' wait for their host, s | 1,735, 36, 69 | 64, 41, 45 |

The host disturbed the first run of v0.3.0. In the two other pairs, a duty took 13% and 5% more CPU. More validators were slashed in each pair, which a larger sample does not bear out. In virtual time, with 256 validators and 4 liars among 12 operators, 24 seeds ran four times each. v0.3.0 had 165, 179, 172 and 200 slashed, and ee496c2b had 197, 193, 197 and 184. All had over f liars. The difference, 8%, is 1.4 standard deviations of such counts.

Three more pairs ran in the same way at fc6e0319, with seeds 9851 to 9853. The host disturbed all but the first run, so they bound the cost only loosely.

| | v0.3.0 | fc6e0319 |
|---|---|---|
| Stressed p50, ms | 370, 539, 637 | 411, 546, 1,045 |
| Stressed p99, ms | 616, missed, 1,668 | 1,471, 1,061, 2,398 |
| CPU a duty, ms | 20.8, 30.2, 26.3 | 23.9, 24.8, 33.8 |
| Possible duties missed, of 38,844, 39,132 and 38,430 | 0, 1,507, 0 | 0, 0, 47 |
| Blocks landed, of 32 | 32, 31, 30 | 32, 32, 30 |
| Slashed, all beyond the promise | 10, 18, 25 | 20, 11, 21 |
| The cores' wait for their host, s | 82, 1,863, 816 | 376, 846, 1,469 |

In each pair, the run that waited longer for its host took more CPU. The second run of v0.3.0 broke the promise of 99%, and the five others kept the promises. No run had a slashable validator within the promise, and none was repeated.

## Four other scenarios

`devnet run scenarios/NAME.yaml --keys dealer`, once at each commit with a new seed, on an idle machine with 32 AMD EPYC cores. `spell` and `edge` ran side by side, on 16 cores each. Nothing was slashable, and every eligible duty landed.

| Scenario | Seed | Possible duties | Landed at v0.3.0 | At 3fefb753 | Share | All blocks, possible or not |
|---|---|---|---|---|---|---|
| `churn` | 9741 | 14,195 | 14,028 | 14,028 | 98.82% | 120 and 119 of 128 |
| `spell` | 9742 | 13,489 | 8,907 | 8,907 | 66.03% | 110 of 112 at both |
| `edge` | 9742 | 9,873 | 9,154 | 9,154 | 92.71% | 80 of 80 at both |
| `far` | 9743 | 1,984 | 1,984 | 1,984 | 100% | 64 of 64 at both |

So the fixes cost no possible duty there, and won none back. The first three reboot many whole machines at once, and miss the promise of 99% as they did: [M14](../bugs/M14.md). The share of possible duties of each kind was not kept.

## Other checks

| What | Result |
|---|---|
| `TestNoCrashExportsAHistoryThatTheMembersDoNotKeep` and `TestNoCrashKeepsAFreedSeat`, which each failed once before v0.3.0 | 40 runs with 2,137 crashes passed at 07d0f082, on overloaded cores, until the loop's limit of 30 minutes. The cause is still unknown |
| The 11 runs of `make large-old-disks` that [had been cut off](old-disks-and-ceremony.md): `endurance` in each form, `churn` with both, and `replace-300-seats` and `replace-three-liars` in their three other forms | Each passed its one run, at 3fefb753 |
| 247 variants of seven kinds of file, as people save or type them: settings, deposits, the cluster file, exits, a history, config.yaml and pool.yaml | None was misread |

## The first cases

Each of the 179 scripts ran once at adc07336, with and without its control, on an overloaded machine: [the output](cases/first-cases.txt). 344 of the 358 runs passed. Five commits of fixes came later.

| The others | Why |
|---|---|
| 6 show their bug | C541, M10, M14, M15, M25 and M68 are open |
| 4, of two scripts | A fix has broken their set-up. Their [adapted copies](cases/README.md) passed |
| 3 controls | Their set-up was too slow for the fork. Each passed its one repeat |
| 1, `aggregates-lost-in-short-slots` | It landed 28 of 33 aggregates. It passed one repeat at a higher priority, beside which 3fefb753 failed with 32 of 33. So its margin is thin on busy cores |

At c2a88c39, 345 had passed: the same ten had not, nor three whose set-up had failed.
