# Notes in place of the epoch plan: a rival that was not taken

**We keep [the epoch plan](epoch-plan.md).** The rival forgives a reboot of three minutes at any number of members, with no peer, keeper or TPM. But it withholds an epoch's votes just as finality returns, and it replaces the one part in which no tester has found a slashing.

[Its patch](notes-in-place-of-plans.patch) applies to 3fefb753, and is only for measuring: it lacks the handover's notice, `vouch` and a real format. [Its model](notes-in-place-of-plans.model.patch) is a patch that makes a Go module of its own, whose tests take three minutes. All figures here are of 3fefb753.

## The problem

Only the process that runs as an epoch begins may plan it. So an absence over an epoch's start costs the epoch, and without finality it locks the validator out ([M14](../bugs/M14.md), [M10](../bugs/M10.md)). A new source or an earlier slot is not followed ([M15](../bugs/M15.md)).
The plan is a quorum system over time, whose quorum is a single instant. The rival makes it a majority.

## What no rule can do

These assume no counter in hardware, and nodes that can move between two branches.

**Forgiveness equals notice.** A rule that lets members sign after A slots away must refuse, for A slots, any vote that their disks could not foresee.
In run 1 the members are off for A slots, and then sign Y. In run 2 they meanwhile sign a conflicting X, from empty disks or on another branch, and then the first disks and the first branch return. From there the runs look alike, so Y is signed in both. Hence X must be refused. One liar and one restore are enough.

- So an empty disk, an earlier slot, and a source that rises after standing still must each wait A slots. Under the plan, A falls from 31 to 0 through each epoch, and M14 is the 0.
- No design lands 99% in both `away-two-slots` and `finality-comes-and-goes`, if their events fall on the same edge.
- Without finality, an absence of over A slots beside f silent members locks out. Only a person or hardware ends that.

**Peers cannot replace the disk.** Two quorums of t share 2t − n members, who must outnumber f liars and r restored members. Liveness needs t ≤ n − f. So n ≥ 3f + r + 1, and with 3f + 1 members r is 0.

**Nor can the chain.** It shows what was included, and never that nothing else was signed. **Nor can a local mark,** such as a boot id: it cannot show that no copy ran elsewhere.

## The rival

1. For each slot after its start slot, a process stores one *note*: each validator's earliest slot in this epoch and the next, a ceiling on the source, and whether a handover may come.
2. A member votes only if 16 notes of the last 31 slots allow that vote. For the source, 32 of the last 63 must too.
3. A start counts as signed whatever such a majority of its notes does not refuse, from its last note to its start slot. That *doubt* is a second watermark.
4. A doubted source falls to what 2f + 1 others report from after the start slot.

A slot has at most one note over all images, so no disk holds a majority against a vote that another had a majority for.
Its model holds for one member in 3.3 million states, and for committees in 4.7 million. Each of 17 weakened rules and 4 broken assumptions breaks it. Of 4,000 random attacks, 437 slashed a plain client, and none slashed either design. It lacks signing limits and generations.

## Both, side by side

Possible duties that landed, in virtual time, one run each, with whole machines killed:

| Scenario | Possible | Plan | Notes |
|---|---|---|---|
| all-restart-at-the-edge | 213 | 151 | **213** |
| clocks-put-right | 204 | 144 | **204** |
| silent-member-and-restart-without-finality | 423 | 175 | **423** |
| pause-without-finality | 405 | 165 | **405** |
| away-two-slots | 414 | 174 | **414** |
| restart-as-finality-stops | 423 | 175 | **399** |
| reshuffle-early | 211 | 182 | **191** |
| spell, with 200 validators | 1,442 | 988 | **1,193** |
| cut-off-then-restart | 387 | **387** | 315 |
| empty-disk-before-the-edge | 198 | **198** | 142 |
| finality-comes-and-goes | 432 | **432** | 368 |
| 87 scenarios of faults and old disks | 10,203 | **9,719** | 9,678 |

In the model, with Ethereum's 32 slots and faults at random times, in % of the possible duties:

| Fault | Plan | Notes |
|---|---|---|
| all away for 3 minutes | 95.4 | **100** |
| all away for 20 minutes | **90.4** | 80.2 |
| a liar, and an empty disk | **94.1** | 87.7 |
| an empty disk, and another member dies a minute later | **100** | 89.8 |
| no finality, a liar, and each member away once for 2 minutes | 61.4 | **99.5** |
| the same, for 20 minutes | 28.1 | 28.1 |
| no fault, and 10 epochs without finality | **100** | 95.2 |

## Why not

- A healthy fleet would lose an epoch of votes as finality returns, when the chain needs them most. Opening the ceiling as participation nears two thirds might remove that. It was not measured.
- Six scenarios that pass today fail the audit's rule of liveness.
- Each upgrade costs its member 31 slots, and the windows can never change, since two images with different windows break the proof.
- An image of v0.3.1 that signs during a short absence is a new way to slash, as it was for [the seal](sealed-plan.md#an-image-of-v031).

It would have deleted some 3,000 lines: the keeper, the TPM, adoption and the moving of plans.

## Wrong guesses

- *A process must run for W slots in a row before it may promise.* An ordinary restart then costs part of the next epoch. A majority needs no unbroken run.
- *Plan an epoch ahead.* That only moves the one instant.
- *One window is enough.* It loses to the plan between 16 and 31 slots without finality.
- *Adoption can be kept cheaply.* A confirmer must be bound as if it had signed, which brings exact plans back.
