# S962: an execution node that refused the check of its state was believed

**Status.** Fixed. [S1340](S1340.md) has since replaced both checks by one.

**Found by.** The author of the fix for [S509](S509.md), as what that fix left.

**How it showed.** A node answered from an old state, and refused a call with no recipient. The reading lacked the later record, and gave no error.

**Cause.** A refusal of the check, or an empty answer, counted as a pass, so that strict nodes could serve.

**Fix.** Such a node is asked for the hash of the block's parent, by a plain call to the system contract of EIP-2935. No earlier state has that hash. A node that answers neither check fails the reading.

**Cost.** One more request for each reading from a strict node. A strict node cannot serve on a chain that lacks that contract.

**Test.** `TestAnOldStateIsRefusedThoughTheNodeRefusesTheCheck`, `TestANodeThatWantsARecipientServesOnlyIfItConfirmsItsAnswer`, the model's control `believesRefusal`, and the mutant `unchecked-state-is-believed`.
