# One HTTP server with limits

**2027-01-09 · after commit 9dc43b6c · holds**

**Result:** `web.NewServer` serves the status port, `pool serve` and the invitation desk. When a port is full, the host with the most connections loses its oldest.

## The problem

Each port set its own limits, and two of the three forgot some. An outside tester took an operator from 35 MiB to 810 with bodies, to 711 with headers, and out of files with idle connections:
[X722](../bugs/X722.md), [X723](../bugs/X723.md), [M724](../bugs/M724.md).

## The options

| Option | For | Against |
|---|---|---|
| `netutil.LimitListener` | one line | A new caller waits behind idle ones. `/healthz` would time out, so Kubernetes would restart a healthy operator, and `splitkey vouch` could not get through. Argued, and not built |
| Refuse the new connection | quick | The same callers are kept out. Argued, and not built |
| Close the oldest connection of the host with the most | A probe always gets in. The desk did this already | A slow reader can be cut off during a flood from its own host |

We took the last. A caller that has shown a token keeps its place. A connection counts until its request has ended, so closing one cannot pile up handlers.

## What is not bounded

The rate of requests. A caller can keep 64 requests at work, which costs processor time.
