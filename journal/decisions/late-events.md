# A proxy that holds events back

**2027-01-05 · commit b22648f · holds**

**Result:** Once a stream misses a block, the operator polls that node's head every 100 ms until each slot's block is there. Behind a default nginx, attestations were done 0.51 s into the slot, where they had waited until 2.0 s.

**The problem.** nginx buffers a proxied answer, and an event stream is one endless answer. With all four members behind nginx 1.22.1 as it comes, and each block at 0.5 s:

| | When the last attestation of each slot was done, in ms | `status` | `doctor` |
|---|---|---|---|
| `cfc4093` | 2005, 957, 2008, 2004, 2004, 983, 2006 | ready | ok |
| `b22648f` | 2005, 513, 520, 514, 520, 515, 513 | names the cause and the cure | the same |

The wait was 2 s in that run, and is 4 s on Ethereum. The old code did notice the missed blocks. It replaced the stream again and again, and fetched all duties each time.

| Option | |
|---|---|
| Only warn | The votes stay late until somebody reads the warning. Not built |
| Ask for attestation data until it names a new head | Prysm keeps its first answer for the slot. Not built |
| Always poll | Some 20 requests a slot for every operator, for the fault of a few. Not built |
| Poll `/eth/v1/beacon/headers/head` | Prysm hashes the whole block twice for each answer. Not built |
| **Poll `/eth/v1/node/syncing` after a missed block, and read the header once** | Chosen. 64 such requests in the whole run, where the old code made 36 |

- A polled head names no dependent roots. So the duties are fetched again whenever a head does not build on the last one.
- Polling ends only after three prompt events in a row. The event that fills a buffer does come at once.
- A late stream is opened anew every 32 slots, since a reloaded nginx keeps its old setting for an open connection.
- `doctor` has to wait for a block. Late headers prove nothing, since Lodestar holds its own back until the first event.

**What failed.** A small buffer passes each event on when the next one comes, so the stream is never quiet, and always a slot late. An event from the slot before is now checked against the node's head.
We first did that for any old event, which kept ending the stream of a syncing node.

A held event for the known head was at first passed on. It raced with the poll that found the next block, and put the head back in 19 of 200 runs of the test. Such events are now dropped.

**Wrong guess.** We first put one member behind nginx, and the old code showed no delay: it asked for data as soon as a peer had begun. That early request hid this fault, and was a fault itself.

**On Prysm 7.1.6**, a reload moved one of seven operators behind nginx during `devnet interop`. It missed no duty, and its status named the cure.
`doctor` warned for that nginx, and said ok once `proxy_buffering off` was set.

**gzip.** We sent no `Accept-Encoding`, which allows any. We now send `identity`, and read gzip all the same, since a shared cache may ignore the header.
An answer's limit holds for the compressed bytes and for the plain ones. An error's text is decompressed before its secrets are masked.
