# S4: whoever can write the pool's store gets a stop's history exported that no member has promised

**Status.** Fixed.

**How it showed.** A forged certificate in the store named a deposit of 1 gwei, so it did not call itself a stop. `pool stop` exported its watermark, and the members signed on.
Its digest was logged by a thief of the hot key, or stood in a stored entry with no vote.

**Cause.** A command checked only those stored certificates that called themselves stops, and no stored entry's votes.

**Fix.** A command checks what its store gives as if a stranger had sent it (`coordinator/load.go`, `poollog.OpenUntrusted`):

| Record | Check | If it fails |
|---|---|---|
| an entry | its votes, and its place in the chain | it is removed with all after it, and fetched again |
| a certificate | every signature, and that the log mandates its key, parameters, members and former members | it is passed over, and fetched again |
| a notice | the guardian's signatures, and its kind | it is forgotten |
| an operator's later record | its signature, network and chain spec | it is passed over |
| a deposit's note | the folder's `deposits/` | the file counts: see [L4](L4.md) |

The command warns of false entries, certificates and records. A record that cannot be decoded still fails it, with the advice to move the store away.
Nobody signs the notes of deposits, or of former members' erasures. So the store's writer can still alter what the status says of a former member that is silent, or put back an older store.

**Cost.** Each command verifies every stored vote and certificate as it starts, the certificates on all cores: 3 to 9 signatures for an entry, and 4 to 12 for a certificate of a committee of 4 or 7. That was not timed on a large pool.

**Tests.** `TestACertificateThatIsNoStopExportsNoHistory`, `TestAFalseEntryLeavesTheStoreWithAWarning`, `TestFalseNotesLockNoPoolOut`.
