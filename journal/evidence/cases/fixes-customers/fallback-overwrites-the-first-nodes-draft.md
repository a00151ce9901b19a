# A faulty fallback's figures are booked as the sound first node's
Kind: wrong amount, for good; from the fix W1120
Takes: `pool serve` with two beacon nodes. The first is sound. The fallback fails on the blocks' rewards, gives wrong attestation rewards, and takes a little longer over those (0.8 s against 0.5 s)
Breaks: P125; journal/decisions/accounts-from-every-node.md (nodes that differ leave a gap)
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 (`--old`) books the right figures

All five epochs were booked with the fallback's figures: 949,164,827 gwei, where the chain had 949,169,827. There was no gap.

Cause: when `readBlocks` fails, `source.advance` (internal/pool/income/drafts.go) borrows another node's draft, and adds its own attestations. `whole.Node` is still the lender's name. `save` then puts it in the place of the lender's own whole draft, and the lender later reads it as its own. So there is one vote, and nothing to dispute. By reading, a report with `--beacon` naming only the sound node takes that draft too.

Control: the fallback is as wrong, and serves the blocks' rewards.

Fix to try: save a completed loan under the name of the node that has completed it, and do not count its borrowed part as a second vote.
