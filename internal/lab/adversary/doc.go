// Package adversary is a Byzantine operator that tries to get validators slashed, and to make them miss duties.
// The adversary wraps the honest engine. Like that engine, the adversary is a state machine with no goroutine,
// clock or map order, so a real process and a simulation tell the same lies.
//
// The gang is all the Byzantine operators of a run. The adversary holds the whole gang's shares, and keeps no slashing store.
// When a value could get a validator slashed, the adversary abandons its current lie and helps that value along.
// The adversary submits no other signature, because that would hide a failure of the honest members.
// The adversary never sends on another operator's link.
//
// Only collectors receive the honest partials. When the adversary is not a collector, it learns from the votes
// what is being signed. It then sends its own partials to the honest collectors, which submit the signature.
//
// # The liar that takes the fees
//
// With `how: take_fees` the adversary asks for every round, and votes for no honest leader's block. It signs preferences
// and registrations that name its own address. In other duties it follows the protocol. It reports no offer, the lowest,
// the highest, or another to each member. The gang has a staked builder, which the policy does not list. As a leader, the
// liar draws one of these blocks, which bring the pool:
//
//   - the best of all, to another fee recipient: nothing.
//   - the gang's builder, with 1%, 90% or 97.5% of what the liar was offered: that much.
//   - the gang's builder, with a huge execution payment; or with one that all but overflows: nothing.
//   - an honest builder's, for half as much: half.
//   - self-built, and the payload pays the liar; or it names the pool, and is empty: nothing.
//   - self-built, and the payload names the pool, with the hash of one that pays the liar: an invalid payload.
//   - forged in an honest builder's name; or above the gang's stake: an invalid block.
//
// Before Gloas, it changes the fee recipient of a block that is not blinded.
//
// # Lies under Izar
//
// A liar tosses each coin that an honest member names, and signs at any leaf. It spoils its coin shares (in brackets) and
// its partials:
//
//   - `bad_partial` (false in half of the instances): one bit flipped, cut short, or for another leaf or randomizer.
//   - `equivocate` (true for only one member at each leaf): for another message to each.
//   - `invalid_value` (for leaf 0, a neighbour, or a leaf past the table): for an invalid message.
//   - `withhold`, `stall` (to one member, or at the last moment): likewise.
//
// With `how: false_words` it votes and signs as an honest member would. But it calls every leaf unused, pledges and
// certifies every reserve, asked or not, and tells each lender that its slot has just begun. No other lie speaks of leaves.
package adversary
