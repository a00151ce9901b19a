# A peer announces its new frames in its certificate

**2027-01-10 · holds**

**Result:** The links stay at version 11, and new frames can still be added. v0.3.1 gets no byte that it reads.

## The problem

A new frame used to raise the links' version. A trial of version 12 showed why that must end: a listener says hello first, v0.2.0 refuses 12, and so it never gets the answer that stops it.
Three restored images of it then signed for 13 of 32 keys, against 0 of 32 with version 11. But v0.3.1 counts a frame that it does not know as malformed, so a sender must know who reads what.

## The options

Only the last was built. The others were judged by reading v0.3.1's code.

| Way | At v0.3.1 | Why not |
|---|---|---|
| a new signal | ends the link | |
| an unasked pong, with the tags as its argument | moves `aliveAt` | can make a restarted peer look like a twin |
| a ping with the tags as its argument | is echoed | 24 bits, and the echo must be told from a real pong |
| an optional field of the profile | is kept and ignored | A profile belongs to a peer, not to a link. It can be lost or overtaken, and after a downgrade the stale one lets new frames out until the next arrives |
| a first frame under a retired tag (2, 6 or 8) | is dropped in silence | For one trip a link is up with nothing known, so frames must be held or lost. The links would have to read frames |
| ALPN | is ignored | The callee can only pick one of the caller's words, so it cannot name a set |
| **the certificate's common name** | only the key is read | |

TLS signs the certificate with the rest of the handshake, from end to end, so a forwarder cannot alter it. It is known when the link is made, and so is a constant of that link.
That leaves no state to get wrong at a redial or a downgrade. An extension would be tidier, and needs an OID that we do not own. A set of 256 tags in hex is 64 characters, which is just what a common name may have.

## The rule is kept by the links

A feature asks `Knows` to choose what to do, but the answer can be stale by the time the frame leaves: frames wait for a link, and move from a dying link to the next.
So each link also checks a frame as it leaves, by stream or by datagram. A feature that forgets to ask loses its frame, and harms no peer.
The list of new tags is derived: all that the build reads, less a frozen list of v0.3.1's. Nobody can forget to announce one.

Only new tags are announced and checked. To announce all would let a release retire a frame too, but the lab's hostile peers could then send no garbage, and nothing needs it.

## What it costs

No duty. The name stands twice in a certificate, so a handshake grows by at most some 150 bytes each way. A frame costs one test of a bit.
Two real programs of `3fefb753` ran in a committee with two new ones, one of which reserved an absence. They counted no malformed frame and no fault, and stayed ready.
The pins of the 19 tags in `wire/tags_test.go` were also run against the code of `3fefb753`, and pass there.
