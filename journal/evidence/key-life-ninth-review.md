# Rules that allow more, and the proofs of a history

**2027-01-06 · one reader who had written none of the code · some 10 minutes · commits b9439d7c and bc22431a**

**Result:** Two ways to slash an imported key, and none to lose one. Each was found by reading, and then shown by a test with a control. A fix had caused the first.

| Finding | It takes | At b9439d7c | Status |
|---|---|---|---|
| [S127](../bugs/S127.md): an owner's history passed for a thief's, since it followed the log's first proof within one entry. The next import started under it | an operator that is away, one import of a new key and of one that is dealt anew, a command that dies after its sharings, and a second run with less history | No: the fix of [S126](../bugs/S126.md) caused it | Fixed |
| [S129](../bugs/S129.md): new members that got their certificate late voted under a proved history that their own logs had. It is a way round the fix of [S125](../bugs/S125.md) | new members that die just before a move's certificate, former members that go back to their check, and a second import from an old folder | Yes | Fixed |

Neither needs a liar, a thief or a takeover. Both need a history that is still ahead of the chain.

## Run

All runs were in virtual time. The first finding had the real key managers and log keepers, and the second whole operators and a chain. No real process was attacked, and no committee of 7.
The tests show a certificate or a vote under a history. Neither runs on to a slashing.

For each finding the reader tried a small change. With both, the new tests passed, and so did those of two packages whose names speak of imports, histories, proofs or first shares. The rest of CI was not run.

[S131](../bugs/S131.md) was run with a dropped history that had no room to come back, and that only retired witnesses had. If they were back before the import, it covered that history. If they came back while it ran, it was refused.

## Read, with nothing found

- The owner's word since a takeover ([M116](../bugs/M116.md)). It lifts only the takeover's hold on a check, and the command first covers the histories and passes the gate.
- A generated key's first certificate with 2f + 1 receipts ([M105](../bugs/M105.md)). It counts only where the log backs it, signs no deposit, and allows nothing that the lost certificate did not.
- The changes of S114, S120, S121, S122, S130, S131, S135, L60, L67, L69, L70, M118, W113 and W119, beside the doppelganger check, its verdicts, the clearing, the gate, handovers and stops.
- The new dealing beside [a lost share and a dead member](../bugs/lost-share-and-dead-member.md), at `c348d737`.

Each was read once, and not attacked by a test, but for S131.

## Seen, and left

This was not run. S126's proof counts only the members of the key that is imported again. So it can shut over f members of another key out of the log, if they run v0.1.0. That key can then not be reshared, stopped or imported again until they upgrade.

**Not read:** the changes of M115, M117 and S99, most of L72, the DKG, erasure, the mender's loop, deposits, exits, the store, the witnesses' vote, and the models.
