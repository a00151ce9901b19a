# An epilogue for those who cannot fold a migrated lane

**2027-01-09 · holds**

**Result:** After the opening, the hot key seals one record that every fold voids. It names the present operators, and has a *dead end*: a decided takeover that keeps an entry which does not exist.

**Problem.** Two kinds of reader cannot fold the lane. v0.2.0 reads no chain, so its restored images signed with shares that had moved ([S532](../bugs/S532.md)). And a reader with no old log knew only the founders to ask for it ([W537](../bugs/W537.md)).

## What stops v0.2.0

Only the last was built. The others fell by reading v0.2.0's start check.

| Option | Verdict |
|---|---|
| Upgraded witnesses decide one more entry | No entry ends a generation without a successor's sharing, and restored witnesses could go on from it |
| The notice of a takeover, with other witnesses | It only adds a quorum that must answer. In a pool of four, three images are that quorum |
| Upgraded operators call the images | v0.2.0 takes back no start check for a takeover, so the call would come too late |
| **A decided takeover that nobody can follow** | Chosen. v0.2.0 passes no check while it seeks the kept entry. No log changes, and nobody has its hot key |

Members that are still on v0.2.0 lose nothing, since upgraded witnesses already clear none of them.

## Where it lies

| Option | Verdict |
|---|---|
| In the opening | v0.3.0 would void an opening with a new field |
| At the operators, by a call | One that is away or restored lacks it, and a new folder cannot find any operator |
| The whole old log on the chain | Gas for every entry, and nodes drop old blocks |
| **A void record under the hot key** | Chosen. Every operator keeps its body, on v0.3.0 too. It can be added to a pool that has migrated already |

A thief of the hot key can write an epilogue. It can so have a reader that lacks the old log call other addresses, and no more: the opening verifies the log, and the guardian signs the dead end.
