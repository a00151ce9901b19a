// Package poolstate folds the records of a pool's lane into the pool's state. It has no clock, socket or
// file. All readers of a lane must reach the same state, so the fold goes by block times and by nothing local, and a
// change to any rule here needs a new [Version].
//
// # Records
//
// The chain takes any record from anybody. A record counts whole, or is void for some [Reason], and the fold goes on.
//
//   - The hot key seals any [Entry], within its [Allowance]. Its entries expire.
//   - A guardian key seals only notices, each of at most [MaxNotice] bytes. It has no allowance, because its thief
//     could spend one, and then nobody could cancel that thief's mandates.
//   - Anybody can copy a record. So a key is charged once for each body, and a body counts only once. A body that was
//     void may count later, since a reorg can change the order of records.
//
// # Switches
//
// A mandate opens a move, and a [Switch] carries it out. Each switch begins the key's next generation, which has one
// sharing and one list of members for good. That holds for a resharing, a second import and a stop alike. So the
// proof in a switch must show that the new shares exist, and that they were dealt for this very mandate.
//
// # The delay
//
// An admission, a new guardian, a further withdrawal address, a shorter delay and a new version each need a second
// record. That is void before the delay has passed by block time, and after a cancellation.
//
// # The auto-replace policy
//
// Under an auto-replace policy, the hot key may open moves with no further mandate. Each [Replacement] is held to these rules.
//
//   - A move changes one seat of the newest generation: the leaver's goes to a spare that the rule names, and whose
//     hard labels fit.
//   - 2f+1 of the present members have signed an [Accusation] for that very move, within the last two epochs.
//   - At most f members of a committee have their seats from the rule. A mandate that names the members resets that.
//   - The rule's pause lies between the first replacements of two leavers. A validator has one replacement in an epoch, and a
//     few to spare.
//   - A mandate's move takes the place of the rule's, and never the reverse.
//   - A later rule and a new guardian each end the rule, and close its open moves.
//
// # Delegations
//
// A delegated key signs creations and exits in the guardian's place, and the hot key seals them. See [Delegated].
//
//   - A creation has a listed withdrawal address with its fee recipient, listed operators whose hard labels fit, and new
//     validator ids. It is chained to the delegation's last creation, and not to the guardian's mandates.
//   - An exit takes a record, so that it is counted and seen. See [Tips.MayExit].
//   - A revocation is a notice, and is for good. A new hot key and a new guardian each revoke every delegated key.
//     The end of a delegation closes its open creations.
//
// # The opening
//
// The opening migrates a pool that began with witnesses. It is a notice that names the old log's last entry, and every
// record before it is void. It counts if the guardian as of that entry has signed and sealed it, and 2f+1 of that entry's
// witnesses have each signed a vote on the entry, of phase 4 and round 0. A reader whose old log ends elsewhere stops at
// the opening, gets the log up to that entry, and folds again.
//
// An opening's lineage must be that of the log up to its end. It is valid if the guardian before each link has signed that
// link, from the definition's on. Until the lane is open, a reader fetches the body of each sealed record of up to 64 KiB,
// whoever has sealed it. It passes over void ones, but for an opening that may count by another copy of the old log:
//
//   - One whose end is in the reader's copy, with the guardian and 2f+1 witnesses of that entry.
//   - One whose end is not, from the last guardian of a valid lineage. That lineage must have the reader's guardian, or a
//     takeover that operators of its copy have endorsed. If its copy has a takeover, any valid lineage will do.
//
// After such a record the reader takes no opening, gives no view and signs no exit, until it folds again from another copy.
//
// # Finality
//
// The fold does not know what is final. A reader folds the lane up to the final block and up to the head, and [Tips]
// says what counts from the head already.
package poolstate
