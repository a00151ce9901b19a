// Package slashing is Splitkey's slashing protection. It decides what an operator may still sign,
// and remembers that across restarts. Every partial signature for a duty is made here.
//
//   - The Store (store.go, log.go) holds one low watermark for each validator, as in EIP-3076, its last plan, and no history.
//     A low watermark never goes down.
//   - The Guard (guard.go) applies the slashing rules: no double proposal, no double vote, no surrounding vote.
//     The Guard also keeps each generation of shares between its low watermark and its signing limit (generation.go).
//   - An old disk cannot be told from a current one. So an attestation must also follow a plan (plan.go), which
//     binds every image of the disk. Package recovery has the numbered rules for plans, and their argument.
//     Signing under a plan sets the validator's lowest source, so the Guard keeps that too (lowest.go).
//   - Under Izar, a leaf of a leanXMSS key may have only one use (leaves.go, leaflog.go).
//   - The Signer (signer.go) asks the Guard, fsyncs the Store, looks at the clock, and only then signs.
//
// The package has no goroutine or randomness, and its caller supplies the clock. So it can run in a deterministic simulation.
package slashing
