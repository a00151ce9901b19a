# Seals, notes, loans, peers' clocks and ballots, on real processes

A model that wrote none of these rules tried them on loopback, on four shared cores, at 98329998 and defec57b. The drivers are in [cases/seals-and-loans](cases/seals-and-loans/) at `9c2a9575`.
**No run gave a slashable pair, a leaf with two uses, or honest partials on two values.**

## Found

| Fault | Now |
|---|---|
| `pool upgrade` advises `pool resume` after the delay. That raised the version, but wrote no record that v0.3.1 cannot read, so nobody sealed until some later record | Fixed: the command that confirms the version writes it |
| Any command with the guardian raised the version with no roll call, though an operator of v0.3.1 may have come during the delay | Fixed: the version waits, and the command says why. An admission that is confirmed in the same batch is still not asked; it has no seat yet |
| By reading: a snapshot that begins a slot or signs a booked block *before* it notices keeps, by its note, leaves that its original has used. Earlier its start dropped them all | The rule stays, and [Safety](../../docs/safety.md#snapshots) says so. Such a snapshot was Byzantine already, but only until it noticed |
| `pool add` admits an operator of v0.3.1 to a log of version 2. A move to it pays for its mandate, and then blames that operator's execution node | Fixed later: `pool add` refuses it, and `pool upgrade` waits for one whose admission waits |

## The seal

`seal.py` has a handover fall due in a sealed epoch. Other images of all four members run in it, with a node that allows the handover, and then the sealed disks return.

| The pool | The other image | Handovers | The disks that return |
|---|---|---|---|
| upgraded before the switch, in two runs | the sealed disk, an older one, one with no store, v0.3.1 | none | pass by the seal, and vote |
| made by this release | the first three, and its first disk | none | the same |
| upgraded after the switch, or never | v0.3.1 | all 24 | do not pass, and do not vote |
| never, in a build that seals regardless | v0.3.1 | all 24 | **pass, and vote over their limit** |

In each, the move ended within two epochs of the true source's return. Our first driver could not see the planted bug, since the new members showed the restored disks their certificate. It now stops them; the new pool and the first of the two runs are from before that.
A fleet of v0.3.1 upgraded one by one, and all six keys voted after each step.

## Drawn faults

`drawn.py` made 22 runs, each with a liar, and most with more than f faulty members: 1,300 faults, 18,703 honest partials and 1,440 uses of leaves.

| Family | Runs | Remarks |
|---|---|---|
| stalls, restores and frozen nodes under Izar | 6 | Blocks land after stalls of all three honest members. With restores, few duties land, so those runs show little |
| loans, beside wrong clocks and large envelopes | 9 | Loans were counted in five. A member with no node lent at 450 ms behind, and never at 900 ms or more |
| restores with wrong clocks, over routes that flap | 4 | The node's clock was always right |
| ballots with split heads; two as v0.3.1 is upgraded | 3 | Beside lags longer than the deadline, 304 and 312 of 344 eligible duties landed; v0.3.1 landed 312 |

The audit failed seven runs, all on liveness: the three with such lags, one with no eligible duty, one in a slot in which we overloaded the cores, and two in which a member that had started got no view.
There the pool owed most blocks, and had missed them. The simulated chain still finalised, so no plan was sealed either. We first blamed the links.

## The grey cases

One run of each at dbd68e5a, and an earlier one at defec57b, beside our own load. Blocks, and possible attestations:

| Case | dbd68e5a | defec57b |
|---|---|---|
| a stall under Izar | 39 of 39; all | the same |
| a broken route; two | 18 and 18 of 18; all | 18 and 17; all |
| slow nodes; a slow link | 19 and 20 of 20; all | 20 and 20; all |
| two nodes freeze | 20 of 20; all | **18**; all |
| a sparse chain | 22 of 22 possible; all | 21; **1,068 of 1,080** |
| a lagging node beside a dead member | 20 of 20; **128 of 160** | the same |
| two lagging nodes | 20 of 20; **128 of 160** | **18**; the same |

The laggards' attestations are lost in each epoch's second and third slots: [M2300](../bugs/M2300.md).

## Only read

Resumed memory, for which a pause and a clock that falls back stood in. A member whose clocks are all behind. A lender at a handover. Notes beside v0.3.1. A ballot's join with a later round was run only as the draws brought it about.
