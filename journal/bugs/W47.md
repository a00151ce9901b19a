# W47: the status does not list operators that refuse a takeover

**Status.** Fixed.

**How it showed.** Two operators had an entry that retired a witness of the takeover, and [so did not follow it](missed-takeover.md). They took no later entry. The summary of the log listed them neither as silent nor as forked.

**Cause.** A copy counted as forked only under the same takeover as ours, or a later one.

**Fix.** The status names each operator that answers and has not followed the last takeover, and warns of `takeover_lacking`. It changes nothing at the operators, so it cannot tell one that refuses from one that has yet to hear. The warning has the cure for both.

**Cost.** None.

**Tests.** `TestTheSummaryListsOperatorsThatRefuseATakeover`.

**Attacked.** Its test fails with the fix taken out. By running, operators that refused a takeover could hide an earlier one from the gate: see [S76](S76.md).
