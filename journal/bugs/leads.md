# Leads

What was read or seen once at c99aaf23, and not reproduced then. Each became a bug with a file of its own, or is shown here to be none.

| Lead | Verdict | Evidence |
|---|---|---|
| After a takeover, a copy of the log can refuse a valid one for good | Settled as [missed-takeover](missed-takeover.md) | What stays there was run once more: copies that had retired a witness of the takeover did not follow it. They count as unheard at the gate, so it refuses. `TestACopyThatHasRetiredATakeoversWitnessFollowsTheNextTakeover` has the way out |
| The status lists a dropped mandate that was ordered again | None since [the gate](../decisions/takeover-gate.md) | A dropped change of witnesses, a vouch and a delay left the status once each was ordered again. `TestAKeyThatCannotComeBackYetHoldsUpNoOtherKey` holds that for an admission and an import |
| The help of `--without` does not say that it gives the guardian's word | True, and mended | It now says so |
| A member that has decided still signs a target that its node has since dropped | none | By reading. A member decides only a target that its node had validated, and asks for its partial in the same step unless it waits for a plan. A block that orphans the target later meets a plain client's vote just so. No other vote can follow the decision, so to hold back would only lose the source's reward |
| `publishEnvelope` would pass a nil envelope on | none | By reading. It runs only for a decided self-built outline, whose payload pays the pool's fee recipient, and `Policy.Check` refuses a zero one. The outline of a bulk with no envelope has a zero recipient, so `bulkStore.behind` never gives such a bulk for it |
| A blinded block's fees are not checked | none that can be fixed | A blinded block shows its builder's address, and the payment is a transaction that it hides. [safety.md](../../docs/safety.md) does not promise it, and builders are off unless the pool asks for them |
| SQLite needs `synchronous=EXTRA` | fixed with [L4](L4.md) | `TestSQLiteSyncsTheRemovalOfItsJournal` |
| A restore to a backup from during the doppelganger check stops an imported key | [fixed](restore-during-check.md) | `TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck` |
| A member that lacks a share and is there on and off escapes `absent` | [W36](W36.md), fixed | `TestAMissingShareExplainsNoAbsenceFromAnotherValidator` |
