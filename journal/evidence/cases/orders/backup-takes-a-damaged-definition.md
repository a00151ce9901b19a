# `splitkey backup` replaces a sound backup with one whose restore fails
Kind: broken promise. No share is lost
Takes: a damaged `pools/tidewell.json` at the time of a backup
Breaks: P144 (a backup has the definitions), P147 (one backup rebuilds an operator with no network)
Seen: 2 of 2 runs; control 0 of 1

The backup exited 0 with no word of the damage, and replaced the earlier file. `splitkey restore` of it exited 1 with "this pool definition is damaged". It did write the vault, but the folder serves no pool until somebody gets the definition elsewhere. The restore's advice never to vouch is not printed either.
A stray `pools/._x.json`, as macOS leaves on a copy, failed the restore too, in one run. An earlier tester had read this as a lead.

Cause, by reading: `filesToEnclose` (internal/node/operator/backup.go) copies the bytes unchecked. It does so for a migrated pool's old log too, which is on no chain; that was not run.

Fix to try: load each definition and old log first. If one is damaged, say so, and replace no file that has a sound one.
