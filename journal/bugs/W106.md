# W106: beside a former guardian's takeover, the advice could not be followed, and jammed the log

**Status.** Fixed. It came with the fixes of [S76](S76.md) and [S97](S97.md).

**Found by** a tester of takeovers, with real processes.

**How it showed.** A folder from before a takeover had named a new guardian. `pool import` advised `pool takeover`, which chose witnesses that did not know that guardian, and so never finished.
After one with the folder's own witnesses, `pool apply --dropped` always failed, and advised naming "witnesses that had it". `pool witnesses` took those, though they refuse this log. No change could be logged after that. Nothing was slashable.

**Cause.** Any operator that answered counted as able to vote. And two cases shared one text, although no witnesses can bring back what a guardian ordered that was replaced before the takeover.

**Fix.** See `coordinator/strays.go`.

- `pool witnesses` and `pool replace` choose no operator that has forked, or that refuses our last takeover. `pool witnesses` refuses a list that such operators would leave with no quorum.
- `pool takeover` counts an operator as silent if it has followed an unknown takeover, and our keys do not make up its guardian.
- The refusals say that such a sharing cannot come into this log.

**Cost.** `pool takeover` fetches those operators' logs once more. `pool witnesses` and the replacing of a witness first offer the log to each operator that lacks the last takeover.

**Limits.** The two branches stay apart, since a thief of the former guardian may have made the other up. Its members go on signing, and this folder cannot command them. Commanding them from a folder of their own branch was not run in this state.
An operator that has another guardian, and has followed no unknown takeover, can still be named in a takeover.

**Tests.** `coordinator/strayadvice_test.go`. All three failed first. None covers `pool replace`.

**Attacked** at `222388e6`, on real processes, with chosen and with named witnesses. Both takeovers finished, `pool witnesses` refused the strays, and a later policy was logged. `pool replace` was only read.
One fault of wording: after "leave the key with those members", the refusal of `pool import` still offers `--risk-slashing` "if that cannot be done".
