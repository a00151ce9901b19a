// Package keymanager is an operator's side of a validator's life outside its duties. It signs deposits and exits, and
// nothing that could be slashed. It has three parts, which all work on the share database.
//
// A [Manager] answers the pools that the operator serves, and exchanges certificates and proofs with its peers. It does
// only what a pool's log says: package node/logkeeper keeps that log. Package pool/coordinator leads each DKG and
// resharing, and its package comment explains them step by step. The operator's half of each step is here:
//
//   - connection.go: a pool's connection, and the steps Greet, Meet, CheckLink and ListPeerStats.
//   - dealing.go: Open, Deal and Receive, in which the members get their deals.
//   - store.go: Store, which saves the new share as a pending share.
//   - handover.go: Prove, RehearseStop, and Handover, in which a former member accepts a signing limit.
//     passon.go: how the former members finish a handover without the pool. begin.go: how they begin one.
//   - commit.go: Commit, which saves the certificate.
//   - queries.go: Survey, Show, ShowExits and Exit, which change nothing.
//   - lastword.go: LastWord, by which the owner of an imported key overrules the fuller imports in the log,
//     or says that it has made an import since the last takeover.
//   - otherpools.go: why Store refuses, and no doppelganger check ends, for a key that another of our pools has.
//   - topup.go: TopUp, which signs a further deposit.
//   - accuse.go: ListSuspects and Accuse, for a pool's standing rule. watch.go says who is dead or a cheat.
//   - peers.go: the messages between operators, by which a member gets a certificate that it missed.
//     rumours.go has those that it still asks for.
//   - successors.go: the calls by which a member gets that certificate from members that it has never met.
//   - proofs.go: the proofs for which an old share waits before it is erased.
//
// A [ChainFollower] (follower.go) keeps the share database in step with the chain. It looks up the indices of new
// validators, and erases old shares. A [WithdrawalFollower] (withdrawals.go) frees the seats of validators that the
// chain has paid out.
//
// # The rules of a resharing
//
//  1. A member deals only for a move that is open in its own copy of the log. If the standing rule has opened
//     the move, the member deals only while it accuses the leaver itself.
//  2. An entry names the new sharing and a watermark.
//  3. A former member signs exactly that watermark, or refuses. Its own clock and beacon node must agree with the
//     watermark. If it has stored a limit, the watermark must lie at or over that limit, which never rises. Unless it is
//     that very limit, it must pass rule 6 of package recovery. A member with no limit stores it before it signs. All this
//     holds with or without a share. A member that would refuse does not deal.
//     The watermark of an imported key must also cover each that its owner has proved in the log.
//  4. It signs only once 2f+1 new members have proved their shares in the present epoch.
//  5. It hands a generation over to one list of members, for good.
//  6. 2f+1 handovers for one watermark are the certificate. A new share goes into service only if the log backs it.
//  7. Lost shares are dealt again to the same members. So limits go by key and generation, never by sharing.
//  8. An old share is erased only once every new member has proved its share in the present epoch, and has just
//     answered again.
//  9. An old share stops at the earliest watermark that any successor can have, or at once if that is not known.
//     That holds for a member that is told of a later generation, and for a share that is certified after its
//     successors were logged. Without a log, a member believes only what its own committee has signed.
//  10. A member that has handed over passes the request and the handovers on to the other former members, which judge it
//     by the rules above. Whoever has 2f+1 makes the certificate. A member with no limit refuses a request that comes
//     too late for that: see keyapi.HandoverMargin.
//  11. A former member that is not cleared, and whose log has a watermark for the next epoch, makes the request itself.
//     So it does for a watermark that it has stored as its limit.
//  12. A member hands over only once the witnesses have answered since its last start. It need not be cleared.
//  13. A generation is closed once the member has the limit of one that is 12 later. It then goes to nobody, and a share
//     that comes of it never signs, so its limit is dropped. A member hands over only so many keys that it has never held.
//  14. Rules 10 and 11 pass no gate. So for a sharing from before the last takeover, also one that has come back, they
//     hold only for a member that is cleared, or has handed over already.
//  15. Nor does a thief of the hot key. So any other member hands over only for a generation that the guardian has ordered
//     since the last takeover. For a stop that holds for all members, and the owner's proof must be as new.
//  16. A member may have missed that takeover. So each request for a stop's handover brings a proof of the whole key
//     too, which names the watermark, and counts only until that begins.
//
// A stop is a resharing to no members. Nothing is dealt, and the owner's proof of the whole key, which the log has
// checked, takes the place of the proofs in rules 4 and 8. It is not passed on. The other rules hold as they are.
//
// # The doppelganger check
//
// See ChainFollower.checkDoppelgangers. The check begins when sharedb.Contents.Learn stores an imported key's
// certificate. Until the check clears the key, sharedb.Contents.InService keeps the key from the signer. A member that
// was down during the check takes the word of f+1 other members instead: see Manager.countCleared.
package keymanager
