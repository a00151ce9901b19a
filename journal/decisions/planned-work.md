# Planned work: the ordinary stop, and the reload

**2027-01-05 · commit 130e57d · holds**

**Result:** SIGTERM waits for the slot's duties, and near an epoch's edge for the next plans. In 896 runs, a committee that stopped and started lost only the slots of its absence and the next. Beacon nodes and most settings change with no restart.

**The problem.** A process does not own the epoch in which it starts, and follows only the plans on its disk ([epoch-plan](epoch-plan.md)).
All four members, restarted 0.9 s before an epoch's edge, landed 0 of 31 attestations, where a plain client lost none. Without finality they then land nothing until a person vouches.
Any rule that survives every restore has such a moment, so we keep planned work away from it.

## The stop

The test stops all four members at one moment, and starts each 5 s after its own exit. It runs in virtual time, with Ethereum's slots.
It wants every duty, but those of the slots of the absence and the next. These runs cover 21 phases, in an epoch's ninth, last and first slots, with and without finality.

| Option | Runs that fail, of 42 | |
|---|---|---|
| Exit at once, as before | 8 | With finality, a failing run loses the epoch's attestations. Without, it loses all of them until the run ends |
| Wait for the slot's duties | 6 | The duties of an epoch's last slot end just before the edge |
| **Also wait for the next plans, in an epoch's last two slots** | 0 | Chosen |
| Write the next epoch's plans before leaving | | Its source is not known yet, and rule 1 allows a plan only during its epoch. Not built |
| Leave a note of a clean stop, and trust the disk after it | | A backup would hold the note too. Not built |

`make stops` runs the chosen rule at 224 phases, with and without finality, and with absences of 0.1 and 5 s. All 896 runs passed at `130e57d`.

The first two options are the third with one condition in `driver/stop.go` changed, so they have no commit of their own.

- **Why two slots, and four.** Plans are written in an epoch's first slot, or in its second if the source is in doubt. From the start of the last slot but one, that is four slots.
  A stop that begins any earlier leaves 24 s before the edge. Where two slots last under 7 s, as on test chains, the last three slots count as near.
- **It leaves as soon as its part is done**, and not at the slot's end. A start before the slot's last second or so then loses nothing at all.
- **Recovery answers one question**, `Planned(epoch)`, from the plans that are written and synced. Safety does not depend on the answer.
- **The devnet sends two signals**, so that a scenario's absence keeps its timing. They are SIGTERM and SIGINT, since the kernel may merge two of one kind.

**Left out.** A stop does not wait for a proposal in the next slots. That wait could end near the edge, with too few of its four slots left for the plans.

## The reload

| Option | |
|---|---|
| Watch the file | A half-written file can be a valid one with fewer nodes, and nobody is there to read the refusal. Not built |
| SIGHUP alone | The sender learns nothing. It is kept, since service managers and habits expect it |
| **`splitkey reload`, over the status port with its token** | Chosen. It prints what changed, and exits 1 if the file was refused |

- **A new list of nodes is tried first**, by a client of its own. A typing error in the only URL, or a spare whose clock is wrong, would stop the signing although the file parses.
- **A node that stays listed is the same node**, with its stream and its clock's reading. Its id is never reused, since recovery knows clocks by it.
- **Four settings need a restart.** `max_clock_skew` placed the start, `deadline` times the chain and the links, `listen` is what peers know from the operator record, and `password_file` is read once.

All four members added, removed or replaced a node 15 times in 100 slots, also 12 ms before an epoch's edge. With and without finality, no member missed a duty (`TestAddingAndRemovingNodesLosesNoDuty`).

**What failed.** At first only the beacon client forgot a removed node, and recovery kept its clock as a witness.
So removing a spare with a wrong clock, which is the runbook's cure, left 0 of 6 duties landed. Recovery now forgets a node that is no longer listed.
