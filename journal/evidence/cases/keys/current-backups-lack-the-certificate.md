# Newcomers that are restored from current backups hold all shares of a key, and it can never sign, move or exit
Kind: lost data or money
Takes: a move to all-new members; the former members leave; all new members are restored; `pool.db` is lost, or the command was interrupted after its switch
Breaks: B17, P146, P148; P24 ("a lost `pool.db` is rebuilt from the log") and P59
Seen: 3 of 3 runs, two of them with `--lost-cache`; control 0 of 1

A newcomer warns of `needs_backup` as soon as its share is dealt, about four epochs before the handover. A backup made then says "the shares of 0 validators", and ends the warning for good: the certificate brings no new one. The former members erase their shares, and are shut down.

After `splitkey restore` at the four new members, each says "ready" with "Validators 0" and no warning. No key attests. `pool status` shows generation 0, and `pool resume`, `refresh` and `exit` all fail, since they wait for the former members. With `--lost-cache` the move has succeeded and `cluster.json` is in the folder, with both certificates, but none of those commands takes them from it. With `--kept-cache` the keys also stop, until a person runs `pool resume`.

Cause (read): `sharedb.Contents.Fingerprint` is the same for a pending share and a certified one, since certificates "come back from peers". A resharing's certificate is in no log. It lies only in vaults, `pool.db` and `cluster.json`. Without it a share signs no duty, does not deal (`shareToDeal`), and signs no exit (`Contents.Of`).

Fix to try: count a share's certificate in the fingerprint. Have the pool read certificates from `cluster.json` before it writes that file again. Let a pending share whose switch is final sign an exit, and warn of one that is long overdue.
