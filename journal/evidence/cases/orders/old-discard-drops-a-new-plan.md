# A discard's file, applied again, drops a later plan with the same batch name
Kind: broken promise
Takes: an offline guardian's `pool discard`; the batch is planned anew; `pool apply` is repeated
Breaks: P80 (`pool apply` carries out each mandate once however often it runs), P82
Seen: 2 of 2 runs; control 0 of 1

The second `pool apply discard.json` exited 0. The batch that had been planned since was gone: `pool create --batch b` failed with "no batch "b" is planned or made". An earlier tester had read this as a lead.

Cause, by reading: `Pool.Apply` (internal/pool/coordinator/apply.go) calls `dropPlansOf(signed.Discarded)` even if it has sent nothing, and a batch's validator ids follow from its name.

Fix to try: keep a plan whose `LoggedBy` is that discard's mandate, or a later one.
