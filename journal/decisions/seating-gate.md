# Committees are checked when they are dealt

## Problem

A committee was checked once, when it was chosen. A plan or an open mandate can wait for days, and the next command dealt it whatever had changed. Outside testers showed that in five commands: [W900](../bugs/W900.md), [W901](../bugs/W901.md), [W902](../bugs/W902.md), [P903](../bugs/P903.md) and [X659](../bugs/X659.md).

## Options

| Option | Result |
|---|---|
| Note in each mandate which command drafted it | Not built: it changes an entry of the log, and so the fold's version |
| Refuse every open move that this run has not drafted | Not built: no interrupted command could be repeated |
| One gate before each dealing, and a command owns the moves that have its shape | Chosen |

## Choice

`planner.Gate` holds each newcomer to `--leave-out`, the bars and the hard labels. `replace` owns a move that changes only its leaver's seat, `resize` one that keeps all the members that it can, `create` the keys of its plan, and `import` its keys. A command exchanges members only there, and prints each exchange. Any other misfit is a `conflict`.

A smaller committee can need newcomers, for its labels. So `resize` deals any open move to the smaller size that passes the gate, and prints it.

## Wrong guesses

- The gate first refused a full operator too. That failed a whole plan of which half had room (`TestAnOperatorKeepsToItsOwnConditions`). An operator enforces its own capacity, so a full one is exchanged where another fits, and otherwise tried.
- The first `pool create` exchanged a silent member at once. One restart would then change committees that a person had just read (`TestAnAbsentMemberFailsOnlyItsOwnCommittees`). Now only the repeat does.
