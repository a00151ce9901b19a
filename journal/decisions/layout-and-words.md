# Six folders, and the field's words

**2027-01-04 · commit ab9c507 · holds**

**Result:** 32 packages that stood side by side are now in six folders that import one way, and our private words gave way to Ethereum's. The simulation's trace is the same before and after, but for one field name in one line.

**Problem.** A reader who knew Ethereum could not search this code. At `59370f2`, "DKG", "doppelganger", "watermark" and "slashing protection" occurred nowhere in the product or its documents.
In the product's Go files "floor" occurred 330 times, "charter" 157, "patience" 99 and "ceremony" 87. `Standing`, `Report`, `Status` and `Validator` each named four types.
The cause was an aim of 10,000 lines, which bought short words and dense comments. That aim is withdrawn.

**Formats came first.** With gob, a renamed field silently lost its stored value. So [the formats](formats.md) got numbered fields before anything was renamed.

**How to rename.** Replacing text was not tried on identifiers: `Floor`, `Record` and `seat` each needed two or three different new names, by type.
We renamed with a throw-away program on Go's type checker, from a table of 228 rules. It checked that every identifier still meant the same declaration afterwards, since a new name can shadow another and still compile.
None did. Comments and messages were rewritten by hand, since most of the riddles were in the sentences, not in the words.

**What existed twice.**

| Twice | Now | What changed |
|---|---|---|
| `cluster.Floor` and `slashing.Floor`, with casts between them | `duty.Watermark` | nothing |
| the engine's and the pool's ways to check and combine partials | `tbls.PublicShares` | the pool now stops checking once it has a threshold of good partials, so it may not name a second cheat |
| misses, counted by the engine and by the tracker | the tracker's count | the status JSON lost `duties_done` and `duties_missed`. The tracker also counts a signature that our node refused |

`duty.Network` moved down from `cluster`, because `eth/beacon` needs it and may not import `core`.

**The check.** `devnet soak --from N --trace` at `59370f2` and after the last change of words, with the SHA-256 of the trace:

| Seed | Lines | Before | After |
|---|---|---|---|
| 1 | 16,679 | `486ce44e` | the same |
| 2 | 5,458 | `7fd84e94` | the same |
| 3 | 4,334 | `59d84d19` | the same |
| 17 | 6,288 | `487ce658` | the same |
| 1000000002, with every duty | 22,796 | `c55bd1af` | the same |
| 2000000001, with a handover | 14,476 | `98cd7599` | the same, once `Heirs:` in line 1 is read as `Successors:` |
| 2000000005, with a handover | 3,729 | `eddcd662` | likewise |

[An independent reader](../evidence/first-reader.md) then tried the result.

**Wrong guesses.**

- We took a rule for each word to be safe across the tree. It turned the simulated chain's execution-layer `accounts` into `traces`, and named variables `generation` that held a whole validator. Reading found those; the compiler could not.
- We took the engine's two counters of misses to agree. In one test network they differed by nine duties, because that network never told the tracker of a submission.

**Left as it was.** Scenario files and the keys of a run record keep their old words, such as `all-duties-liars.yaml` and `heirs.jsonl`: fault tests are not edited, and outside checkers read the record.
