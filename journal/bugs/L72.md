# L72: an import that came back after a takeover lost its own fee recipient

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** An import with `--fee-recipient` failed beside a dead member, and succeeded after `pool replace`. A takeover dropped those entries, and `pool apply --dropped` brought the key back. Its blocks then paid the pool's address, and the status said that all is well. Breaks P22 and P51 of [the promises](../evidence/promises.md).

**Cause.** The log takes a key's own policy from its first mandate. The key came back on the terms of the mandate under which it was dealt, which named none.

**Fix.** It comes back with the fee recipient and the graffiti of its first mandate on the dropped branch.

**Cost.** None.

**Tests.** `TestADroppedImportComesBackWithItsOwnFeeRecipient` (`internal/pool/coordinator`).

**Attacked** afterwards, with real processes. The finder's case, run once again, kept the key's own fee recipient in all 104 blocks. Nothing else was tried.
