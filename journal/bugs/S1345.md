# S1345: a vouch for a restored disk lets its member vote again

**Status.** The double vote is fixed. A surrounding vote is open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A member votes, is restored from the last epoch, and a person runs `splitkey vouch`. It plans the epoch again.

**Cause.** A vouch did two things on the disk's word. It gave the process its start epoch, and it lowered the lowest source. Only the second is needed to end a lock-out.

**Fix.** A vouch gives no epoch, as a pool's never did, nor any under Izar. So a member writes one plan for an epoch, whoever vouches for what.
In `model/keeper`, vouches for any disk give no double vote in 539,990 states. With the old rule, the control `vouchOwnsEpoch`, they give one after 458,671.

**Cost.** A true vouch in the epoch of the start brings attestations back only with the next epoch.

**What is left.** The member's node names a source under one that the disk has forgotten, and its next vote surrounds the forgotten one. The model finds that after 24,513 states. A vouch also passes the start check, so `--despite-switch` can revive a share that was handed over.

**Proof that the rest has no fix.** Nothing finalises, and C is dead.

- *Run 1.* A and B are off from epoch 4 to epoch 6, and get true vouches. They must sign with the chain's source, 1, beside L. That is what a vouch is for: see [M14](M14.md).
- *Run 2.* Their nodes name the source 4 in epoch 5, and they sign that with L. They are restored to epoch 4, their nodes go back to the source 1, and they get the same vouches. L lies that nothing was signed.

A and B have the same disks, clocks, nodes and messages in both, so they sign the source 1 in both. To refuse in both takes the command away, and leaves a lock-out with no end but finality.

**Tests.** `TestARestoredDiskThatIsVouchedForVotesOnce`, and the mutant `vouch-owns-the-start-epoch`. Expected to fail: `TestARestoredDiskThatIsVouchedForSurroundsNoVote`.
