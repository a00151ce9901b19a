# A slow fallback node holds up each late block by 250 ms, and loses those near the deadline
Kind: regression, from the fix P851
Takes: healthy first nodes, fallbacks that take over 250 ms to answer, and a block that is decided over 1.5 s into its slot, as with `--block-delay` or a slow builder
Breaks: P27, and the intent of P40 (while the first node is healthy, a fallback costs no duty)
Seen: 2 of 2 runs; control 0 of 2. v0.3.0 does not have it (0 of 1)

With 12 s slots, and a fallback at each of the four members:

| Programs | Fallback's delay | From a build at 2 s to the node | Blocks built at 3.8 s that were sent |
|---|---|---|---|
| new | 400 ms | 322 and 273 ms | 0 of 10 |
| new | none | 76 and 19 ms | 9 of 10 |
| v0.3.0 | 400 ms | 49 ms | 5 of 5 |

The machine was heavily loaded in the first runs, which may explain the control's one miss. The script judges by the delay.

Cause, by reading: `toAskSigner` (internal/core/engine/permission.go) needs a word of sync that is at most an eighth of a slot old, and asks for it only once the block is decided. It asks with `ReadClocks`. `readClocks` (internal/eth/beacon/clock.go) has the first node's answer at once, and then waits a hedge delay for each other node's clock. Each late answer clears `clockOverdue`, so a slow node is awaited every time.

Fix to try: report the first word of sync without waiting for the other clocks, and renew it while the block is being built.
