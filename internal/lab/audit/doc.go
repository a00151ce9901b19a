// Package audit judges a devnet run from its run record alone. The audit believes no verdict in the record,
// checks every signature itself, and has slashing rules of its own. So a mistake in the operators
// or in the simulated chain cannot hide itself.
//
// # What is excused
//
// A possible duty is not eligible in three cases:
//
//   - More than f members are faulty, recovering or, for an attestation, behind. After a `kill`, a `pause` or a faulty
//     `clock`, a member recovers until 2f + 1 healthy others have had a slot to answer it, or until the source has moved
//     on.
//   - It is an attestation after a `reshuffle`, in the same epoch.
//   - It is a proposal of over 256 KiB with its blobs, and between the slot's start and its deadline a member lies with
//     `withhold`, `stall`, `equivocate` or `mixed`.
//
// A member is behind if its node had not imported the epoch's target block when the slot began. In an epoch's first slot,
// the block before counts instead. After the first slot, a member is also behind if its node took an orphan for the
// target at any moment from 50 ms before the wait's end to the deadline.
//
// A short absence leaves nothing to recover from, even if every member has one and the chain does not finalise. An
// absence is short if all of these hold:
//
//   - The member was healthy for the epoch's first two slots, and has had no absence since that was not short.
//   - One second after the absence ends, the epoch's last slot has not begun. That goes by the member's own clock, if the
//     clock is healthy and ahead.
//   - The member kept what it had synced to disk, and a wrong clock was off by less than a slot.
//
// Nor does a start that the keeper proves. The duties that only its recovery keeps from being eligible are a group of
// their own, of which 99% must land. That holds before Izar, for an absence of the worker alone that lasts
// 1.5 s at most, or that ends a second before the end of an epoch that was 0.5 s old as it began. Excepted are
// a kill as an epoch begins, a start during an unproven one's wait, and any start after a `reshuffle`, or after the
// member's `clock`, `twin`, `lie`, `bait` or fault of the disk. A start that only a TPM proves is still excused.
//
// A `clock` event is healthy if it is off by under 500 ms and under an eighth of a slot, and then excuses nothing. For
// both bounds, an event's size is that of its own offset plus those of the operator's other offsets that overlap or meet
// that event.
//
// # Submissions
//
// Every copy of an attestation or a block is judged that a member sent who was never Byzantine:
//
//   - Late submission: it reached that member's node over 100 ms after the deadline. A pause that covers the deadline
//     moves it to the pause's end, and a faulty clock by as much as it is behind.
//   - Wrong signature: its signature is not that validator's.
//
// A partial is not late by the time for which its receiver has just stood still, which that process measures itself.
//
// # Heads, targets and sources
//
// A member is misled in a slot if it is under `lie`, `twin`, `fork`, `bait` or `syncing`. A run fails on any of these:
//
//   - Wrong source: one signed attestation names another source epoch than the chain's, and under 2f + 1 members were
//     misled.
//   - Wrong target: the same for the target's root, after an epoch's first slot. In that slot, an old or unknown target
//     is only listed beside the verdict. A member that is behind counts as misled too, but only if the target is an
//     orphan or a block of the canonical chain.
//   - Wrong head: over 1% of the landed attestations name another head than the canonical one. Orphaned slots and slots
//     with no head are left out. So is a committee with a member that is faulty, recovering or under `late_block`, or
//     whose node lacked that head when the wait ended.
//
// A plain client votes for its node's head when the node imports the slot's block, or when the wait ends if that is
// sooner. For each eligible attestation, the audit takes the share of the members that are not faulty on whose nodes such
// a client would have named the canonical head. `plain_right_head` is the sum of those shares. It has no say in the
// verdict.
//
// # The record must agree with its scenario
//
// A longer deadline, one more fault or a later import would each excuse misses. So the audit draws the scenario's faults
// again, and fails a record on any of these:
//
//   - A time in `cluster.json` is not the scenario's.
//   - A fault has no event, or an event has no fault, to within a second. A `kill` may end later, and a `graceful` one
//     may begin later.
//   - A block came outside its range, or a head, a parent, a target or an orphan does not follow from the blocks that
//     came.
//   - An import is missing, or lies outside what the spread and the node's faults allow.
//
// A fault that was made by other means, such as a real power cut, has `"unplanned": true` in `faults.jsonl`. It needs no
// event, and the summary counts such faults.
//
// # Extra duties
//
// The audit checks every signature, proof and sum, and also fails a run on:
//
//   - Liveness: under 99% of the eligible, or of the stressed, duties of any one kind. An aggregator is eligible if its
//     own vote landed and at most f members are faulty up to the slot's end. A registration is, if that held for a whole
//     epoch. A block without its blobs or payload has not landed.
//   - Wrong head: over 1% of the sync messages, counted as for attestations.
//   - Wrong block: a block or a registration that pays another than the fee recipient; or other graffiti, where no member
//     lies.
//   - Blind signing: a signature under the unknown fork; or a partial from an operator whose node has been syncing or
//     optimistic for two slots. Or one from an operator whose node is down, unless it is for a block, and f + 1 members
//     have told it that the slot has begun.
//
// # Under Gloas
//
// The chain works out an offer for the moment at which the member first asked for the block, or else for the slot's
// start. So a member that asks badly, or not at all, does not lower the mark. The audit also fails a run on:
//
//   - Liveness: under 99% of the eligible, or of the stressed, payload attestations, preferences or auths. A payload
//     attestation is eligible if 2f + 1 healthy members' nodes had the block at the payload's deadline, and no reshuffle
//     came earlier in the epoch. Preferences and auths are, if at most f members were faulty or recovering in the
//     proposal's slot and the one before, and no reshuffle came in those or the one before them.
//   - Unrevealed payload: under 99% of the envelopes of eligible, self-built blocks came before their deadline. A member
//     that fails before that deadline counts as faulty.
//   - Wrong head: an attestation with an index that no node accepts. Or over 1% of wrong statuses, among the attestations
//     and payload attestations of committees whose nodes all had the payload, or all lacked it.
//   - Wrong block: preferences, a bid or a revealed payload that pays another than the fee recipient.
//   - Lost fees: the landed blocks earned under 98% of the offers of their median honest members. This holds only with
//     `builder_share` or `take_fees`. A run of under 100 blocks is forgiven its worst. A block counts if its preferences
//     were eligible. It does not if a listed builder withheld a payment with its payload.
//
// The audit checks the signatures of envelopes, but takes the chain's word for their roots, the bids and the offers.
// `own_view_landed` counts the payload attestations that could have landed if each member signed its own view.
//
// # Under Izar
//
// For proposals, a member is recovering after each kill, pause or faulty clock, short or not, until its key's next period
// has begun. So is a move's newcomer. With an intact disk and no other fault nearby, either excuses only an epoch and
// three slots. `izar` in the report has the duties under the fork, and the possible proposals.
//
// A leanXMSS partial cannot be verified alone, so the audit takes each honest member's as valid. It adds three rules:
//
//   - Reused leaf: two uses of a leaf have each reached the chain, or have partials from two members besides one liar. In
//     a committee with no liar, any member is tried as that one.
//   - Wrong leaf: an honest member signs at another duty's leaf, before the leaf's period, or at a lane's leaf from
//     before its last start that it cannot have regained. Or it has been one of two honest signers at a lane's leaf, and
//     signs there again, sends a coin share for another message, or calls the leaf unused.
//   - Exited stake: the fork exits a validator that still has a balance.
//
// # Income
//
// `income` in the report excuses nothing, and has no say in the verdict. It sets the pool beside plain validator clients:
// for each duty, the mean over its members of one client with the whole key on that member's machine.
//
//   - A plain client asks once, syncs its disk once and publishes once, by the same deadline. It waits out `kill`, `pause`,
//     `isolate`, `full_disk`, and a node that hangs, is syncing, optimistic or forked. `slow_node` and `slow_disk` delay it.
//     It votes for its node's head, and loses a block if its node lacks the parent. No other event touches it.
//   - An attestation pays by stake, with Altair's weights and fines. 44% of a block's pay is its fees, which count as
//     whole if they reach the least that any member's node offered.
//   - Blocks count as 19% of the income, as on mainnet, however many the run has. Sync committees are left out.
//
// # Committees that change
//
// The audit checks partials under the old shares and the new, and fails an honest one that lies outside its generation's
// epochs. It judges each duty by the members of its epoch, and each block and registration by the policy of its epoch. On
// several machines the record has only a validator's first generation and its last three. Validators that join during the
// run are left to the chain's own judge.
package audit
