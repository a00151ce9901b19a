# S135: an import with an old history took its lowest source from a node

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** The history ended four epochs before the key's earlier client stopped. The pool's node, or a spare that was syncing, named an old justified epoch, and so did the members' nodes. The committee then signed votes that surround that client's last ones, in 4 runs of 4. Breaks P1 and P14 of [the promises](../evidence/promises.md).

**Cause.** The low watermark's source stood for the votes that a history may miss, and was the node's word. Only a key with no history went by the clock.

**Fix.** Every import goes by the clock: its lowest source is the epoch before the present one, at least. A history that looks fresh earns no exception, since an earlier import's watermark is part of it. On a chain that finalises, that is the same number.
With a later start, it is the fourth epoch before that, since the earlier client could run until the check begins.

**Cost.** While the chain justifies nothing, no imported key starts to attest. Before, one with a history did.

**Tests.** `TestAKeyWithAnOldHistoryTakesItsLowestSourceFromTheClock` (`internal/lab/virtual`), and `TestALateStartTakesItsLowestSourceFromJustBeforeTheCheck` (`internal/pool/coordinator`). Both failed first. The first case, run again, signed nothing.

**Attacked** afterwards, with real processes. With the old client stopped first, nodes that name an old source got no surrounding vote. With `--first-epoch`, and a client that ran on until just before the check, they did, in 2 of 2. After that was fixed the case signed nothing, and the key started on time with true nodes.
