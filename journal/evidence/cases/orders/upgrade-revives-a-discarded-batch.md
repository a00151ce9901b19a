# After the upgrade, a repeated batch makes validators that were discarded on v0.3.0
Kind: wrong answer, which can cost deposits; from the fix W672
Takes: on v0.3.0, a delegated batch loses keys to `pool replace`, and the owner runs `pool discard`. After the upgrade, a script repeats the batch
Breaks: P82 (a repeat names the same deposits with `"new": false`), P151
Seen: 2 of 2 runs; control 0 of 1

v0.3.0 called the batch done with 1 validator. The same command with the new programs exited 0, made 4 more with no guardian, and named their file as `"new": true`. An owner who had ordered those under another name would stake 128 ETH twice. The changelog's list of what v0.3.0 may have left does not have this. An earlier tester had read a part of it as a lead.

Cause, by reading: `everOrdered` (internal/pool/coordinator/batch.go) orders again whatever the log has dropped, unless the folder has a note of a discard (L691). v0.3.0 wrote no such note.

Fix to try: order again only keys whose order this release has noted, and fail others with `conflict`. At least name the case in the changelog.
