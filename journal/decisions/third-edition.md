# The scenario format's third edition

**2027-01-05 · commit 899b29a · holds**

**Result:** The devnet, the audit and the simulation have Ethereum's own times, late, empty and orphaned blocks, and nodes that import apart and keep their first answer.
The old engine failed 32 of 80 random scenarios with these keys. No scenario had run the times that we ship.

**Problem.** The lab's beacon node got every block at once, never changed its mind, and never repeated an old answer. Real nodes do all three, and the audit excused a wrong target too readily.

## Choices

- **One model of blocks, and a second reading of it.** `chain.World` says when each block comes and when each node imports it. The devnet, virtual time and the simulation all use it.
  The audit shares none of that code: it works out from the record what the rules allow. `TestTheAuditAcceptsWhatTheChainRecords` holds each against the other.
- **The audit draws the faults again from the seed.** Checking only that some event could explain a fault would let a record add operators to a `count`.
  Faults are paired by a full matching, because two events can lie within a second of each other.
- **The number of empty slots is the share, rounded at random.** With a draw for each slot, one run of mainnet.yaml in 27 would have none.
- **The new range of seeds borrows the other ranges' faults.** So orphans meet restored disks, wrong clocks and no finality, and a new plot needs no second copy.

## Where the format is open, and the reading that we took

| The format says | We read |
|---|---|
| under `syncing`, an import waits for "that event's end" | an event that is in force when the block comes, as for `late_block` |
| an orphan is never imported "after a later block" | at the same moment it is, as when `syncing` ends |
| imports "while the run lasted" | before the end of the last measured slot |
| outside the measured slots no block is late | so a late block in the last slot is orphaned |
| "a fifth of `import_spread_ms`" | exact, not rounded |
| behind, in a first slot: "the block before" | the slot's `parent`. An import at the very start of the slot is in time |
| "the deadline" in rule 3, and for a withheld block | the duty's own, so a third of the slot for a proposal |
| "operators run with their defaults" | no `deadline` and no `attestation_wait`. In slots under 4 s, `max_clock_skew` is still an eighth of a slot |
| "any signed attestation" | any valid signature that the chain received, in time or not, for a measured slot |
| "a fault that no event explains" | real power cuts and `gather --faults` are marked `unplanned`, and our audit lets them pass. A checker that goes by the format alone will not |

## What was run

| | Before the engine's new rules | After |
|---|---|---|
| found/bad-chain.yaml | exit 1, with 56 wrong targets | exit 0 |
| random scenarios of the format, in virtual time | 32 of 80 failed | 499 of 500 passed. The other had no eligible duty |
| seeds from 6,000,000,000 | 10 of 100 failed; 1,452 right heads, to a plain client's 1,503 | 4 of 1,000 failed; 17,678 to 17,167 |

Those four seeds had one cause. A member whose clock was over a minute ahead asked its caching node about a slot that had not begun, and got that answer again when the slot came. `b17854a` mends it.

81 earlier scenarios, as real processes, still exited 0 under the stricter audit. A throwaway second checker, which left out recovery, gave the same counts on all 39 random records that had no absence.
