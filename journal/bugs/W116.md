# W116: after a dropped refresh, the status advised members to restore a backup

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** A takeover dropped a refresh that was finished. The members signed on with the new shares. The pool said that they had none, and could not sign, and each member's status advised a restore, which could lose the only copy. Breaks P55 and P59 of [the promises](../evidence/promises.md).

**Cause.** Both looked only for a share of the log's newest generation.

**Fix.** A member with a share of a later generation lacks none, and tells the pool so. The pool's finding is `later_share`. It advises `pool apply --dropped`, and says that it is not known whether the validator signs.
A tester got round that with a dropped move, whose leavers have no later share. They now say the same.

**Cost.** One optional field in a holding.

**Tests.** `TestMembersWithSharesOfADroppedRefreshLackNone` and `TestMembersThatLeftByADroppedMoveLackNoShare` (`internal/pool/coordinator`).

**Attacked** afterwards, with real processes. After a dropped refresh the statuses were right. After a dropped move, the pool and the leavers still advised a restore. At `7febbd1c` that run gives `later_share`, and no such advice.
