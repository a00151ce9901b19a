# W38: A link's holder can hand in another operator's older record

**Status.** Fixed.

**How it showed.** `pool invite` replaced a saved record with an earlier one of the same operator, and `pool setup` did so with a founder's. The code that people compare was the same, but the address and the capacity were outdated.

**Cause.** Records are public, and the desk took whichever came last.

**Fix.** Both commands refuse a record with a lower sequence number than the one that they have.

**Cost.** An operator that is back from a backup must raise its sequence number, as the refusal says. Until an operator has come itself, any record that it has signed is taken: an application proves no key.

**Tests.** `TestAnInvitationKeepsAnOperatorsLaterRecord`, `TestSetupKeepsAFoundersLaterRecord` (`cmd/splitkey`).

**Attacked.** By running: an operator from a backup is refused, does what the refusal says, and joins (`TestAnOperatorFromABackupJoinsOnceItHasDoneWhatTheRefusalSays`).
