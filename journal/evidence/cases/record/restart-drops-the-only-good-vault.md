# A running operator does not mend a vault whose first two pages are damaged behind its first line, and `splitkey restart` drops the only good copy
Kind: lost data
Takes: a disk fault under a running operator. `keys.vault` is cut to under 4 KiB, or the two sectors around byte 4,096 are overwritten. Then `splitkey restart`
Breaks: B17, P33, and CHANGELOG.md: "A running operator mends a damaged vault from memory"
Seen: 2 of 2 runs, and 1 of 1 with `--sectors`; control 0 of 1. First in the driver's seed 42, where a random cut left 909 bytes

The operator logs nothing about its vault, takes the restart and stops. Each new worker dies with "keys.vault: it is damaged: restore it from a backup". All its shares since the last backup are gone.

Cause: `Paged.isDamaged` (internal/base/vault/readback.go) takes a file that still has a vault's first line for another vault, unless its header page or its mark page is as saved. It does not ask whether that other vault could open. The fix for `vault-with-a-ruined-start-is-not-mended` covers only a ruined first line. `checkFiles` (internal/node/operator/restart.go) does not read the vault either.

Control: the vault is cut to half its size. It is mended, and the restart succeeds.

Fix to try: count a file as another vault only if it is whole, and have `restart` refuse a vault that is neither ours nor whole.
