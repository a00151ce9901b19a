# A sealed plan passes the start check

**A plan can promise that no image hands its key over in that epoch. A start that finds such a plan needs no view of the log.**

## The problem

After a start a member must rule out that its disk is from before a handover. A view of the log does that, but needs finality or blocks in half of the slots, and no switch that is due.
On a chain like Holesky's, with no finality and few blocks, two members that restarted for two slots signed nothing from the next epoch on: 0 of 384 votes and 0 of 8 blocks, where plain clients land all. [M185](../bugs/M185.md) is the same with an overdue switch.

## The options

| Option | Result |
|---|---|
| Notice: a handover needs the plans of two epochs to announce it | Safe in the bare model. But a member that has handed over plans no more, one whose switch is due cannot plan, and queued keys have no plans. Each blocks a handover for good |
| **The seal: a plan promises no handover, and a handover needs no plan** | Taken. A handover waits for one epoch at most |
| Seal on one old source | A reboot across the handover's edge then cost an epoch, and two existing cases failed. So the plan before must have an old source too, and a start that finds that one new may hand over |
| A seal of two epochs | Safe, and would save the blocks of members that are away across an epoch's edge. Their votes are lost anyway, to [M14](../bugs/M14.md), and it doubles the wait |
| Drop the keeper's kept pass for it | No. Only that covers [M942](../bugs/M942.md), and a proven start across an edge |

[`core/recovery`](../../internal/core/recovery/doc.go) has the rule.

## An image of v0.3.1

That release keeps no promise. The new program seals, an image of v0.3.1 hands over, and the sealed disk returns, all in one epoch: both generations sign. The first form only assumed this away.

| Closure | Verdict |
|---|---|
| Raise the store's version | It stops the old program on the new disk, but an image brings its own |
| The marks of this release's pool program, or requests of version 6 | They are in the pool's folder, its store and its calls. The log has none of them, and a handover needs no pool |
| Peers give no word to an old program in a sealed epoch | A handover needs 2f words, which f liars and f restored members give |
| A new kind of switch, which is void for v0.3.1 | Worse: its images would see no switch, and pass their start check |
| **Version 2 of the fold, with the same rules** | Taken. v0.3.1 stops reading at a version that it lacks, so it never has a later switch as final |

A member seals only for a generation that no earlier switch ends. An old pool gets the version by `pool upgrade`, which needs the guardian and the delay, and refuses beside an operator that would be shut out.
A new pool would wait a week for that, so its definition names the version if all of its operators' records say that they read it. v0.3.1 refuses such a definition whole.
The record says so in a field that our own build treats as unknown too. A typed field would have split the fold: v0.3.1 takes any value for it in an admission.

**A wrong guess.** We took the raising record for the end of v0.3.1's reading. Until another record follows, that release still has views, and so passes its start check. It does not matter for a seal, but it does for leaves. So the first *unreadable* record counts, and `pool upgrade` writes one.

## What it costs

A handover waits only in a sealed epoch, or after a start that neither owns its epoch nor has one of its last two plans. If other members have stored limits meanwhile, the key misses that epoch.
So two members that are away for over an epoch, and return with their switch due, hand over one epoch later than before. Their disks look like old images of members that have sealed it. We learnt that from an existing test, which now has both results.
A generation whose switch v0.3.1 can read is never sealed, so its handover never waits. A pool that has not upgraded thus loses nothing either.
The first two epochs without finality have no seal, and nor has a start across an epoch's edge. A pool that has not upgraded gains nothing.

## Checks

`model/seal` follows one giver through two generations, with any image, vault and program. It holds, and each of its 15 controls slashes. Beyond the traps that were known, it found one that takes two generations: a seal must follow a plan of its own generation.
The rule that a vouch forbids a seal is gone, since a vouch no longer passes the start check.

| Run, with no finality on a sparse chain | Before | Sealed |
|---|---|---|
| Two members restart for two slots, as real processes, one run | nothing from the next epoch on | 1,080 of 1,080 possible votes, and 22 of 22 blocks |
| The same and then all four, in virtual time | nothing from the next epoch on | every duty after each return |

`TestARestoredSealPassesNobodyWhoHasHandedOver` restores all four former members to a sealed disk. If a seal refuses no limit, that slashes.
