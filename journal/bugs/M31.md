# M31: Whoever knows a pool's id can fill a hidden operator's downlink

**Status.** Fixed.

**How it showed.** A relay passed on all that lines with the reader key sent to one operator, up to a key's whole budget of 2 MiB a second. It was measured at one relay; the lab limits no downlink. Breaks P4 and P66 of [the promises](../evidence/promises.md).

**Cause.** The reader key follows from the pool's id, and a relay gave it the same budget as an operator.

**Fix.** A relay passes one key 64 KiB a second from all readers together, after a burst of 256. Twelve relays then bring 6 Mbit/s. It drops the rest, which an honest reader's tunnel sends again.

**Cost.** A command that calls with the reader key sends a hidden operator that little through each relay. While somebody floods with that key, an honest reader's packets to that operator are dropped with the flood's.
A reader can still send 2 MiB a second through a relay that is not upgraded. So could an operator of the pool through each relay, until [C27](C27.md).

**Tests.** `TestReadersCannotFillAHiddenOperatorsDownlink` (`internal/base/relay`).

**Attacked.** By running. A line that was opened before the relay knew the pool had no limit, since the relay looked only at its start. It now looks at each packet (`TestAReaderIsLimitedThoughItsLineIsOlderThanThePool`).
A reader's acknowledgements count too. So through two relays it fetches 40 MiB in 9.4 s, where it took 2.2, and sends 2 MiB in 22 s. An operator could still fill a downlink: [C27](C27.md).
