# Without finality, an operator that imports its own export stops attesting, although the import says that it forbids nothing
Kind: wrong answer, missed duties
Takes: `slashing export` and then `slashing import`, as the manual shows and as people move a client, while the chain does not justify
Breaks: P150: the import "asks first if the history reaches into the future"; B11
Seen: 2 of 2 runs; control 0 of 1

The chain's source was 1015, and the export had the source 1018. The import asked nothing, and said "It forbids nothing from target epoch 1020 and slot 4079 on". The operator then refused every attestation as slashable. With one member dead, the committee sent none in six epochs. The import cannot be undone, so this lasts until the chain justifies a later epoch. Two members that do the same need no fault.

A proxy holds the source in the node's attestation data, since `devnet chain` always finalises.

Cause: `confirmIfFuture` compares the history with `recovery.WorstCase`, whose source is always the last epoch. It never asks the node for its source. `importHistory` leaves the source out of its answer. Read.

Fix to try: ask first if a source lies above the node's, and name the source in the answer.
