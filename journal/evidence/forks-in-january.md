# The forks' dates and drafts, read on 10 January 2027

The copies of consensus-specs, the EIPs and the core developers' notes end on 2 January, so the call of 7 January is missing.

| | State | Source |
|---|---|---|
| Gloas | 26 January, epoch 505,600, as built in | consensus-specs at 96c24f0, which is still its head |
| Heze | about 27 January; no epoch | ACDE 252 |
| Izar | end of January at the soonest; no epoch. Lido needs mid-February | ACDE 252 |
| Registration's close (EIP-8588), key rotation (EIP-8581) | drafts | the EIPs |

## Can a validator be created or topped up after Izar?

Not yet. At first sight it can: Izar's state transition has `ValidatorDepositRequest`, and credits it. But such a request
comes only from EIP-8394's contract, whose address, registry and verifier are all "TBD". ACDE 252 has Izar as a fork of the
consensus layer alone, and that contract in Bogotá, at the end of March or in April. A call that we wrote now could name no
address, and the contract burns what it is sent. So nothing was built, and the manual says so.

A top-up will be one call of 49 bytes, with no signature. A new validator needs a ceremony for a key with no BLS key behind it,
and a proof of possession under a new domain. The log names validators by their BLS keys, so that is the larger part.

## eth-docker 26.12.1

Its nodes publish no API port, and answer as `consensus:5052` and `execution:8545` on the network `eth-docker_default`.
`docker compose config` showed that for all 30 pairs of six consensus and five execution clients, and accepts our two files
together. No container was run, since there was no Docker engine. An external network cannot be optional within one compose
file, so it is a second file. That sets no `SPLITKEY_BEACON`, which would silently outrank a fallback added to `config.yaml`.
