# S1341: members that have not read a second import sign under its history

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#a-first-import-has-the-whole-history), and that entry has the second reading of the argument below.

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A first import lacks history. A second brings it, while three members' nodes stand before that block. They vote under it.

**Cause.** Their disks, nodes and linked peers are just as if no second import had begun.

**The attempt that failed.** We let an imported key plan only if its member had read the lane in this epoch or the last. Each figure is one run of whole operators in virtual time.

| | Without the rule | With it |
|---|---|---|
| The marked test | fails | fails, with a vote in the same epoch |
| Votes in the 8 epochs after a second import's switch, with all execution nodes stuck just before it | 8 | 1 |
| Votes in 10 epochs, with no second import, and two members' execution nodes down | 10 | 1 |

One vote is enough to slash, and the rule stops healthy keys. So we took it out.

**Why no fix is possible.** A member signs after its last reading, however fresh, and the switch can land in between. Until it reads again, it is in the same state as with no second import, and must sign there. The votes from before the second import conflict with that history anyway. The command [fails until they have stopped](S128.md).

**Test.** `TestASecondImportThatNoNodeShowsLooksLikeNone` passes, and has replaced the marked test.
