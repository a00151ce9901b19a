# A withdrawal that another folder of a shared store repeats is called new
Kind: wrong answer; minor, since the ether goes to the withdrawal address
Takes: two folders that share a store, and the same `pool request withdraw` in each before it is sent
Breaks: docs/automation.md#repeat-a-command (a repeat names the same requests, with `"new": false`). The manual does not say that this holds only within one folder
Seen: 2 of 2 runs; control 0 of 1

Both folders wrote the same set, each with `"new": true`. A script that sends what is new would withdraw twice.

Cause, by reading: `requests.Write` (internal/pool/requests/files.go) looks only in its own `requests/`. The table of the pool's folder does not list that either.

Fix to try: note each withdrawal's digest in the store, as for deposits. Or state the limit.
