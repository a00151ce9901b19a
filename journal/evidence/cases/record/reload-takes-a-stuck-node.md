# `splitkey reload` swaps the only working beacon node for a stuck one
Kind: missed duties
Takes: plain use: `beacon` is changed to a node that claims to be in sync, and has had no block for over an epoch
Breaks: P137; docs/operator.md: "A reload changes nothing … if it would leave no working node"
Seen: 3 of 3 runs; control 0 of 1

`splitkey doctor` fails the new node: "has had no block since slot 2023, and this is slot 2033". `splitkey reload` then exits 0 with no note, and drops the healthy node. The operator reports `no_beacon_node`, and signs nothing. Beside one dead member, its committee landed 0 of 16 attestations. In the control the new node is syncing: the reload is refused, and 16 of 16 land.

A proxy makes the stuck node. It holds `head_slot` and the roots and source of attestation data, and hides the events.

Cause: `tryNode` in internal/node/operator/reload.go checks the network, the clock and the error of `ReadClocks`. It never asks `Health.Stuck`, as the doctor and the concern `no_beacon_node` do. Read.

Fix to try: count a stuck node as one that cannot serve, unless the present nodes are stuck too.
