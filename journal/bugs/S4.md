# S4: whoever can write the pool's store gets a stop's history exported that no member has promised

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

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
Nobody signs the notes of deposits, or of former members' erasures. So the store's writer can still alter what the status says of a former member that is silent, or put back an older store. That is open, as [T12](T12.md).

**Cost.** Each command verifies every stored vote and certificate as it starts, the certificates on all cores: 3 to 9 signatures for an entry, and 4 to 12 for a certificate of a committee of 4 or 7.

| Opening a pool of 2,000 validators, refreshed once, on 2 cores of a busy machine | Seconds | CPU-seconds |
|---|---|---|
| at c99aaf23 | 0.09 to 0.14 | 0.11 to 0.16 |
| now | 1.6 to 1.9 | 2.4 to 2.8 |
| now, when a mender opens it again | 0.22 to 0.24 | 0.27 to 0.29 |

Two thirds of that are the 4,000 certificates, and a quarter is the reading of `cluster.json` ([L3](L3.md)). In proportion, 40,000 validators would take some 35 seconds on 2 cores, which was not run.
`pool serve` pays once as it starts, and once more with `--mend`.

**Tests.** `TestACertificateThatIsNoStopExportsNoHistory`, `TestAFalseEntryLeavesTheStoreWithAWarning`, `TestFalseNotesLockNoPoolOut`.

**Attacked.** By somebody who wrote none of the fix.

- The three unsigned tables can be abused: [T12](T12.md).
- The mender verified the whole store again for each piece of work, and each retry. It now checks only the certificates whose bytes are new, and reads `cluster.json` only if the store has gone back: `TestWhatAnEarlierOpeningHasCheckedVouchesForNothingElse`.
- A folder that c99aaf23 had written, with a stop, a second import, a takeover that dropped an entry and a change of guardian, opened with no warning and all 15 entries. With `pool.db` removed it took the 13 that its `cluster.json` had.
