// Package coordinator is the pool's side of a validator's life. It places validators on committees, and leads the
// operators through each DKG, import, resharing and exit. The pool never holds a share of a generated key. All of its
// state is in one folder, and any command can be stopped and run again.
//
// The pool sends each operator requests, which are the steps of package keys/keyapi. Package node/keymanager answers
// them, and package keys/dkg has the cryptography. Below, the names in brackets are the pool's function in this package,
// and then the operator's method in keymanager.
//
// # A DKG
//
// [Pool.Plan] records the members of each new validator. [Pool.Create] makes a job for each, and runner.attempt takes
// the jobs through these steps. Steps 1 to 5 are one session: see connections.runSessions.
//
//  1. Greet and Meet (pool: connect, introduce; operator: greet, meet). The pool connects to each member, and sends the
//     other members' operator records. The members link to each other.
//  2. Open (pool: open; operator: openSessions). Each member draws a random secret, and splits it into one deal for
//     each member.
//  3. Exchange (pool: exchange; operator: exchange). The members fetch their deals from each other, not through the
//     pool, and check them. Each member tells the pool which dealings it saw, and complains about each missing or bad
//     deal.
//  4. Justify and OpenJustification (pool: justify, openJustifications; operator: justify, openJustification). An
//     accused dealer sends the deal again through the pool, encrypted to the member that complained. If the deal is
//     still bad, the member discloses the decryption key, and the pool excludes whichever of the two is at fault.
//  5. Store (pool: store; operator: store). Each member adds up its deals to get its share, saves that as a pending
//     share, and signs a receipt for the sharing. With a receipt from every member, the pool signs the certificate
//     (pool: approve) and saves the registry.
//  6. Commit (pool: commit; operator: commit). Each member saves the certificate, and answers with its partial
//     signature on the deposit. The pool combines those, and writes the deposit data (pool: publish).
//
// [Pool.Import] takes the same steps, but the pool is the only dealer and there is no deposit.
//
// # A resharing
//
// [Pool.Replace], [Pool.Resize] and [Pool.Refresh] choose the next generation's members, and call Pool.reshare. The
// validator's key stays the same. The danger is that the old and the new committee sign conflicting messages. So the
// former members fix a watermark: the old shares sign only under it, and the new shares only over it.
//
//  1. The session runs as in a DKG, among the former and the new members, and the guardian signs the greeting. The
//     dealers are the former members, and each deals its present share in place of a random secret. Each new member
//     interpolates its share from the deals of a threshold of dealers. The old committee goes on signing.
//  2. With receipts from at least a threshold of the new members, the guardian signs the sharing (pool: approve). The
//     result is a pending reshare, which the pool saves. Up to here an attempt can be abandoned. From here on, a later
//     command can only finish this same pending reshare.
//  3. Handover (pool: collectHandovers; operator: handOver). The pool proposes a signing limit at the start of a coming
//     epoch. Each former member raises the limit if it may have signed higher, saves the limit, and signs a handover. A
//     member hands over to only one pending reshare of each generation.
//  4. With a threshold of handovers, the pool and the guardian sign the certificate, and the pool saves it. The
//     pool takes the earliest limits, and none that is over mostDelay epochs later than it proposed. The certificate's
//     low watermark is the highest of those taken. Any threshold of former members includes an honest one that handed
//     over, so the old committee can sign only under that watermark.
//  5. Commit (pool: commit; operator: commit). The new members save the certificate, and sign from its low watermark
//     on. The former members save it too, and erase their old shares once that epoch has begun
//     (keymanager.ChainFollower). A member that misses this step gets the certificate from its peers.
//
// If the pool stops between steps 3 and 5, the validator may miss duties from the signing limit on, until the command is
// run again. It is never slashed for that.
package coordinator
