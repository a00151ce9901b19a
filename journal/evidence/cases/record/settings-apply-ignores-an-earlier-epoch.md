# `pool settings apply --from-epoch` says "applied", and the blocks go on paying the old fee recipient
Kind: lost data or money
Takes: plain use: a file is applied for a later epoch, and then again for an earlier one
Breaks: P108, P85; `pool settings apply --help`: `--from-epoch` is "the first epoch of all but the customers"
Seen: 2 of 2 runs; control 0 of 1

Two validators get their own fee recipient from 6,750 epochs ahead, a month on Ethereum. The owner corrects the date: the same file, with `--from-epoch` seven epochs ahead. That exits 0 with `"applied": true` and "0 changes", and names no epoch. Every block from the asked epoch on pays the old address. The command should order the earlier epoch, as `pool policy 0xKEY` does, or refuse, as `--customers-from` does.

By the code, the same happens with no `--from-epoch` in the second command, and after an offline guardian's draft, which begins a day ahead.

Cause: `settings.List` in internal/pool/settings gives each row the last scheduled policy, and `compareSettings` holds the file against that alone. So `ApplySettings` gets no change. Read.

Fix to try: compare each cell with every policy from the first epoch on, as `ownpolicy.Change` does.
