# The last check of the duties' promises

Real operator processes play fault scenarios on the simulated chain, under Fulu and Gloas, and a judge of its own holds their record against the promises. As root, in the project's root, with v0.3.1's programs in a folder:

    journal/evidence/cases/promises/run.py /dev/shm/check --old bin-v0.3.1 [--seed N] [PLAY...]

[The verdicts](../../last-check-duties.md) say what it has found. It takes about seven minutes on seven cores, prints a table, and exits 1 if a play has failed. It needs Go and PyYAML. `judge.py /dev/shm/check/PLAY` judges a record again.

| File | What it is |
|---|---|
| `plays/` | [scenarios](../../../../docs/reference/scenarios.md), in which `at` and `for` may be ranges to draw from. Each says what it attacks |
| `judge.py` | the rules. It has its own slashing rules and signing roots, and `verify.go.txt` checks signatures with blst alone |
| `liar.go.txt` | a liar in the frames that came after v0.3.1, and the clocks of a resumed snapshot |
| `build.py` | builds that liar by an overlay, with the tricks that lie below the frames, and two planted bugs. Honest members run the unchanged code |

A play's key `play` has what a scenario cannot say:

| Key | Meaning |
|---|---|
| `tricks` | what each liar does. The scenario marks it with `how: repeat_packets`, which leaves its engine honest |
| `old` | the operators that run v0.3.1 |
| `keys`, `commands` | `dkg` for keys that a pool can change; shell lines to type in given slots, which must exit 0 |
| `bears` | the faults that do not count against f, for each kind of duty, since the documents say that it lands in spite of them |
| `honest` | members whose twin stands for the original of a snapshot |
| `shows` | what the record must have, or else the play has tested nothing |
| `may_miss` | a span of slots that the documents give up |
| `known` | a rule that a known issue may break, and that issue |
| `breaks` | in a control, the rules that must fail |
