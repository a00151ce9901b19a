// Package keymanager is an operator's side of a validator's life outside its duties. It signs deposits and exits, and
// nothing that could be slashed. It has two independent parts, which both work on the share database.
//
// A [Manager] answers the pools that the operator serves, and exchanges deals and certificates with its peers. Package
// pool/coordinator leads each DKG and resharing, and its package comment explains them step by step. The operator's half
// of each step is here:
//
//   - connection.go: a pool's connection, and the steps Greet, Meet and ListPeerStats.
//   - dealing.go: Open, Exchange, Justify and OpenJustification, in which the members get their deals.
//   - store.go: Store, which saves the new share as a pending share, and Discard.
//   - handover.go: Handover, in which a former member accepts a signing limit.
//   - commit.go: Commit, which saves the certificate.
//   - queries.go: List, Survey and Exit, which change nothing.
//   - peers.go: the messages between operators, by which a member gets a certificate that it missed.
//
// A [ChainFollower] (follower.go) keeps the share database in step with the chain. It looks up the indices of new
// validators, and erases an old share once the next generation has begun.
//
// The doppelganger check is in doppelganger.go: see ChainFollower.checkDoppelgangers. The check begins when
// sharedb.Contents.Learn stores an imported key's certificate. Until the check clears the key,
// sharedb.Contents.InService keeps the key from the signer. A member that was down during the check takes the word of
// f+1 other members instead: see Manager.countCleared.
package keymanager
