# S76: operators that have an unknown takeover run and answer, and a key is still imported twice

**Status.** Fixed. These were four ways round the fix of [S31](S31.md).

**How it showed.** A key was imported after a takeover. The pool's folder and the guardian's key went back to before that, so no note was left.
The takeover's four witnesses ran and answered, and nobody lied. Yet `pool import` gave the key a second committee:

1. The old folder had taken over again. They refused that, since they had retired one of its witnesses.
2. The folder was from the takeover's delay, and the guardian had cancelled it there. `pool cancel` did say that this might be too late.
3. They had gone on to a second takeover, under a new guardian, and the folder had retired them.
4. The old folder had named a new guardian.

**Cause.** A shown takeover counted only if it was the operator's last, later than ours, not cancelled, and signed by our guardian. An operator that refuses our takeover has dropped nothing, so it lists nothing.

**Fix.** The gate fetches the whole log of each operator whose head names a takeover that our log lacks, and checks it from the first entry. Its entries go to the dropped ones, and its takeovers are noted.
A liar can show only what was really finished. An import does so for the retired operators too.

A branch gets no note if our log has replaced its guardian since the fork: that key may be stolen, and with three operators that have left it could shut the gate for ever.
Once an operator has shown it ([S97](S97.md)), no mandate is drafted for a key that it has dealt, unless that key is risked. Its entries count like other dropped ones once a takeover of ours has overruled them.
The mender and `pool resume` draft nothing, so such a branch did not hold them: see [S96](S96.md).

**Cost.** Each command that gives seats reads such a log again. A liar that claims one can hold the command for two timeouts, and for the time that the log takes at 128 KiB a second, up to twenty more.
An import now also sends the log to the retired operators that answer.

**Tests.** `coordinator/rivaltakeovers_test.go`. These run no chain. `noted.pml` has the first case as `ONLY_A_LATER_ONE_IS_SHOWN`.

**Attacked**, by running. `pool replace` passed a branch that it could not note: [S90](S90.md), fixed. By reading, an operator whose log cannot be fetched in time counts as silent, which is part of [S31](S31.md).
