# M185: a committee that restarted while its switch was overdue signed nothing until the handover

**Status.** Fixed for a start that keeps its pass, by the keeper's proof or by [a sealed plan](../decisions/sealed-plan.md). A start that finds neither still waits, which no rule can end: see below. Such a start is [M14](M14.md)'s.

**Found by** [the eleventh check](../evidence/eleventh-check.md), which lost 18 eligible votes.

**How it showed.** A move was logged, finality stopped, and over f members restarted once its first epoch was near. Their views showed the switch, so they were not cleared, although nobody had handed over.

**Cause.** A restored member cannot tell from the log whether it has handed over.

**Fix.** A [proven start](../decisions/kept-pass.md) keeps a pass from before the switch was due.

**A second fix was built and taken out.** Commit 85c775dd has it, with its model and controls. A handover needs finality, and a checkpoint is justified an epoch before it is final. So a switch does not count if the member and 2f others each find, as of the start epoch, that no justified checkpoint has it.

| Simpler rule | Why it slashes | Control in `model/chainlog` |
|---|---|---|
| The execution node calls the switch not final | Its finalised block can stand still, as in [W513](W513.md) | `stallByOneNode` |
| The switch is not final, though it may be justified | The answer may be from earlier in the start epoch | `stallByFinality` |
| The beacon node's head may be old | A stuck node shows no justification | `oldStall` |
| The head is busy, as for a view | A fork may have been left an epoch later than one that lacks the switch | `sparseStall` |

The head must therefore be busy since the epoch before the start, with an eighth of an epoch's blocks to spare. By the binomial distribution, a given head of a fork with a third of the stake has that under 1 time in 1,500. That cured the test, but it added to the odds that a restored member signs for a key that has moved. No duty is worth that.

**No other rule does better while the new members are silent.** Take a second run, in which finality went on without the former members, on another fork. They had handed over, and are restored. Their nodes show the fork that was left, with the same blocks as in the first run. Each then has the same disk and hears the same, so a rule that signs in the first run signs in the second, where today's does not.
The word of 2f + 1 new members could tell the runs apart where those have kept running, as in the marked test. [M942](M942.md) says what that takes. It was not built.

**A wrong guess.** The two arguments here take it that a member may hand over at any moment. A seal gives that up for an epoch, so the second run does not exist. They still hold for a disk with no seal of the start epoch.

**No rule can close the bug for such a disk.** In a refresh the new members are the former ones, so there is nobody else to ask. `TestRebootsWithoutFinalityLookLikeRestoresPastAHandover` in `model/startcheck` plays both runs for a refresh. Each member has the same disk, memory and view in both. Any pass that ends the stop in the first lets the old shares sign over the new ones' watermark in the second.

**Tests.** `TestACommitteeThatRestartsWhileItsSwitchIsOverdueSignsOn` has the seal, `TestCrashedWorkersSignOnWhileTheirSwitchIsOverdue` the kept pass, and `TestASwitchThatOnlySeemsOverdueClearsNoRestoredMember` what any other must keep.

**No cure by a vouch.** `splitkey vouch` [no longer passes the start check](S1345.md), so the stop lasts until the handover.
