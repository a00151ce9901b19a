# M104: `pool import` could not mend a stopped key, if a resharing was open or a member was dead

**Status.** Fixed. **Found by** the sweep of 10,000 drawn histories.

| History | How it showed | Cause | Fix |
|---|---|---|---|
| 2,002,227 | Five members of seven had lost their first shares. The staker tried a refresh, which cannot be dealt. From then on each import failed with "it holds no share" | Any open move kept an import from dealing again, and from the owner's last word | Only an open import or stop does. The log postpones the resharing, as it always could |
| 2,003,664 | A second import was logged and interrupted. Two members signed with the first, a restored one waited for the second, and the fourth was dead. Each import said "it gets no later start" | The dead member counted as one that may sign, which made a threshold | If some members wait, at most f are silent, and those that answer cannot sign by themselves, the import is renewed. Those then stop the committee by taking it |

After such a renewal the command fails if the old certificate did not cover the history, and says that the members may have signed under it. The key signs once its check has ended.

**Cost.** If the silent members do sign, that import stops the key for the three epochs of a check. While a history that only the log has is still ahead of the chain, the import refuses as before, since that one may be [a thief's](M56.md).

**Tests.** `TestAnOpenResharingDoesNotKeepAnImportFromDealingLostSharesAgain` and `TestAnInterruptedImportAndADeadMemberStrandNoKey` failed first. Both histories pass.

**Attacked.** Nothing was found. With real processes, two members lost their first shares, and a refresh, a move or a replacement was left open. Each time the import mended the key, and `pool resume` then finished the move.
The second case was run with the fourth member dead, and paused. Both imports were renewed, said that the members had signed, and the key voted again. No run had a double vote. A member that lies was only read.
