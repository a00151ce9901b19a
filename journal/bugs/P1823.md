# P1823: some differences of two nodes need a whole state

**Status.** Open. No fix was tried. A developer's lead.

**How it showed.** The epoch is a gap that names both nodes' figures. Nothing wrong is booked, and the drafts stay, so the owner can name the right node at any time. docs/limits.md lists the three ways.

**Cause.** Each node's answers fit each other. A wrong balance shows only against the block's state root, a deposit's amount only in the state's queue, and a proposer only by the whole registry and its randomness. A slashed validator's balance has penalties that are themselves read from balances.

**Fix left to try.** Download the disputed states, and check them against their roots. That takes a reader of each fork's state, which the project lacks.

**Tests.** `TestANodeWhoseBalancesAreAsWrongAsItsRewardsLeavesNoGap`, `TestAWrongRewardBesideADepositLeavesNoGap` and `TestAWrongProposerLeavesNoGapIfNoNodeServesTheLookahead`, expected to fail.
