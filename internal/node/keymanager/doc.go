// Package keymanager is an operator's side of a validator's life outside its duties. It signs deposits and exits, and
// nothing that could be slashed.
//
// A [Manager] decides who may ask for what, and passes each of a pool's requests to the part that serves it. It does only
// what the pool's log says, which package node/logkeeper reads from the chain. The parts are:
//
//   - Package node/dealing: a DKG, a resharing or an import, up to the proof of its switch.
//   - Package node/handover: the handovers and the certificate, which the members make once that switch is final.
//   - Package node/sharesync: certificates and policies in the vault, the erasure of old shares, and freeing seats.
//   - Package node/doppelganger: each import's check.
//
// The steps that keep no state of their own are here:
//
//   - connection.go: who may ask for which step. callers.go bounds what callers can make us hold.
//   - queries.go: Survey, Show and Commit. operators.go: Meet, CheckLink, ListNodes and ListPeerStats. condition.go.
//   - deposits.go: SignDeposit and TopUp. exits.go: ShowExits and Exit.
//   - accuse.go: ListSuspects and Accuse, for a pool's auto-replace policy. watch.go says who is dead or a cheat.
package keymanager
