# A liar's largest blocks

**2027-01-04 · commit e5fd1f4 · holds, except that blocks now come [in pieces, behind their outlines](bulk.md): `ParseBulk` has replaced `ParseBlock`, and a member gets one parse for each proposal**

**Result:** Other members' blocks are hashed and decoded beside the engine. Three of the largest blocks cost the engine's goroutine 1.4 ms, where they cost 357 ms.

**Problem.** One goroutine steps the engine for all duties. It hashed and decoded every block that a member sent, and decoded the decided block a second time.
A Byzantine member can send a different block with each proposal, with each round change to a leader, and with its claim of a decision. Every other duty's votes waited meanwhile.

`go test ./internal/core/engine -run - -bench Liars -benchtime 5x -cpu 1`: a liar sends three valid blocks of 32,768 transactions and nearly 16 MiB, and the first is decided. One run each, on a shared AMD EPYC.

| | All the engine's steps, ms | The longest step, ms |
|---|---|---|
| before | 357 | 98 |
| **parsed by a worker** | **1.4** | **1.1** |

**Choice.** The engine asks for the work by an action, `ParseBlock`, and gets the result as an event. So it stays a state machine with no goroutine, and the simulation takes the same path.
The engine asks only after the cheap checks: the instance is running, the sender is not caught, and the message is well formed and the sender's first of its type and round.
Each block is parsed once. One worker takes the blocks in turn, so on one thread the engine competes with one goroutine, however many blocks wait.
A frame over 64 KiB that carries no block is now refused before anything is hashed.

**Weighed, and not built.**

- **Parse on the link's goroutine**, before the engine sees the frame. That needs no new action, but does the costly work before the cheap checks, for every frame that the link's budget lets through.
- **A lower limit on blocks.** The limit is what gossip carries, so a lower one could refuse an honest block.

**What is left.** The worker still spends up to a tenth of a second on each block, and an honest leader's block can wait behind a liar's.
The engine still hashes its own block when it proposes, and copies a block into each frame that it sends. We did not measure a whole operator under this attack.
