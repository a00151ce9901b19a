# S1345: a vouch for a restored disk lets its member vote again

**Status.** The double vote is fixed, and so is the revival of a share that was handed over. A surrounding vote is not. It is a [stated assumption](../decisions/assumptions.md#a-vouch-is-true), and that entry has the second reading of the argument below.

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A member votes, is restored from the last epoch, and a person runs `splitkey vouch`. It plans the epoch again.

**Cause.** A vouch did two things on the disk's word. It gave the process its start epoch, and it lowered the lowest source. Only the second is needed to end a lock-out.

**Fix.** A vouch gives no epoch, as a pool's never did, nor any under Izar. So a member writes one plan for an epoch, whoever vouches for what.
In `model/keeper`, vouches for any disk give no double vote in 539,990 states. With the old rule, the control `vouchOwnsEpoch`, they give one after 458,671.

**Cost.** A true vouch in the epoch of the start brings attestations back only with the next epoch.

**The start check.** A vouch also passed the start check, and with `--despite-switch` it revived a share that was handed over. That pass is deleted, with the flag, the rule that such a pass ends at the next start, and the refusal for lack of a view, which only guarded it.
In `model/startcheck` a vouch is now the control `vouchClears`. The refusal beside a due switch stays, with no override, since that is the one sign of an old disk that a program has. `pool vouch` still works there.
The flag could have stayed and done nothing. A script that passes it expects a pass, so it now fails, and the changelog has the step.

**Its cost.** [M250](M250.md) and [M185](M185.md) lose their cure. So does a committee in which over f members start unproven while nothing finalises and under half of the slots have blocks: it waits for the chain. Where a view can be had, nothing changes.

| Test that demanded the unsafe rule | Now |
|---|---|
| `TestAPersonsVouchClearsAndAPoolsDoesNot` | `TestNoVouchClearsAGenerationThatASwitchEnds` |
| `TestAVouchDoesNotCoverASwitchThatShowsLater` | `TestAVouchStandsForNoView` |
| `TestOneVouchStartsAChainThatRestartsUnderIzarHaveStopped` | `TestNoVouchStartsAChainThatRestartsUnderIzarHaveStopped` |
| `TestAProvenStartEndsAVouch` | `TestNoVouchPassesTheStartCheckOfAStartOrOfTheNext` |
| Two cases in `lab/released/halted_test.go`: with no execution node, a vouch has the key that is not halted sign | Neither key signs |
| `TestAVouchNeedsAViewOrTheFlag` | `TestAVouchIsRefusedBesideASwitchThatTheDiskHasNotFollowed` |

**What is left.** The member's node names a source under one that the disk has forgotten, and its next vote surrounds the forgotten one. The model finds that after 24,513 states.

**Proof that the rest has no fix.** Nothing finalises, and C is dead.

- *Run 1.* A and B are off from epoch 4 to epoch 6, and get true vouches. They must sign with the chain's source, 1, beside L. That is what a vouch is for: see [M14](M14.md).
- *Run 2.* Their nodes name the source 4 in epoch 5, and they sign that with L. They are restored to epoch 4, their nodes go back to the source 1, and they get the same vouches. L lies that nothing was signed.

A and B have the same disks, clocks, nodes and messages in both, so they sign the source 1 in both. To refuse in both takes the command away, and leaves a lock-out with no end but finality.

That run needs the chain's source to *fall*, from 4 to 1, at the restored members' nodes. On a chain that has justified 4, that takes a reorg past a justified checkpoint, or nodes that lie or are restored too.
So one narrowing is left, and is not built: refuse a vouch while f + 1 other members report a higher source than it would allow. One of them is honest, and has seen a chain that has justified more. It would not close run 2, where the only witnesses are restored, and a member that is merely fenced reports a high source too.

**Tests.** `TestARestoredDiskThatIsVouchedForVotesOnce`, and the mutant `vouch-owns-the-start-epoch`. `TestARestoredDiskThatIsVouchedForLooksLikeOneThatWasOff` passes, and has replaced the marked test.
