# Leads

What was read or seen once at c99aaf23, and not reproduced then. Each became a bug with a file of its own, or is shown here to be none.

| Lead | Verdict | Evidence |
|---|---|---|
| After a takeover, a copy of the log can refuse a valid one for good | Settled as [missed-takeover](missed-takeover.md) | What stays there was run once more: copies that had retired a witness of the takeover did not follow it. They count as unheard at the gate, so it refuses. `TestACopyThatHasRetiredATakeoversWitnessFollowsTheNextTakeover` has the way out |
| The status lists a dropped mandate that was ordered again | None since [the gate](../decisions/takeover-gate.md) | A dropped change of witnesses, a vouch and a delay left the status once each was ordered again. `TestAKeyThatCannotComeBackYetHoldsUpNoOtherKey` holds that for an admission and an import |
| The help of `--without` does not say that it gives the guardian's word | True, and mended | It now says so |
