# M250: Under Izar, a pool that proposes most of a chain's blocks can stop that chain for good

**Status.** Open, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). The first fault scenario for Izar found it.

**What happens.** The pool proposes every block. Beside a liar, one member restarts, so the committee has [no leaves for blocks](../../docs/post-quantum.md#leaves) until the next period. In that gap two members restart.
A [view](../../docs/safety.md#when-a-validator-changes-hands) needs finality, or blocks in half of the slots, and the chain has neither. So they are not cleared, and a member that is not cleared signs no block. 126 of 216 eligible duties landed.

**What a vouch did,** until [its pass of the start check was deleted](S1345.md). Nothing cures the stop now. The status names the cause, and `splitkey vouch`. We stopped such a chain in virtual time with no liar, and vouched at both members 7 epochs later.

| Their slashing stores | Result |
|---|---|
| both intact | every duty lands from the next epoch |
| one emptied | its vouch is refused. The other's is enough: every duty lands from the next epoch |
| both emptied, as in the scenario | both are refused, and nothing lands again |

After a refusal the status used to go on advising a vouch there. It now sends the person to another member.

The same events lose nothing under BLS, or if others propose half of the blocks.

**What is fixed.** A start that the keeper proves [keeps its pass](../decisions/kept-pass.md), so crashes and `splitkey restart` no longer stop that chain: `TestCrashesWhileIzarsChainLacksItsBlocksNeedNoVouch`.

A reboot that finds [a sealed plan](../decisions/sealed-plan.md) for its epoch passes too, which it does once the chain has not justified for two epochs: `TestRebootsWhileIzarsChainLacksItsBlocksFindTheirSeals`. That leaves lost and old disks, as in the scenario, and absences across an epoch's start.

**Why the rest is not.** In `model/chainlog`, a view from an old head or a sparse one slashes: the controls `oldHead` and `sparseHead`. The rule on blocks keeps a member from trusting a fork that finality has left. A chain that has stopped looks the same to it. A clearing for blocks alone would not help either: a pool with most of the blocks has most of the stake, so nothing finalises without its votes, and two members with no store cannot vote without finality. No pool proposes so many of a public network's blocks.

**No rule can close the bug.** An empty disk holds no promise, so this argument stands beside the seal. `TestRebootsWithoutFinalityLookLikeRestoresPastAHandover` in `model/startcheck` plays two runs. In the first, the members reboot on a chain that is too sparse for a view. In the second, a refresh became final on a fork that their nodes lack, they handed over, and all are restored. Each has the same disk, empty or with no seal of that epoch, and the same memory in both, and hears the same. Any pass that starts the first chain lets the old shares sign over the new ones' watermark in the second. Only a person can tell them apart, which is the vouch. The gap in the blocks that leads there is [M1160](M1160.md), which has a proof of its own.

**Tests.** Marked as expected to fail: `TestMembersThatRestartWhileIzarsChainLacksTheirBlocksAreCleared` (`internal/lab/virtual`), which is the scenario as it first failed.
`scenarios/faults/all-duties-across-izar.yaml` has the same events with `proposal_share: 0.5`, and passes. `TestNoVouchStartsAChainThatRestartsUnderIzarHaveStopped` plays the table's second row, in which nothing lands now.

**Second reading,** by a model that wrote none of the above. The argument holds: a member with an empty disk and no view cannot rule out a handover on a fork that it lacks.
It rests on a switch taking effect four epochs after its block. With a longer lead, an older view would do, and the scenario's reboots might pass. Every move would wait as much longer, and a later reboot would still stop the chain. So that only moves the moment.
The way into the stop is the gap in the blocks, and whatever narrows [M1160](M1160.md) makes it rarer. No public network can show it.
