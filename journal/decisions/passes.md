# A way in that no flood can fill

**2027-01-05 · commit 279d90c · holds**

**Result:** Any one guardian key signs a pass, offline. A caller shows it with its knock, and gets places and a turn of its own. Under a flood of 1,400 calls a second, a distant caller reached 0 of 5 operators without a pass, and 5 of 5 with one.
The price: a stranger can cost two signature checks where it cost one, and a status needs `--pass FILE` during a flood.

**Problem.** The owner called with the hot key or the reader key, and a thief has both. An operator cannot tell two holders of one key apart, so any bounded room could be filled.
That hid a waiting mandate, and held up a cancellation or a takeover: [finding 14](../evidence/pool-log-review.md). The owner needs something that the thief lacks, and must show it before it has waited anywhere.

| Option | |
|---|---|
| Larger rooms, or a proof of work | Not built. The owner would win only by having more machines than the thief |
| The guardian's keys open the connection | Not built. A guardian of one file would be online for every status |
| The signed notice comes with the knock | Not built. It costs up to 16 signature checks, and does not help to read what waits |
| A second online key, named in the log | Not built. It must be named before the flood, and would be stolen with the folder |
| **A pass from one guardian key, with the knock** | Chosen. It is 104 bytes and one check, and can be made once the flood has begun |

One key is enough, because a pass gives only what the public reader key has. It has no expiry and no revocation: each pass has its own places, so a stolen one crowds out only itself.
An operator keeps the four latest passes of each guardian key, in memory. So a thief of one guardian key cannot use up its connections.

**Places were not all.** We read in the code that a request outlived its connection. A thief could call, ask, be evicted and call again, and its requests piled up at the log's lock with no bound.
Now the hot key, each pass, and all readers together have one turn each at the log. At most 16 other requests of the hot key are served at once.

## Checks

- `TestAFloodHidesNoMandateAndHoldsUpNoNoticeFromACallerWithAPass`, in virtual time. The flood fills every place between the owner's handshake and its greeting. With the pass unused, the test printed "the flood hides the mandate".
- `TestAPassGetsThroughAFlood`, with real processes and the real commands, from 65,000 addresses. Status, cancellation and takeover each took under 0.1 s (one run).

**A wrong guess.** Our first real flood proved nothing: on the loopback the owner outran it with no pass. The test now gives the owner round trips of 250 ms, and fails if that caller gets through without a pass.

## What is left

- A flood that fills an operator's network, or its kernel's queue, needs a firewall. `splitkey hear` remains for that.
- Whoever can read the owner's traffic can repeat its knock, as with [any caller's](strangers.md).
- A pass reaches an operator behind NAT through the relays (`TestAPassReachesOperatorsBehindNAT`), but we have not flooded that path. Until such an operator has seen a pass, its tunnel shares the allowance of all unknown keys.
