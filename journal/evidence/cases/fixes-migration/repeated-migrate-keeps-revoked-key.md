# A second `pool migrate` says that it replaces the hot key, and a revoked key works on
Kind: wrong answer
Takes: a pool that v0.3.0 has migrated with X534, and the changelog's advice to migrate once more
Breaks: CHANGELOG.md: "`pool migrate` always replaces the hot key"
Seen: the false message in 2 of 2 pools; the thief's key in 1 of 1 runs. The control did not run to the end. v0.3.0 has X534, but not the message

The command prints "A migration replaces the hot key, so back up pool/pool.vault". The vault is unchanged, and the thief's `pool resume` exits 0.

Cause: `migrateAgain` in internal/pool/coordinator/migrate.go makes no key, and `sayMigrated` in cmd/internal/poolcli/migrate.go prints the line whenever the folder has the hot key.

Fix to try: print it only after a new opening. Tell pools that v0.3.0 has migrated to run `pool hot-key`.
