# S1341: members that have not read a second import sign under its history

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A first import lacks history. A second brings it, while three members' nodes stand before that block. They vote under it.

**Cause.** Their disks, nodes and linked peers are just as if no second import had begun.

**Why no fix is possible.** They must sign where there is none, since their check has passed. To demand a fresh reading for each vote would only shorten the gap, and would stop imported keys whenever the nodes are down. The votes from before the second import conflict with that history anyway. The command [fails until they have stopped](S128.md).

**Test.** Expected to fail: `TestASecondImportsHistoryHoldsAtMembersWhoseNodesStandBeforeIt`.
