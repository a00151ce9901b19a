# Leads: the core, and what the statuses say of it

All runs are of 9d21bc3f. `node.py` is a proxy before the simulated chain. `truth.py` holds the statuses against the chain, under one fault after another.

## Ran, and held

- `truth.py`, 40 trials in committees of 4 and 7: kills, pauses, emptied stores, failing writes, and nodes that are stuck, syncing, optimistic, hung or cut, or that refuse duties or submissions, with and without a fallback. Nobody was slashed. `pool status`, and in 26 trials the pool's metrics, agreed with the chain, but for the cases below.
- A faulty fallback cost no duty, and a healthy one stood in for a first node that was optimistic, syncing, or refused submissions.
- M850, in two scenarios of 72 slots with `orphan_old_parents`, across Gloas. Nodes lagged by 5 to 10 s in slots of 4 s, beside a dead member. The committee of 7 also had worker kills and no finality. Each landed 51 of 51 blocks, none on an old parent, and every eligible attestation. They missed 4 and 8 attestations, early in an epoch, while lagging and dead members together exceeded f. The audit excuses those. One eligible contribution of 63 was missed in that state.
- With all tables of a registered key lost, `plan`, `create` and `register` chose another target, and all 96 ETH crossed.
- A repeated import of a registered target keeps its members and its key, which signs after the fork. While a future history holds it, `check` fails and `consolidate` refuses it.

## Seen, with no script

- A repeated `pool import --committee` with other members exits 0 and keeps the old ones. It does print who has the shares.
- A damaged `KEY.tree` under a running member was not mended in 24 epochs. That member reports `bad_shares`, and is told to have the certificate checked. P819's checksums cover only the table. No attestation was lost.
- Under Izar, a block that is lost because its preferences had no leaf is blamed on the beacon node (a gap in W814).
- With a lost target, `pool status` says of its sources that the registrations "cannot be checked", and advises another beacon node. Once the plan has made that validator a source, `izar_key_lost` stays critical until the fork.
- `pool top-up` signs for a registered target whose leanXMSS key is lost.
- If three of four nodes refuse submissions, `pool status` says that the members "do not agree on their votes", and advises comparing branches.
- If all nodes take attestations and drop them, each operator's status exits 0 and counts those votes as right. `pool status` exits 0 too, and warns of missed votes.
- With slots of 1 s on a busy machine, `pool status` twice said that a healthy member had no beacon node.
- Duties stopped for three epochs or more whenever the proxy let go of its hung requests, and once in a committee of 7 with no hang. Two samples near those stalls disagreed with the chain, one each way. One Python process served all nodes, so this is taken for the harness's overload: with the first node reached directly, every attestation landed. Four operators do send a hung fallback some 560 requests for the genesis in 24 s.

## Only read

- `consolidate` ignores `Renewal.Worn`, so it takes a target that is due for renewal because members have left two seats.
- Before Izar, `consolidate` holds a target to 2,048 ETH, and not to its registered cap. What is pending and over that cap at the fork should be exited while `check` says `leaving`.
- A folder with no certificate reads no registrations in `pool request`, so it should exit a target that has sources.
- In a folder that has the certificates and no tables, four members without the table make a key `Lost`, though the first folder has a copy. The plan would then drop that key.
- Once each of the four tables has one damaged entry, none is a source for a repair, although every leaf has three sound copies.

## Not tried

- Reorgs of either chain, and lost finality during a move, a stop or the registrations.
- Resizes, liars (M852, P853, M854), clock faults, partitions, forwarders (M818) and forgotten pools (W817).
- The fixes 500 to 509 and 720 to 737: only their notes were read.
- The pages in a browser, and an operator's own metrics.
- A table of the real size.
