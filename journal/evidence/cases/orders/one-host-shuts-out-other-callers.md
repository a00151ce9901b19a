# One host's flood of `/metrics` gets other hosts' connections cut off
Kind: broken promise; the limit on connections is not fair between hosts
Takes: a host that can reach the port opens some 600 connections a second. Each asks for `/metrics` 300 times, and reads nothing
Breaks: P117 (`/healthz` is 200 unless the operator hangs); docs/pool.md#watch-the-pool ("the host with the most loses its oldest")
Seen: 3 of 3 runs, two with `--operator`; control 0 of 2

At an operator's status port (`--operator`), 23 of 75 calls of `/healthz` from another loopback address were reset. At `pool serve`, 4 of 47 calls of the API were, although they had the token. That service had no `--token-file`, which may stop this flood. Idle connections, as in the control, cut off none.

Cause, by reading: `callers.enter` (internal/base/web/callers.go) counts an evicted connection until its handler ends. Slow handlers push `open` over the limit, and then each new connection is cut, whatever its host.

Fix to try: count evicted connections against their host, and past the limit refuse only the host with the most.
