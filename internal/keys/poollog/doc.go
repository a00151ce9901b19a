// Package poollog has the rules of a pool's log, which puts all of the pool's decisions in one order. The package has
// no goroutine, socket or file. Package node/logkeeper runs it in an operator, and package pool/logwriter in a
// command.
//
// The log's main rule is that each generation of a key has one list of members. A [Stop] is a generation whose
// list is empty, and no generation follows it.
//
// # Who signs
//
// The guardian signs each [Mandate], and can stay offline. The hot key only carries mandates out. The witnesses decide
// each [Entry]. Operators act only on the [State] that the decided entries fold to.
//
// # The vote
//
// The vote has Tendermint's two steps, and the writing command leads. A round's number is the time on the writer's
// clock. There are 3f+1 witnesses. For any one entry, at most f+1 of them may lie or lose their vote, and at most f
// of those may lie. Where the guardian has said that a witness is gone, it is f in all.
//
//  1. A witness prepares one entry in a round. It never acts in an earlier round again.
//  2. Shown 2f+1 prepares of one round, it commits, and locks that entry.
//  3. While locked, it prepares another entry only if shown 2f+1 prepares for it, from a round after its lock's.
//  4. 2f+1 commits of one round decide.
//  5. A writer first spreads the longest log, and then finishes the latest lock's entry.
//  6. A witness that is shown 2f+1 prepares does not judge the entry by its own clock and notices again.
//  7. The old witnesses decide the entry that names new ones.
//  8. After its start a witness catches up before it votes. It leaves every round in which it can have voted. 2f+1
//     other witnesses must leave those too, and it takes their longest log, notices and latest lock. New witnesses
//     must be heard in the same way. The guardian's word that a witness is gone stands for one answer.
//     So does a witness's prepare, for that entry and round alone, and its standing once it has come to that round.
//  9. A witness saves a vote, tells the others of it, and only then gives it. If they know of a vote that it has
//     forgotten, or their clocks have gone on without its own, it is a snapshot, and catches up as after a start.
//     It does without up to f of them, but only after a pause. And f+1 that echo must have been told of every vote.
//  10. A witness that knows of a later entry than its log has neither votes nor answers. And of the witnesses that one
//     hears, and itself, 2f+1 must still have a vote on their disks, unless the guardian has named them as gone.
//
// # The delay
//
// An admission, a new guardian, a further withdrawal address and a shorter delay need a second entry. A witness
// prepares the second entry only after it has held the first for the whole delay, and never once it holds a
// cancellation.
//
// # The standing rule
//
// Under a [StandingRule], the hot key may open moves with no further mandate. Each [Mending] is held to these rules.
//
//  1. A move changes one seat of the newest generation: the leaver's goes to a spare that the rule names, and
//     whose hard labels fit.
//  2. 2f+1 of the present members have signed an [Accusation] for that very move, within the last minute.
//  3. At most f members of a committee have their seats from the rule. A mandate that names the members resets that.
//  4. The rule's pause lies between the first mendings of two leavers. A validator has one mending in an epoch, and
//     a few to spare.
//  5. A mandate's move takes the place of the rule's, and never the reverse.
//  6. A later rule, a new guardian and a takeover each end the rule, and close its open moves.
//
// # Imports
//
// The hot key can log any watermark for an imported key. Members wait while one is fuller than their own, until the
// owner certifies a later one or gives its [LastWord]. Either must cover [State.OwnersHistory].
//
//  1. The owner logs a proof by the whole key with each watermark, and the witnesses check it. Each proved one counts.
//  2. Earlier builds cannot read a proof. So the first is logged only when all operators say that they can, and from
//     then on one is always logged. A second import with more history needs only 2f+1 witnesses and members to say so.
//     Unless all witnesses do, its proof follows in an entry of its own.
//  3. A watermark without a proof counts too, unless no import could have chosen it, or it follows the log's first
//     proof. If that proof came after a takeover, only a sharing whose first watermark is proved has this exception.
//  4. A dropped watermark counts as if it had come back, since a thief can leave it no room.
//  5. Members also wait if a takeover has followed the dealing of their shares, unless f+1 of them have ended their
//     check. And they wait for a fuller import among their own dropped entries: see [State.HasDroppedFuller].
//
// # Placement
//
// The log has the pool's hard labels, its corrections of labels, and its bars: see [Placement]. A bar and its lifting
// hold at once, since neither admits anybody.
//
// # Notices
//
// A thief of the hot key can jam the vote. So three kinds of mandate need no entry, and hold as soon as an operator
// has them: a new hot key, a cancellation, and a takeover. These are the notices.
//
// A takeover ends a fork, a jam, or the loss of over f witnesses. An operator that holds one stops voting. Each of the
// takeover's own witnesses endorses it after the whole delay, and 2f+1 endorsements make it an entry. That entry
// follows the last one that the takeover keeps, and so drops all later ones.
//
// # Dropped entries
//
// The log cannot know what the dropped entries had said. So after a takeover no key moves without a new mandate.
//
//  1. A takeover closes every open move, and ends the standing rule and all that waits for the delay.
//  2. It begins a new chain of mandates, so that none which was signed before it fits the log.
//  3. Members may have acted on dropped entries. So operators keep them, and a new mandate lets the log take a dropped
//     sharing again, with its old watermark. That mandate names the sharing, and no other can close its move.
//  4. The proof in a stop names its chain. A witness prepares one for an earlier chain only if it has kept that stop's
//     decided sharing. It prepares the sharing of no stop that was opened before the last takeover.
//  5. A witness that follows a takeover while it can see that it has lost entries says so from then on.
//  6. A stop that was never carried out needs its owner's signature on that very mandate.
package poollog
