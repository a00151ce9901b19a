// Package coordinator is the pool's side of a validator's life. It drafts mandates, and leads the operators through
// whatever the pool's log has open: each DKG, import and resharing. The pool never holds a share of a generated key.
//
// The log is the truth, and the operators keep it. So every command has the same shape:
//
//  1. Read the log from the operators, and ask the members what they hold (mandates.go, survey.go).
//  2. Draft the mandates that the log still lacks for this command. With too few of the guardian's keys at hand, stop
//     with an [UnsignedError]. Otherwise append them, and draft again if a rival's came first.
//  3. Carry out what the log has open (run.go).
//
// Step 3 depends only on the log and on the members' answers. So it is the same for a first run, for a run after an
// interruption, for a second copy of the folder, and after the loss of the store. Package keys/poollog has the log's
// rules, and package pool/logwriter leads its vote.
//
// The pool's requests are the steps of package keys/keyapi. Package node/keymanager answers them, and package keys/dkg
// has the cryptography. Below, the names in brackets are this package's functions.
//
// After a takeover, step 1 also fetches the dropped entries. While the log can take a dropped sharing again, no command
// touches a key but [Pool.AppendDropped] (gate.go).
//
// # A DKG
//
// [Pool.Plan] chooses the members of each new validator, and [Pool.Create] has that mandated. The log then has an open
// move for each, and an attempt takes each through these steps. Steps 1 to 4 are one session.
//
//  1. Open (open). Each member checks the session against its own log. It draws a random secret, splits it into one
//     deal for each member, and signs a request to each other member. A request holds a key for that one deal.
//  2. Deal (deal). Each dealer encrypts its deals to the keys in the requests.
//  3. Receive (receive). Each member decrypts and checks its deals. For a bad one it discloses the key, and the pool
//     excludes whichever of the two is at fault.
//  4. Store (store). Each member adds up its deals, saves the sum as a pending share, and signs a receipt.
//  5. With a receipt from every member, the pool appends the sharing to the log (logSharings). That closes the move.
//     If a rival's sharing has closed it first, the pool fetches that one with Show, and goes on (findSharings).
//  6. Commit (commit). Each member saves the certificate, and answers with its partial signature on the deposit.
//     The pool combines those, and writes the deposit data (writeDeposits).
//
// [Pool.Import] takes the same steps, but the pool is the only dealer and there is no deposit.
//
// # A resharing
//
// [Pool.Replace], [Pool.Resize] and [Pool.Refresh] choose the next generation's members (reshare.go). So does
// [Pool.Mend], under a standing rule (mend.go). The validator's key stays the same.
// The danger is that the old and the new committee sign conflicting messages. So there is one
// watermark: the old shares sign only under it, and the new shares only over it.
//
//  1. The session runs as in a DKG, among the former and the new members. The dealers are the former members, and each
//     deals its present share. One that would refuse the watermark does not deal. The old committee goes on signing.
//  2. With a threshold of receipts, the pool appends the sharing and the watermark: this epoch's source, and the next
//     epoch (chooseWatermark). Up to here a later mandate can name other members. From here on the list is fixed.
//  3. Prove (prove). Each new member proves that it holds its share in this epoch.
//  4. Handover (askFormerMembers). Shown a threshold of proofs, each former member saves the watermark as its signing
//     limit, and signs it. A threshold of handovers makes the certificate.
//  5. Commit (commit). The new members sign from the watermark on. The former members erase their old shares once
//     every new member has proved its share anew. A member that misses this step hears of it from its peers.
//
// Resharings go in batches, whose size follows how fast the operators answer (pace.go).
// If too few hand over, the pool asks again for a while (insistOnHandovers). Once the watermark's epoch has begun, an
// attempt appends a later one (renewWatermarks). If the new shares are lost, a new mandate deals the same generation to
// the same members (generationToDealAgain). An open move to the next generation waits for that.
//
// If the pool stops during step 4 or after it, the former members finish among themselves: rule 10 of node/keymanager.
// If over f of them cannot, the validator misses duties from the watermark on, until a command finishes the job.
// It is never slashed for that, and [Pool.Summary] shows it.
//
// # Leaving
//
// [Pool.Stop] is a resharing to no members, with steps 2, 4 and 5 only. In place of a dealing, the members say whether
// they would accept the watermark (RehearseStop). The watermark of the stop's certificate is the history with
// which the owner runs the key elsewhere. [Pool.Free] ends the seats of validators that the chain has paid out.
// Every other command but an exit passes over the validators that have left.
package coordinator
