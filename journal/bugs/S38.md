# S38: a thief of the hot key forges a hearing in a shared store, and a key is imported twice

**Status.** Fixed. No release had it.

**How it showed.** A key was with witnesses that were out of reach since a takeover. A hearing under the hot key's signature was put into the store. `pool import` then gave the key a second committee, with no warning.

**Cause.** Folders that share a store also share the hot key. So a thief of one of them could open [the gate](../decisions/takeover-gate.md#unseen-entries) in the folder where the guardian signs.

**Fix.** The hearing is a file of the folder, `hearing.cbor`. Whoever can write there can already alter the drafts, and a new hot key voids the file.

**Cost.** Each folder must hear the former witnesses by itself.

**Tests.** `TestAHearingInTheStoreCountsForNothing`.

**Attacked**, by running. A folder kept its true hearing of one takeover, and took over again from an old store. Its import was refused.
