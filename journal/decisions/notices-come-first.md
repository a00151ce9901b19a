# A notice comes before the folder's next command

**The problem.** A command cancels or replaces the transactions that an interrupted one has left waiting, so that an old order cannot land after a newer plan. That also took away a new hot key and a revocation: [P3300](../bugs/P3300.md). Both cases showed in 2 of 2 runs.

**The options.** Only the last was built, so none has a timing.

| Option | Why not |
|---|---|
| Ask the node what waits | No standard method finds a transaction by its nonce, and a node may have forgotten it |
| Never replace another command's transaction | One that is underpriced then stops the account for good, and an interrupted `pool delegate` could land after `pool revoke --all` |
| Note the nonce, and fail while it waits | A person must repeat the command with the guardian. It misses a transaction that the nodes have dropped, or that a copy of the folder has replaced |
| Note the sealed record, and send it first | Chosen |

A notice never expires, is sealed by a guardian key, and does no harm if it lands twice. So any later command can send it with no key but the payer's, and no nonce needs to be remembered. It is sent before the command plans, since it may replace the key by which the command would sign. A caller that has planned already gets `ErrStale`, and drafts again.

**What it does not cover.** A copy of the folder that has the same payer knows nothing of the note, and can replace the transaction. The owner's folder then sends it again at its next command, and its status warns until then. A thief who keeps sending from that account can win each race, so use `--transactions` with another wallet. A transaction that an earlier release has left waiting has no note.
