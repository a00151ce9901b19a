// Package chain is the simulated beacon chain. A World computes, from a plan and the time, which validator owes which duty
// and what each operator's beacon node shows. Serve puts the standard Beacon API in front of a World,
// and verifies, judges and records everything that is submitted.
//
// # Blocks
//
// Under `own_blocks` the chain verifies a block as it comes in, and stamps it after that. Attestations open at that
// stamp, or at the wait's end if that is sooner. In the second case the record has no head for the slot, and the slot's
// heads are not judged.
//
// With `ethereum_times`, a block is late if it comes after the wait's end less a fifth of `import_spread_ms`. A late
// block is orphaned if the next slot's block comes and is not late, and neither is ours. Nodes import the orphan and
// announce it, and the next block builds on its parent. Outside the measured slots every block comes, none is late, and
// every node imports it at once.
//
// A node's `late_block` lags are added to its draw, and `syncing` holds the import back until the event's end. Both count
// only if they are in force when the block comes. With a block, a node imports the ancestors that it lacks. It never
// imports an orphan after a later block. `imports.jsonl` lists each import up to the end of the last slot.
//
// A node gives a block's root and header by slot, by root, or as `head`. By slot it looks only at its own chain, so an
// orphan is gone once the next block is in. A header has its true slot and parent. Its other fields are made up, so it
// does not hash to its root.
//
// Sync messages are due at `deadline_ms`. Aggregates and contributions open then, and are due at the slot's end. One node
// in four lacks a vote, so that committees have something to agree on. KZG is not simulated: a blob only has to be the
// one that the node gave.
//
// # Gloas
//
// A payload is due at half the slot, or at the attestations' deadline if that is later. The blobs are due halfway from
// there to the slot's end. On Ethereum's times those are 6 and 9 s. A payload attestation is due with the blobs if 2f + 1
// healthy members' nodes had the payload in time, and otherwise at the slot's end.
//
// Under `own_blocks`, the payload of a self-built block comes when a node takes its envelope.
//
// The node follows `consensus-specs` at `96c24f0` and `beacon-APIs` at `03779f5`. Its request for a block is the later
// one of `go-eth2-client` v0.30.1. No real node was there to compare it with. Where a real node may be strict or lenient,
// this one is strict:
//
//   - A chain with no `gloas_epoch` has old nodes. They know no endpoint and no topic of Gloas.
//   - After the fork, preparations and registrations get 410. The older endpoints for blocks get 400.
//   - Payload committees are unknown until the fork has come. With no block, there is no data to attest to. A `caching`
//     node keeps the first data that it gave, even if the payload comes afterwards.
//   - Preferences must come before their slot, and name the dependent root of the duties' second version. The first
//     stand.
//   - Without preferences no builder bids. The node's own payload then pays the node, if `preparation` is set.
//   - A builder that refuses an auth does not bid, and nobody is told. It takes its URL or its host's name as the data.
//   - A bid's gas limit moves one step towards the target, and so need not equal it.
//   - A block is invalid if its bid is forged, or if its builder cannot cover it.
//   - A node takes an envelope only once it has the block. Only the node that built an envelope can add its blobs.
//   - A payload's block hash covers the whole payload. A payload that was changed after the bid is invalid.
//   - A node under `fork` or `bait` has dependent roots of its own, and returns to the true ones afterwards.
//
// The node does not check a block's state root or its parent. It does not gossip bids as events.
//
// # Izar
//
// The chain follows the specification's upgrade. Only final registrations count, sources are consolidated as far as the
// cap allows, and all other validators exit. The duties of the first two epochs are drawn again, and are right from the
// last slot before the fork. Its nodes answer as we assume, and verify each signature, reveal and bid. Unlike on
// Ethereum:
//
//   - every validator is in the core, and attests in each epoch: so is one of 8,192 ETH.
//   - each validator is as likely to propose, whatever its stake.
//   - no payload vote is owed: a key has no leaves for them.
//   - there is no churn, and a reorg of the execution chain undoes no request.
package chain
