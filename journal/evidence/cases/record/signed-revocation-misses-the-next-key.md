# A signed `pool revoke --all` is applied with success, and the folder's delegated key goes on exiting validators
Kind: security
Takes: plain use: the revocation is signed beforehand, as the manual says; later `pool hot-key`, and `pool delegate` again
Breaks: P87; docs/automation.md: "`splitkey pool revoke --all --draft revocation.json   # sign it now; it never goes stale`"
Seen: 2 of 2 runs; control 0 of 1

`pool apply revocation.json` exits 0 and says "The log has 1 mandate", just as when it works. It has sent nothing, and the log lacks that mandate. The folder's delegation stays in force, and its key then exited a validator with no guardian. Neither `pool hot-key` nor `pool delegate` says that the file is now useless. In the control the delegation is only renewed, which keeps the key, and the same file revokes it.

The file names its keys, and `pool sign` shows them. So it need not revoke a later key, but it must not pass for having done so.

Cause: `Pool.Revoke` turns `--all` into the keys of that moment. `Pool.Apply` in internal/pool/coordinator/mandates.go drops a revocation whose keys the new hot key has revoked, and `openPool.apply` counts it as logged. Read.

Fix to try: after a revocation, name the delegations that are left, and fail if it ended none while some are left. Have `pool delegate` ask for a new draft whenever it makes a new key.
