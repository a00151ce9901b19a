# An upgrade's restart is refused if the shell names another folder's password
Kind: a healthy command fails; from the fix M1541. The old worker runs on
Takes: `splitkey run --password-file FILE`, and a `SPLITKEY_PASSWORD_FILE` for another folder, such as the pool's, in the shell that restarts it
Breaks: docs/operator.md#upgrade (the check goes by "the running worker's flags and environment")
Seen: 2 of 2 runs at cb1d9c49; control 0 of 1. v0.3.0's command restarts it

The command says "keys.vault: wrong password; if its file has changed since the start, give --password-file". That file has not changed.

Cause: `checkInPlaceOf` (cmd/splitkey/upgrade.go) puts `namedPasswordFile`, which includes the caller's variable, before the worker's own file.

Control: the variable is unset.

Fix to try: put only the caller's flag before the worker's file.
