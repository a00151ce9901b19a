# `--can-stop` counts on peers whose own status says that they get no attestation through
Kind: wrong answer, and then missed duties
Takes: peers whose beacon node serves duties and refuses submitted attestations
Breaks: P140, and the fix of W816
Seen: 2 of 2 runs, and 1 of 1 with `--one`; control 0 of 1

The node of alice, bob and carol answers each submitted attestation with status 500, for eight epochs. Alice's status is NOT READY, with `nothing_signed`. Dave's `--can-stop` says "Yes", and exits 0. Before his stop 17 and 18 of 32 attestations landed, and after it 1 and 0.

One such peer is enough to cost duties. With `--one`, only alice's node refuses: 32 of 32 land before the allowed stop, and 27 of 32 after it.

Control: the node takes attestations, and the stop costs nothing that the script counts.

Cause: `Snapshot.Fitness` in internal/node/monitor/canstop_peers.go runs only the checks for halts. `nothing_signed` is a problem, so the peer calls itself sound. Dave sees its votes and partials, and not its submissions. Only f + 1 members submit each attestation.

Fix to try: let a peer with a drought, or with a refused submission of late, say that it is not sound.
