# S39: witnesses that have lost an import say after a takeover that nothing was dropped, and the key is imported twice

**Status.** Fixed where the witnesses can see their loss. The rest is [S28](S28.md).

**How it showed.** Three witnesses of four decided an import, and lost their logs. They refused to vote, and advised a takeover, as the fix of S28 has it.
After that takeover all four answered, and `pool import` gave the key a second committee, with no warning. Nobody lied.

**Cause.** A witness sees its loss only while its log is behind its vault or its ballot, or while it is blank. A takeover ends that, and [the gate](../decisions/takeover-gate.md#unseen-entries) took its empty list of dropped entries for an answer.

**Fix.** Before it follows a takeover, such a witness puts that in its notes, and says so from then on. It does not count as heard for that takeover, or an earlier one.

**Cost.** After a takeover for the loss of over f witnesses' logs, each import takes `--risk-slashing`, even if the pool's store had every entry. Two optional fields.
A witness that loses only its `.dropped` file does not notice, and counts among the f that may have lost an entry.

**Tests.** `TestWitnessesThatKnowOfTheirLossDoNotSayThatATakeoverHasDroppedNothing`, and `LOSS_IS_AN_ANSWER` in `unseen.pml`.

**Attacked.** By running: a witness that the command had just brought up to date counted as heard. See [S74](S74.md).
With the fix taken out, its test fails.
