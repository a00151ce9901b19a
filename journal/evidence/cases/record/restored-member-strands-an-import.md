# If one member is restored during an import, every repeat of `pool import` fails, with advice that does not apply
Kind: broken promise, wrong answer
Takes: one member of four is restored from its newest backup between the dealing and the end of `pool import`
Breaks: P81 (a command, run again, finishes what is left), and the command's own "the same command tries them again"
Seen: 2 of 2 runs, with three repeats each; control 0 of 1. Also five tries in a row in the driver's seed 31

All four members answer, and the key attests on three shares. Each repeat exits 1: "bring the silent ones back, or import it again with --without for each that is dead". Nobody is silent or dead. The command has the whole key, and deals no share. Meanwhile the committee bears no fault.
`pool refresh KEY`, which the message does not name, ends it: the next import exits 0. That works only once the doppelganger check is over (P53).

Cause: `checkHolders` (internal/pool/keyjob/finish.go) demands every member's share of generation 0, while a repeat deals again only if too few shares are left to sign. The branch for a created key names `pool refresh`; that for an import does not.

Control: the member is killed at the same moment, and keeps its disk.

Fix to try: succeed with a note if a threshold holds shares and the others answer, or deal again. At least name `pool refresh`.
