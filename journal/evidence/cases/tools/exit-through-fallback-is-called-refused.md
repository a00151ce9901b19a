# An exit that the fallback has taken is reported as refused

Kind: wrong answer, about a step that cannot be undone. At aa96a0e9. It is a gap in the fix of `keylife/taken-exit-is-called-refused`.

**Promise.** docs/automation.md#json: an exit's `state` is `unknown` if a node may have taken it. `refused` says that it was not taken.

**Trigger.** The pool has two beacon nodes. The first answers the exit with 429, as a hosted node's rate limit does. The fallback answers 200. The first hears of the exit a second later, as by gossip.

**Result.** `pool exit --json` exits 1, with `"state":"refused"`, "The beacon node took 0 exits", and the advice that the validator is too young. The validator exits. With no 429 (`--control`) the command exits 0. Its state is then `sent` or `leaving`, since both proxies lead to one simulated node, which refuses the later copy. Where the look afterwards does find the exit, as beside a first node that answers 502, the command calls its own exit "an earlier exit".

**Cause.** `submitConfirmed` returns the preferred node's error alone, and drops the fact that another node said yes. `IsRefusal` counts every status under 500. `dropNeedless` then asks the first node at once. An API job with `send` uses the same code.
