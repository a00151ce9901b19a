// Package ledger is the simulated execution chain: a Go twin of our two contracts behind JSON-RPC.
//
// It takes real signed transactions, and funds every sender. It has no goroutine and no timer: each request first
// builds the blocks that its Consensus says have come. So it runs in virtual time as it does in real time.
//
// Until Begin, each transaction gets a block of its own at once, which has time 0 and is final.
//
// Behind the simulated beacon chain it has the chain id 1337, and these habits:
//
//   - blocks: one for each beacon block, orphans too. A node shows a block once its beacon node has imported it.
//   - block time: as on Ethereum. Where a slot is no whole number of seconds, each slot counts as the next whole number.
//   - `finalized`: the block of the finalised checkpoint, or under Gloas the one before it.
//   - `fork`: the node follows a branch with no transactions, and finalises no more.
//   - state: only of the last 128 blocks. A header hashes to its block's name, and `eth_getProof` proves a lane under its
//     state root. The trie has no balances.
//   - requests: twins of the contracts of EIP-7002, EIP-7251 and EIP-8483, with their queues and fees. The next beacon
//     block applies what they hand on.
//   - gas: near to geth's under Osaka. Take no figure from it.
//
// A test in virtual time has the chain as `Network.Ledger`. There it can make reorgs, miss slots, hold transactions back,
// stall finality, empty an account, and give one node a Fault: it may lag, lie, hang, lose answers or refuse transactions.
//
// `make contracts` checks that the sources compile to the bytecode in `eth/anchor`. It then sends drawn transactions to
// the twin and to geth, and compares their results, events and state.
package ledger
