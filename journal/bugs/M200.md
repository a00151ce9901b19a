# M200: Receipts for unread pieces cost a large block

**Status.** Open in part, and listed under the README's [known issues](../../README.md#known-issues).

A member heeds no go-ahead while it thinks that its own copies will get through (`needsNoTrust`). Its speed counted every member's receipts.
So liars that answer pieces unread made thin uplinks seem fast. Blocks were lost although the first f + 1 leaders were honest.

**Mended:** the f furthest streams count only as far as the next one has got (`noteSpeed`).

**Open:** seven members at 20 Mbit/s, with 21 blobs and two such liars, still lose some blocks that they landed before links were warmed. The cause is not traced.
We suspect `timeForCopies`: one stream with room makes it return 0, and `reachesBy` then goes by the windows alone. [The attack](../evidence/speed-first-attack.md) has the figures.

The tests are in `internal/core/engine/blindreceipts_test.go`.
