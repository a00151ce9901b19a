# One list of concerns

**2027-01-05 · commit 5db0164 · holds**

**Result:** The status, its page, `/readyz`, the metrics and `doctor` all show one list of what is wrong. `doctor` rehearses a start, and now fails for 11 folders that it had called fit to start.

## The problem

An operator can be asked how it is in five ways: `splitkey status`, its page, `/readyz`, the metrics and `splitkey doctor`.
They shared a list of problems, but three of them also judged by themselves, and each knew other things.
The page knew of a twin and of a dead spare, `doctor` of too few files, and the status's first line of a recent miss.

Each case below was run on the code before this change.

| Fault | Before | After |
|---|---|---|
| a twin, which all three peers report | ready, with no problem and no warning | `RUNS TWICE`; `/readyz` 503, `doctor` exits 1 |
| 11 folders from which `run` cannot start | `doctor` said "Start it" for all 11 | it fails for all 11, with `run`'s own error, and no file changes |
| fenced with no finality, and all three peers linked | "Wait … see who is down" | "every member is linked … `splitkey vouch` ends the wait", with its conditions |
| a torn file in `pools/` | ready, and no line in the log | `pool_file_damaged`, and an error in the log |
| a paused operator | "start it with `splitkey run`" | "the process hangs, or is paused. Do not start a second one" |

The devnet's report also showed 98.78% of possible duties above "At least 99% land: held". The promise is judged on eligible duties.
Its title now says so. Whenever under 99% of the possible duties land, the report and the summary say that, and how many misses are excused.

## The design

`monitor/concerns.go` has one catalogue. Each line is a name, a severity and a function of the operator's snapshot.
The operator works out the verdict too. The views only word the result, and one alert rule takes any warning that has none of its own.

- **`doctor` rehearses a start.** `operator.Rehearse` calls the steps of `Run` on a folder that refuses every write. So `doctor` now needs the password.
  The other way was more checks in `doctor`, which is what had drifted from `run`.
- **A stopped operator's nodes are judged by the same functions.** `doctor` measures each clock, and hands the offsets to the catalogue's checks.
- **The fix names one clock where the evidence does.** The other nodes and the peers are the judges. A node on our machine shares our clock, so the fix then says to compare `date` first.
  We never say outright to turn off the one clock that may be right.
- **A twin is a problem only on the word of more than f members of one committee.** Otherwise one liar could make every peer unready. Fewer reports are a warning.
- **Finality is read from the source in the attestation data.** It costs no request, and it is the very figure that the fence goes by. It is unknown until a node has named a source, and the views say so.
- **A vouch is suggested last:** three slots after the start, with no finality, with every member linked, and not if our node's source lags the others'.

Stopped validators are now a problem, so `/readyz` fails when too many *other* members do. `doctor` already failed then, and one of the two had to give way.
The price is that `/readyz` must not gate the peers' port.

One difference is left on purpose. In the slot of a start `/readyz` answers 503, and `doctor` only warns.

## The tests

`TestEachFaultShowsInEachView` brings each fault about on whole operators in virtual time. It asks for the exact list of concerns in the status, the overview, `/readyz`, the metrics and `doctor`.
Four concerns are only in the table of `monitor`, which edits a snapshot. A concern with no row fails both, and so does one that docs/outcomes.md lacks.
A browser test gives the page every concern.

Asking for the *exact* list found five wrong answers that nobody had reported:

1. At an unknown fork, `duties_unknown` told the operator to check a healthy node.
2. With our clock and our nodes' 3 s slow, every block counts as a start. The status said "just started: wait" in slot after slot. It now points at the clock.
3. For a spare alone with an unknown fork, `doctor` failed and said to upgrade splitkey, while the operator signed.
4. With a disk too slow for any duty, the operator was ready again whenever it collected the others' partials, which takes no disk. We first took the test's expectation for the fault.
5. A fenced operator called both of its healthy nodes down. It asked them for the source with a deadline that had passed. That was found and mended at the same time from the simulation.

## Not covered

- A twin is seen only by peers. An operator with no peer yet cannot know of one.
- `doctor` opens its own port only, and does not try to reach it from outside.
