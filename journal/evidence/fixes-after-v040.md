# The fixes after v0.4.0, checked together

The programs were those of bfa8872f. Each script ran once, on real processes against the simulated chain, with up to 19 at a time on 32 cores. No real client ran.

| Scripts | Result | Target |
|---|---|---|
| Outside testers' cases that slash or let a thief in | 20 of 20 pass, and 20 of 20 with `--control` | all |
| Those and the other cases of v0.4.0, but for the nine at the limits | 94 of 103 pass | all |
| The 20 finds of three new testers on v0.4.0 | 18 pass, one shows ([M3113](../bugs/M3113.md)), and one did not run | all |
| 19 scripts of two testers who attacked the fixes | 18 pass, and one shows ([M3520](../bugs/M3520.md)) | all |

Two of the nine that still show are marked: [C3411](../bugs/C3411.md) and [M3009](../bugs/M3009.md). The others are [unmarked](unmarked-bugs.md). One of the passes is only by a warning: [W3218](../bugs/W3218.md).

short-cut-signs-twice-at-a-leaf did not run in two tries, since `pool create` now refuses its deposit so near to Izar. Its set-up needs a later fork. Its three siblings pass.

A sixth script of the attack on the absence rule, node-outage-beside-old-peers, has [its own runs](cases/absence-rule/node-outage-beside-old-peers.md).

## CI

| Commit | Result | Seconds |
|---|---|---|
| 99ed835c | 10 failures among 11,352: seven tests, a mutant, a seed and a finding of the linter | 1,029 |
| bfa8872f | all 11,577 pass, beside some scripts on four cores | 1,118 |

Both had a warm build cache. The failing seed was the product's fault, and was mended there.

## What was not done

- No tester has attacked the last forms of the rule for a top-up that was sent, and of the judge of payloads. The fixes to `status --can-stop`, the waves and the placement had no tester. The vouch's floor and the import's check were only read.
- The absence rule was built before its model. The model then found two holes. Its grace is an exception, and leaves [S3003](../bugs/S3003.md).
- [S3007](../bugs/S3007.md), L177, W1423, W1542, C3411, M3009, M3113 and P1823 are marked with no new attempt.
- storm.yaml, a large network and `make interop` were not run, so the hail's cost at full size is unknown.
- The product grew by about 5,400 lines, where the aim is none. The manual grew from 27,414 words to 28,547, where the limit is 28,000.

## Tests that changed

Each subject's entry lists them, with the second reader's verdict: [absences](absences.md), [node-answers](node-answers.md), [stake-forecast](stake-forecast.md), [notices-lists-and-books](notices-lists-and-books.md), [moves-and-imports](moves-and-imports.md), [stops-and-seats](stops-and-seats.md) and [guards-and-audit](guards-and-audit.md).

A second reader (a model) also read these, and found each as strict: the rig of `ahead_test.go`, the simulation's narrower `behindWindow`, the stand-ins' `PooledExits`, and the mutants that follow moved lines. The last edit of `restart-stops-an-unmigrated-pool` only its author has read, and CI shows that it is still caught.
