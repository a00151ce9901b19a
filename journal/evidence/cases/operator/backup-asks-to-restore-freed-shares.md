# After leaving a pool, `backup` says to keep and restore a file whose shares were freed
Kind: wrong answer
Takes: plain use: a pool exits and frees its validators, and the operator runs `serve --stop` before its next backup
Breaks: P145; docs/operator.md: "When the log says `erased the shares`, take a new backup and destroy the older ones"
Seen: 2 of 2 runs; control 0 of 1

The backup exits 1: the old file "has shares or signing limits that keys.vault lacks, so it may be the later of the two. Keep it, and restore it if this operator is back from an old disk". By the code, a timer that writes to one name fails from then on, also for the operator's other pools.

Cause: `Contents.Outdates` knows that a share was freed only from the pool's log, and `logkeeper.StoredLogs` passes over `NAME.json.stopped`. Read.

Fix to try: read the stored logs of stopped pools too, here and in `ExpectedKeys`.
