# Each known issue about missed duties: cured, incurable or left

The second reader is a model that wrote none of the arguments, and worked on paper unless the bug's file says otherwise. *Incurable* means that a cure would break an assumption or a promise of [safety.md](../../docs/safety.md). *Left* means that a cure exists or may, and was not built.

| Bug | Verdict | Why |
|---|---|---|
| [M1852](../bugs/M1852.md) | **cured** | a node that fails only some requests goes by its head |
| [M1161](../bugs/M1161.md) | **cured** | no fork is crossed that f + 1 fellows lack. It still shows if 2f + 1 members of a committee are deceived, lie or say nothing |
| [M2222](../bugs/M2222.md) | **cured** | a reservation lies in a file |
| [M2223](../bugs/M2223.md) | **cured** | a forwarder's claim reaches its guests |
| [M1901](../bugs/M1901.md) | **cured** | a final stop ends the pending share |
| [M2300](../bugs/M2300.md) | incurable; second-read | no target has 2f + 1 nodes before the deadline |
| [M14](../bugs/M14.md) | incurable; second-read | an old disk looks like a current one. Short reboots can be traded for other duties |
| [M15](../bugs/M15.md), [M69](../bugs/M69.md) | incurable with no TPM; second-read | a second plan would cost each reboot its epoch. With TPMs: left |
| [M68](../bugs/M68.md) | incurable; second-read | the fallback may have the only right clock. One that steps back, or is ahead: left |
| [M943](../bugs/M943.md) | incurable; second-read | a stuck node looks like one that rejects a bad chain. One that only lacks peers: left |
| [M250](../bugs/M250.md) | incurable; second-read | a stopped chain looks like an abandoned fork |
| [M165](../bugs/M165.md) | incurable; second-read | the thief has all that the owner has |
| [M421](../bugs/M421.md), [M162](../bugs/M162.md) | incurable; second-read | the false claim is a true one of another history |
| [M10](../bugs/M10.md) | curable, left | a trial passes its test, and notices fewer snapshots |
| [M942](../bugs/M942.md) | curable, left | by the new members' promise, a new rule of signing. At a refresh: incurable, second-read |
| [M190](../bugs/M190.md) | curable, left | by no marks, which costs each far vote a hop |
| [M39](../bugs/M39.md), [M1162](../bugs/M1162.md) | left | the hops do not fit our rounds. No cure is known, and nothing rules one out |
| [M25](../bugs/M25.md), [M161](../bugs/M161.md) | curable, left | each takes a new rule of the log |

These are about blocks. The verdicts are those of their files, and had a second reading only where they say so.

| Bug | Verdict | Why |
|---|---|---|
| [M4](../bugs/M4.md) | incurable where no copy fits; the rest left | before Gloas only |
| [M27](../bugs/M27.md) | incurable past f + 1 steps; the marked case left | shorter turns lose other blocks, and another protocol was not built |
| [M424](../bugs/M424.md) | the fees incurable; the block curable, left; second-read | the node builds for another address, but a block with no envelope pays nobody |
| [M1160](../bugs/M1160.md), [M2320](../bugs/M2320.md) | **cured** by reserves where all four are up; the rest incurable in part | their files say what is left |
| [M2340](../bugs/M2340.md) | curable, left; second-read | a newer block that laggards lack looks like one whose data is kept back, until they check the chain's votes for it |
| [M2701](../bugs/M2701.md) | left | it ends with the committee's last upgrade |
| [M200](../bugs/M200.md) | left, as part of M4 | receipts with a hash are no cure: a liar that reads its pieces costs 9 of 192 blocks, where a blind one costs 2 |
| [M95](../bugs/M95.md) | curable at the cost of fees; left | signed offers are no cure, since a liar can report a true bid. A trial narrows it, and loses more beside two dead members |

## Why those that are left stayed

The order is our guess of the rewards that each costs a pool. No rate was measured.

| Bug | What it costs, and what that takes | The price of its cure |
|---|---|---|
| M10 | an epoch, if two members' nodes are busy as it begins | some resumed snapshots that are noticed today could sign a conflict |
| M942 | an epoch of a key that is being moved, if a second member reboots in it | a rule of signing across two generations, with no model yet |
| M95, M27 | a block, beside f faulty members of a distant committee of 7 or more | fees, or other blocks |
| M4, M200 | a large block on thin uplinks beside a faulty member, until Gloas | erasure codes, or no round change |
| M190 | a slot's votes, beside a slashable proposer or f + 1 faults | 140 ms on every far vote |
| M39, M1162 | a slot's votes, beside two liars of seven, split heads and far links | unknown: there is neither a cure nor a proof |
| M25 | no duty, until a further member fails. The guardian mends it | a new version of the log |
| M161 | a pool of v0.2.0 must stay on v0.3.1 | a new record with a delay. Two earlier forms slashed keys or gave the pool away |

**No one design cures the five bugs of fallback nodes.** M1852 was a wrong order. M1161 fell once we asked whether a choice could land anything, and not which node is right. In M10, M68 and M943 both choices can land something, and the wrong one costs stake.
