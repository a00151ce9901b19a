# W41: An imported key's first builder registration is dated up to 16 epochs back

**Status.** Fixed. It was a lead at `c99aaf23`.

**How it showed.** A relay obeys the newest registration. Ours could be older than that of the key's earlier client, so builders went on paying that client's fee recipient for up to 16 epochs, and the committee took their blocks.

**Cause.** The timestamp was the start of a span of 16 epochs, or of the policy. The import did not count.

**Fix.** For a key's first generation, the epoch of its low watermark counts as a change of policy. That dates the registration, and no builder's block is taken in that epoch or the next.

**Cost.** Those two epochs' blocks are built locally. Until the span ends, members of an earlier release sign another timestamp.
A key that is reshared before its first registration, or whose doppelganger check ends late, was not fully covered, until [W80](W80.md).

**Tests.** `TestAnImportedKeysRegistrationIsDatedAfterItsEarlierClient` (`internal/core/engine`).

**Attacked**, by reading only. A key from a DKG has no watermark, and is dated as before. Nothing was found beyond what **Cost** names.
