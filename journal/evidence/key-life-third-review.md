# Today's changes to the rules of signing, and where they meet

**2027-01-05 · one reader who had written none of the code · 45 minutes**

**Result:** Two of the new fixes had each weakened a defence, and neither does so now: one is mended, and the other, that of [M10](../bugs/M10.md), was undone later. One older way round the takeover's gate got validators slashed. It is closed for commands, and open to a thief of the hot key.
No way to lose a key was found. Each test failed first. No real process was attacked.

| Finding | Where it lay | New since `f14934ad` | Status |
|---|---|---|---|
| [S43](../bugs/S43.md): a second stale header let a snapshot begin a slot | M10's second check took any answer | yes | Fixed by undoing M10's fix. With the first repair, a node that is not steady still hid more snapshots than at `f14934ad` |
| [S44](../bugs/S44.md): an adopted plan lowered a backer's source | Between M9 and the start with every clock wrong | yes | Fixed |
| [S45](../bugs/S45.md): another folder dealt a dropped sharing anew | Between `pool apply --dropped`, which needs no evidence, and the gate, which took its entries for evidence | no | Fixed |
| [S46](../bugs/S46.md): a thief of the hot key does the same | The mandate is an ordinary resharing | no | Open |

## Run

- 30,000 random runs of one member's clocks, with stale headers and a snapshot, at `f14934ad`, with M10's fix, and with its repair. [S43](../bugs/S43.md) has the counts. Where no header was stale after the resumption, all three noticed every snapshot before a slot began.
- Whole operators in virtual time for S45 and S46. The first case of S45 also ran at `f14934ad`.
- The mutants of M8, M9 and M11, and one of M10's two, which have since gone with its fix. Each was caught.

## Read, with nothing found

- **M9 beside rules 3, 6 and 7.** The first adoption of a plan takes f + 1 honest writers, so a stored one that a member reports or confirms shows as much as a fresh one. A signing limit covers it. It clears nobody, and is of one generation.
- **M9 beside a vouch.** An adopter is no backer. One that owns the epoch writes the plan, and the store has its source before it signs or confirms.
- **M8.** Each path still ends in `Guard.Confirm`, after the sync. A liar can have a member ask each fellow for reports once in a slot, and no more often.
- **M11** changes only when a plan is written.
- **S25.** A plan of v0.1.0 that is hidden from an uncleared member still sets its lowest source, and still blocks a second plan. If it turns up after a limit, the limit holds it.
- **M10 beside a handover.** A forgiven reading still passed the tests that any reading in mid-slot does. Since the undoing, none is forgiven.
- **M16.** The first mention holds up every check that the last did. A last word ends with any further import.
- **W40.** The digest goes by the signing root, and the guard by the message.
- **The gate's `Kept`**, beside a clearing by fellows, a partial handover, and a generation that is dealt again.

The vault's note of a takeover was read too, and was taken out meanwhile by another reader ([S48](../bugs/S48.md)).

## Seen, and left

- A clearing that is taken back leaves an adopted plan in force until its epoch ends. That matters only within [S26](../bugs/S26.md).
- Since M8, two confirmers that have no link to each other cannot help a third member of four to catch up. M8 records that cost.

**Not read:** the witnesses' vote, stops, deposits and exits, and the DKG. The passing on of handovers (M1) was only skimmed, and is not in the product.
The reader's check of changed tests is [here](changed-tests.md#the-fixes-of-m8-to-m11).
