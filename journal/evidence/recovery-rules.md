# Changes to the rules of recovery: which are safe

**2027-01-05 · commit c99aaf23 · holds**

**Result:** A few changes to the rules of `internal/core/recovery` were safe in a search for slashable signatures, and most of the obvious ones were not. Three losses of duties have no cure while any disk may be old.

The search was a program written apart from the product, and is not in this repository. It was exhaustive at f = 1 within its bounds, and took random walks at f = 2.

The f liars have signed, confirmed and reported everything. There is no consensus, and a member writes any plan that the rules allow.
Any member starts at any time, any number of times. It finds any plan and any forecast that it ever wrote for the epoch, or none, and an empty store.
Reports and confirmations never expire. A lowest source falls as soon as rule 5 allows, and a trace does not show that.

Left out: two heads within one slot, blocks, vouching, wrong clocks beyond `-lag 1`, and the epoch of a signing limit.
With `-lag 1`, two epochs are searched in full only if all plans name one slot. States are kept as 64-bit fingerprints.

Each word below names one change to the rules of `c99aaf23`.

| Safe | |
|---|---|
| `handover` | Members give signing limits. |
| `keep-adopted` | A member without a plan of its own writes the plan that it adopts, even in its start epoch. |
| `forecast` | An epoch's *opening* is its first `-k` slots. The process that runs as the opening ends writes one forecast of the next epoch's plan. In an opening only the forecast is written. A start in the opening takes the forecast as its plan. |
| `own-slot`, `own-slot-high` | For a validator, the opening ends at its forecast slot: always; if the forecast has the highest source. |
| `move-later` | The owner moves a plan to a later slot, once the old slot is past, if it has not signed, confirmed or adopted in the epoch. |

| Unsafe | |
|---|---|
| `own-disk-counts`, `few-reports` | After a start the lowest source falls by 2f reports and the disk; by f+1 reports. |
| `disks-report` | All others must answer, but a restarted member reports what its disk shows. |
| `last-epochs-plan` | A start in an epoch's first slot goes by the plan for the epoch before. |
| `announce` | 2f others sync a notice of each rise an epoch before, and never forget it. f+1 reports then suffice. |
| `pause-is-no-start` | A pause keeps the lowest source and the epoch's ownership. Only a snapshot of memory breaks this. |
| `few-confirmations` | f+1 confirmations let a member adopt. |
| `raise-source`, `lower-source` | The owner changes the source of a plan that it has not used. `no-reports` keeps reports out of the trace. |
| `no-wait` | A process without a forecast writes in the opening. |
| `late-take`, `take-early`, `take-past` | A start takes the forecast: one slot after the opening; before the epoch has begun; although its slot has come. |
| `rewrite-forecast` | A process that started after the opening writes a forecast too. |
| `low-forecast` | A forecast keeps to the lowest source, but not to this epoch's plan, which may be unwritten. |
| `any-source` | The forecast names only the slot, and the node names the source. |
| `move-early`, `move-confirmed` | A plan is moved before its slot is past; after it was confirmed. |

`goal-take`, `goal-take-low` and `goal-move` fail once all honest members have signed under a taken or a moved plan. They show that the rule is reached.

## What no rule can cure

These arguments are for bugs [M14](../bugs/M14.md) and [M15](../bugs/M15.md). Each of those files says what a second reader has found.

**Fenced without finality.**
In run 1 the source stands at s. Member 4 is dead, and member 2 is off across a validator's slot in epoch E.
In run 2 member 3 lies, 4 is alive, and 1 is cut off from 2 and 4. The nodes of 2 and 4 show that finality has resumed, so 2, 3 and 4 sign source E - 1.
They must: to them only member 1 is down. Then 2 is put back to its earlier disk, its node returns to s, and 4 is cut off.
Members 1 and 2 have the same disks, clocks and messages in both runs. A rule that signs s in E + 1 in run 1 signs a surrounding vote in run 2.
The only way out is not to sign a risen source for as long as an absence may last. That loses duties with no fault at all.

**Away across an epoch's edge.**
In run 1 the members are off from before epoch E until its slot t. Their disks name a later slot x, and they should sign there.
In run 2 they meanwhile ran from empty disks, their nodes listed the validator before t, and they signed. Then the first disks were put back.
At slot t the runs look alike. So each slot of absence that a rule forgives is a slot in which a member without a forecast must not sign.

**A reshuffle, or a new source.**
In run 1 the plan names slot 10. All are off from slot 1 to 6, keep their disks, and must sign in slot 10.
In run 2 a reorg moves the validator to slot 5, and they sign there. In slot 6 their disks of slot 1 are put back, and their nodes show the old branch.
In slot 6 the runs look alike, so following the reorg is a double vote. For a source, let run 2 sign a higher one: the old source in the next epoch then surrounds it.
`move-later` wins back about half of a reshuffle's loss. It has been built, [with a slot's more wait](../bugs/M15.md).

## The forecast, as tried

1. The process that runs as E's first slot ends writes one forecast of the whole plan for E + 1. Its source is at least that of the disk's plan for E, or E - 1 if there is none.
2. In an epoch's first slot, no plan but the disk's forecast is written. A process without one waits for the second slot.
3. A start in the first slot takes the forecast's source as its lowest source. It writes the forecast as its plan once the epoch has begun.
4. If a forecast has the highest source and names the first slot, that validator goes by the rules of c99aaf23.

It was not searched together with clearing, where a plan on the disk shows that its member was cleared.
In virtual time, with a run's first epoch exempted by hand, it landed every possible duty of M14's six scenarios.
`scenarios/costs/finality-comes-and-goes.yaml` fell from 432 to 424 of 432. `scenarios/costs/away-two-slots.yaml` (174 of 414) and `scenarios/costs/restart-as-finality-stops.yaml` (175 of 423) did not change.
