# Witnesses that a rescue has replaced go on giving leases, so a halted key signs without end

**Promise.** docs/safety.md#before-a-pools-migration: "The pool sends an opening only once 2f + 1 witnesses have saved it, so they need no execution node to end a lease."
docs/pool.md#if-the-migration-is-refused: a halted key "never attests or proposes again", and upgraded holders "stop within two epochs, even with no execution node". This is S544 again, by way of M161's fix.

**How it shows.** All eight operators have upgraded. The four witnesses, which hold two keys, are cut off from the pool and the other operators. They keep their beacon nodes and their execution nodes.
The guardian runs `pool migrate` with `--gone` for each and `--accept` for their keys. The keys are HALTED, and still attest over six epochs later, when the run ends. Nobody restarts, restores, vouches or runs v0.2.0.
The command does say that the keys MAY STILL SIGN. The members' status says only that the pool's records "do not follow our copy of its witnesses' log".

**Cause.** A rescue changes the witnesses, and the opening is announced only to the new ones. `lease.hear` goes by the witnesses of the member's own copy, which are the old ones. They assent, since `openingsFor` names only an opening that was announced to them or that their fold has taken. One that they see on the lane and cannot follow (`lacksOldLog`, or `Unexplained`) is left out.

**A fix to try.** Have `openingsFor` name the wanted end of such a record, and have a member that sees one take no lease. Mind M162: a former guardian's void record must not stop the pool. With no execution node at the old witnesses nothing helps, so the documents must then except a rescue.

**Runs.** 2 of 2. In the control, the same members are cut off but are not the witnesses, and their halted keys stop. `--no-node` was not run.
