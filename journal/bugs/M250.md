# M250: Under Izar, a pool that proposes most of a chain's blocks can stop that chain for good

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). The first fault scenario for Izar found it.

**What happens.** The pool proposes every block. Beside a liar, one member restarts, so the committee has [no leaves for blocks](../../docs/izar.md#leaves) until the next period. In that gap two members restart.
A [view](../../docs/safety.md#when-a-validator-changes-hands) needs finality, or blocks in half of the slots, and the chain has neither. So they are not cleared, and a member that is not cleared signs no block. 126 of 216 eligible duties landed.
The status names the cause, and `splitkey vouch`. That is no way out for a member whose disk was restored.

The same events lose nothing under BLS, or if others propose half of the blocks.

**Why it is not fixed.** The rule on blocks keeps a member from trusting a fork that finality has left. A chain that has stopped looks the same to it. No pool proposes so many of a public network's blocks.

**Tests.** Marked as expected to fail: `TestMembersThatRestartWhileIzarsChainLacksTheirBlocksAreCleared` (`internal/lab/virtual`), which is the scenario as it first failed.
`scenarios/faults/all-duties-across-izar.yaml` has the same events with `proposal_share: 0.5`, and passes.
