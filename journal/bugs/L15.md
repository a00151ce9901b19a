# L15: After a takeover, the hot key alone revived a withdrawn stop

**Status.** Fixed.

**How it showed.** A takeover dropped a stop and its withdrawal. A thief of the hot key appended the stop alone, and all shares were erased.

**Cause.** A takeover rolled the chain of mandates back, so the log took any beginning of the dropped ones.

**Fix.** A takeover begins a new chain. `pool apply --dropped` orders no move again that had no sharing. See [the gate](../decisions/takeover-gate.md).

**Cost.** A change of format: a takeover names its kept entry as its previous mandate, and operators of v0.1.0 refuse that, so upgrade them first. Their logs are still read, and a takeover that v0.1.0 has drafted keeps this flaw until the next mandate. `pool apply --dropped` needs the guardian, once for each dropped generation if that is offline. Dropped policies, delays, labels, top-ups, rules, changes of guardian and keys given up or freed must be ordered again by hand.

**Tests.** `TestAThiefOfTheHotKeyRevivesNoWithdrawnStopAfterATakeover`, `TestAfterATakeoverTheHotKeyAloneMovesNoKey`, `TestALogWithTheTakeoverOfAnEarlierBuildStillFolds`, `TestAnOfflineGuardianSignsOnceForEachDroppedGenerationOfAllKeys`.
