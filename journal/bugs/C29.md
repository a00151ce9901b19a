# C29: signing limits stay in the vault without bound

**Status.** Open, and as it was at c99aaf23. It is what the fix of [C15](C15.md) has left.

**How it showed.** A pool's own three members certified a new generation of one key in each epoch, and listed an operator as the fourth. After 20 epochs its vault had 20 limits.

**Cause.** A limit is kept for good, for each generation that lists the operator, with or without a share. By our reading a handover of a key that it has never held stores one too.
Each takes some 150 bytes, and a move in the pool's log.

**Lead.** No fix was tried. To refuse does not help, since a certificate stores a limit without our word. A limit keeps a share that is dealt again from signing, so to fold old ones into one is a change of the rules, and needs the model first.

**Tests.** Marked as expected to fail: `TestRefreshesOfOneKeyDoNotSwellTheVaultWithoutBound` (`internal/node/keymanager`).

**Attacked.** By reading. A certificate does store a limit without our word (`endBefore`), so to refuse would not help. Nothing shows that no fix is possible.
