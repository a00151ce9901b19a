# The journal's words

[The glossary](../docs/glossary.md) has the product's words.

Most figures come from the *devnet*, which runs real operator processes against a simulated chain, under the faults that a *scenario* file lists.
The *audit* then judges the run's *record* against the [four promises](../docs/safety.md), and exits 0 if they held. The *simulation* runs the same engine in one process, from a seed, with no real time.
The *lab* is all of these tools. *Full size* is 40,000 validators on 600 operators, about 300 seats each, with slots of 12 s and a deadline of 4 s.

| Scenario | What it is | What it shows |
|---|---|---|
| [calm](../scenarios/calm.yaml) | full size, with no fault and no network delay | the cost of the work itself |
| [storm](../scenarios/storm.yaml) | full size on three continents, with uneven operators: 12 Byzantine, 12 slow, and waves of kills, pauses and isolations | the wait under faults |
| [clusters](../scenarios/clusters.yaml) | full size, but all validators share 200 committees, as in today's pools | the cost when many duties share their votes |
| [whale](../scenarios/whale.yaml) | one operator, *the whale*, has about 30,000 seats on two cores, beside a peer that sends bad partial signatures | the largest operator |

| Word | Meaning |
|---|---|
| seat | one operator's membership of one validator's committee |
| partial | short for partial signature: one member's signature with its share |
| Byzantine, faulty, healthy | a Byzantine operator runs the lab's *adversary* (the scenario keyword is `lie`), or runs twice under one identity (a *twin*). A faulty one is Byzantine, or is down, slow, cut off or otherwise harmed. The rest are healthy |
| recovering | back from a kill, a pause or a wrong clock, and not yet given the chance to catch up |
| landed | the chain had a valid signature by the duty's deadline. p50 and p99 are percentiles of the wait from the duty's opening to that moment |
| eligible | a duty whose committee has at most f members that are faulty or recovering. An attestation must also be the validator's first of the epoch. 99% of eligible duties must land |
| stressed | an eligible duty whose committee has at least one member that is faulty or recovering |
| unit | the CPU time of one BLS signature check on the same machine, about 1.3 ms |
| bait, reshuffle | a bait is a slashable duty that a beacon node offers on purpose. A reshuffle is a reorg that draws the epoch's duties again |
| low watermark | the lowest source, target and slot that an operator may still sign for a validator. The *slashing store* keeps it on disk |
| fence, catch-up, vouch | a starting operator assumes that it has signed all that it could have: that is its fence, which the epoch plan has replaced. It lowers the fence by asking its peers (the catch-up), or when a person vouches for its disk |
| collector | one of the f + 1 members that combine a duty's partials and submit the signature |
| engine, frame, link | the engine is an operator's logic, as a state machine. A frame is one message on the link between two operators |
| pool, guardian | the pool is the staker's side, which plans validators and coordinates their distributed key generation (DKG). Resharings and imports run the same protocol. The guardian is the set of keys that signs the pool's *mandates*, and can stay offline. The *hot key* only carries mandates out |
| log, lane, witness | the pool's log lists all that the pool has decided. A contract orders it, in the pool's *lane*. Up to v0.2.0 a few of its operators, the witnesses, voted on each entry |
| grey fault | a machine, link or node that is slow or half broken, and not dead |
| plain client | an ordinary validator client, with a whole key and one beacon node |
| certificate, vault | a certificate is the signed statement of a validator's key, committee and generation of shares. The vault is the encrypted file that holds an operator's *share database* |
| dealer | in a DKG, a party that splits a secret. "Keys from a dealer" means that the lab split whole keys itself, with no DKG |

