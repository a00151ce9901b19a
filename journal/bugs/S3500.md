# S3500: with its pool's definition lost, an operator started under a changed genesis

**Status.** Fixed.

**Found by** an outside tester (a model). Case: changed-spec-starts-without-a-definition.

**How it showed.** On a private network, three members with old disks had confirmed a late genesis with v0.3.1, and had lost the definition. They signed an epoch again, and 9 or 10 of 12 validators were slashed. [S1891](S1891.md) had listed this as not covered.

**Cause.** A start compared the folder's record with itself.

**Fix.** It compares with the vault's record, which `chain-spec confirm` never changes. `splitkey record` replaces that one, so it makes the same check first.

**Cost.** An operator that changed its spec before it had shares, and then loses a definition, starts only once `splitkey serve` has the definition again.

**What remains.** If v0.3.1's own `splitkey record` ran after the change, both records agree, and nothing on the disk shows it.

**Tests.** `TestNoChainSpecRenumbersTheSlotsOfAPoolsShares`, whose case of a lost definition pinned the start, and now wants the refusal.
