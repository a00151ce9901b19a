# J9: The histories' judge fails two histories in which the operators keep the rules

**Status.** Fixed. Both mistakes came with [J3](J3.md). Each history was traced with every member's limit, plan and clearing.

| History | What the trace shows | Fix |
|---|---|---|
| 2,001,551 | All four witnesses were restored while the fifth operator was off, were cleared, and planned epoch 14: that is [S26](S26.md). Three started again in that epoch. They were not cleared, and could sign only by those plans | A process that has only found its plan is judged by the clearing of each process that wrote it. One that is cleared is judged by its own, as before |
| 2,005,253 | Three restored members handed over at a fellow's request ([M1](M1.md)). They had that limit before any certificate, and had neither a plan nor a clearing. The judge took the limit for a certificate's, which must hold without the clearing | A limit also counts as a member's own if its key manager has set it in a handover. A restore takes that back, with the vault |

**Cost.** None. No excuse is new.

**Tests.** `TestTheJudgeFollowsAFoundPlanAndAHandoverThatWasPassedOn` (`internal/lab/histories`) runs both.
With the mended judge, 7 of 24 histories of old disks fail if the doubts of [S1](S1.md) are taken out, and 3 without the stop of [S8](S8.md).
