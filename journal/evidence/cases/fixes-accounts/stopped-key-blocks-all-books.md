# Once a stopped key's operators are gone, a new folder can book no later epoch
Kind: regression, from the fixes L761 and W763
Takes: a `pool stop`, whose committee is later switched off; then a new folder, or a lost `pool.db` in a folder that has not booked since the stop
Breaks: P24 (a lost `pool.db` is rebuilt from the log)
Seen: 2 of 2 runs, one with `--lost-store`; control 0 of 1. v0.3.0 does not have it (0 of 1)

The key was stopped from epoch 1047, and its claim released. A validator of four other operators went on earning. A report on epochs 1055 to 1058 had no rows, and one gap: "neither this folder nor the members show who held 0x949c… then: let its members answer, or book these epochs in the folder that moved it". With `--lost-store` that is the folder in which the report ran.

docs/accounts.md allows a gap for the epochs that depend on an unseen handover. Here those are all future epochs of the whole pool, for as long as the key is active with its new client. No payouts can be made for them.

Cause, by reading: `Key.Tenures` (internal/pool/survey/tenures.go) marks a stop with no certificate as `Guessed`. It is the key's last tenure, so `isInDoubt` (internal/pool/accounts/roll.go) holds with no end, and `checkHolders` fails each epoch in which the key earns or loses anything.

Fix to try: end the doubt once the stop has released the key's claim.
