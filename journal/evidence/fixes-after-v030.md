# What the fixes after v0.3.0 cost

**2027-01-09 · commit 7fb9112f · holds**

**Result:** The programs gained 18,914 lines and lost 4,061. At 21e682ad a duty in `storm.yaml` took 5% more CPU at the median of three pairs of runs, which is within their noise. No version of the links, the steps or the fold rose. Each bug's file has its own cost.

## Formats

| What | Change |
|---|---|
| The lane | A migration ends in a void record, [the epilogue](../decisions/epilogue.md) |
| The lane, later | A discard of dropped keys with no guardian writes a void record: [P1422](../bugs/P1422.md). So does a dealing after most operators have moved: [P542](../bugs/P542.md) |
| Links and steps | A keeper's token, a field for a sighting, and the steps `list-dropped` and `offer-old-log` |
| Links and steps, later | Frames for leaves and for peers' tokens, which v0.3.0 drops, and fields for the witnesses' leases |
| An operator's folder | `peers.tokens` is new, and a witness saves each opening that it hears of |
| A backup | It has the old log, so v0.3.0 cannot restore one of a migrated pool |
| A pool's folder | `ordered-here.json`, `orders.cbor` and `receipts.json` are new. Customers, drafts, sheets and handovers have new optional fields |

## Availability

- An idle committee of an unmigrated pool [waits for the migration](../decisions/before-the-migration.md). So does a new key whose members have no active one: [M1040](../bugs/M1040.md).
- In such a pool, a member with no execution node stops unless it reaches f + 1 upgraded witnesses that have one: [S544](../bugs/S544.md).
- An unmigrated pool stops, and takes no vouch, while the chain has no block in this epoch or the last: [S1581](../bugs/S1581.md).
- A generation whose second dealing the opening leaves out stops until a restart, also with its first share: [S1580](../bugs/S1580.md).
- With two operators away, an upgraded witness passes no member on v0.2.0: [S1302](../bugs/S1302.md).
- A member that has not passed its start check signs no sync message or registration either: [W511](../bugs/W511.md).
- Members that miss an import's check may need a node with old states, or a second import: [S961](../bugs/S961.md).
- A member that takes its committee's vote for a stranger's waits for 2f + 1 verdicts: [S1620](../bugs/S1620.md).
- Nodes that differ load more states, and leave a gap in the books if those settle nothing: [W1120](../bugs/W1120.md), [P1460](../bugs/P1460.md).
- Plans that follow a reshuffle take an fsync in each slot of that epoch: [M15](../bugs/M15.md).
- After a split, a dead leader whose clock was behind costs a short round: [M1162](../bugs/M1162.md).
- Beside f + 1 members on v0.2.0, blobs that come in their last 750 ms get no vote: [M151](../bugs/M151.md).
- To abandon a ceremony in its last step takes the guardian and a refresh: [P940](../bugs/P940.md).
- A delegated `pool create` waits five minutes before it exchanges a silent member: [P911](../bugs/P911.md).
- After an exchange that did not take effect, only the folder that began it may be able to finish the key: [L1641](../bugs/L1641.md).
- A far leader that proposes no block is waited for up to a quorum's round trip longer: [M200](../bugs/M200.md).
- An upgrade's restart opens the vault and asks the nodes first: [M1541](../bugs/M1541.md).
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

## Other checks

| What | Result |
|---|---|
| `TestNoCrashExportsAHistoryThatTheMembersDoNotKeep` and `TestNoCrashKeepsAFreedSeat`, which each failed once before v0.3.0 | 40 runs with 2,137 crashes passed at 07d0f082, on overloaded cores, until the loop's limit of 30 minutes. The cause is still unknown |
| 247 variants of seven kinds of file, as people save or type them: settings, deposits, the cluster file, exits, a history, config.yaml and pool.yaml | None was misread |

## The first cases

Each of the 179 scripts ran once at c2a88c39, with and without its control, on a busy machine: [the output](cases/first-cases.txt). 345 of the 358 runs passed.

| The others | Why |
|---|---|
| 6 show their bug | C541, M10, M14, M15, M25 and M68 were open |
| 4, of two scripts | A fix has broken their set-up. They have [adapted copies](cases/README.md) |
| 1 | Helm was not installed yet. With it, the script passed |
| 2 | Their set-up failed while 600 operators started on the same machine. Each passed its one repeat |
