# Leads: the forecast of the stake, notices, lists and doctor

The tester is a model. What held was run once on 2dbee4a1, with no control.

## Held
- Upgrade of a running v0.4.0 operator by `restart`, then `doctor`, `reload`, `restart`, and back to v0.4.0.
- `restore`: whole backups of both releases open. 19 of 19 cut files were refused.
- A v0.4.0 folder with an unsent Izar registration and outside sources: the target's exit is refused before and after the
  sending, safe exits, consolidations and top-ups pass, and the target crosses with the expected 160 ETH.
- `pool import` and `pool stop` through a node with a proof window of 3 blocks (111 proofs refused).
- `doctor` fails on 403 or 404 for attestations, validators, headers and blinded blocks. It warns for liveness, eth_getProof and
  eth_getLogs. `reload` refuses a node with no eth_getProof.
- 15 lists were given to both releases, which shows only refusals. Besides Charon's lock, main refuses four by its documented rule:
  the title "Batch 3", the comment "#2", and two comments with a shortened address.

## Seen once, with no case
- `doctor` exits 0 if the attestations' route answers 307, 200, 415 or 500, or the blocks' route 500 (`probe` in beacon/routes.go).
  It also says nothing if finality_checkpoints or eth_getBlockByHash is refused.
- `reload` takes a node that refuses the attestations' route, or eth_getLogs.
- `request exit` passed once just after a withdrawal was sent. It is probably the documented gap of one slot.

## Only read
- A consolidation that this store has not noted (v0.4.0's file, or another wallet's) still hides an unsent top-up.
- A withdrawal from another wallet should revive a credited top-up, if no command has noted a file since.
- An unsent withdrawal should void a consolidation of the same source, as it does an exit.
- `doctor` fails a proxy that refuses only register_validator, even if no pool uses builders.
- The judge of optimistic answers, the chain spec's check, and disputed block values: no hole found.

## Not tried
PostgreSQL and two folders, the API, `revoke` and `cancel`, reorgs, Gloas, a real client, `--salvage` itself, large pools.

## The finds' state
- The ten finds on 2dbee4a1 pass on 023da601. The three on 023da601 pass on f005b35a: unsent-withdrawal-voids-the-exit only by a warning (W3218).
- old-withdrawal-hides-an-unsent-top-up was mended in 755af0ff, which this tester did not attack.
- Read in f005b35a: only a validator's last withdrawal counts, so two should still revive a credited top-up, as should one of the top-up's own amount.
