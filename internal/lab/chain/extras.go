package chain

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// extra is a signed message that cannot be slashed, as it first arrived.
type extra struct {
	ethspec.Extra
	signed     json.RawMessage
	at         time.Time
	subscribed bool
	flaw       string // why the node refused it at once
}

// extraDuty names one extra duty within its slot.
type extraDuty struct {
	kind      ethspec.Kind
	validator duty.ValidatorIndex
	committee uint64
}

// judgeExtras judges and records extras. A registration is only recorded: the builder checks it when it matters.
func (rec *recorder) judgeExtras(queue []extra) {
	var all []ethspec.Claim
	claims, sums := make([][]ethspec.Claim, len(queue)), ethspec.SumClaims{}
	for i, e := range queue {
		key := rec.registry.key(e.Validator)
		if e.Kind != ethspec.Registration {
			claims[i] = []ethspec.Claim{rec.network.ClaimOf(e.Extra, rec.registry.keys(e.Validator))}
		}
		if e.Kind == ethspec.Aggregate || e.Kind == ethspec.Contribution {
			proof := ethspec.Claim{Key: key, Root: rec.network.Selection(e.Kind, e.Slot, e.Committee), Signature: e.Proof}
			claims[i] = append(claims[i], proof, sums.Of(e.Extra, rec.votePool.slot(e.Slot).committee(e.Kind, e.Committee).Members, rec.registry.key))
		}
		all = append(all, claims[i]...)
	}
	valid := ethspec.Verify(all, verifyingCores())
	lines := make([]record.Extra, len(queue))
	for i, e := range queue {
		lines[i] = record.Extra{AtMS: e.at.UnixMilli(), Kind: e.Kind, Signed: e.signed, Subscribed: e.subscribed}
		lines[i].Flaw = e.flaw
		if e.flaw != "" {
			lines[i].Verdict = "refused: " + e.flaw
		} else if k := slices.IndexFunc(claims[i], func(c ethspec.Claim) bool { return !valid[c] }); k >= 0 {
			lines[i].Verdict = "refused: " + []string{"the signature", "the selection proof", "the sum of the votes"}[k] + " is false"
		} else {
			lines[i].Verdict = rec.landExtra(e)
		}
	}
	rec.failure = cmp.Or(rec.failure, rec.extras.Append(lines...))
}

// landExtra counts a validly signed extra towards its duty, and returns the verdict.
func (rec *recorder) landExtra(e extra) string {
	if e.Kind == ethspec.Registration {
		return "passed on to the builder"
	}
	if e.Kind == ethspec.Preferences || e.Kind == ethspec.BuilderAuth {
		return "accepted" // the node has checked it
	}
	slot, due := rec.votePool.slot(e.Slot), rec.chain.Start(e.Slot+1)
	committee := slot.committee(e.Kind, e.Committee)
	owed := slices.ContainsFunc(committee.Members, func(m ethspec.Member) bool { return m.Validator == e.Validator })
	switch e.Kind {
	case ethspec.SyncMessage:
		owed = slot.syncMembers[e.Validator]
		due = rec.zero.Add(rec.world.timesOf(e.Slot).deadline)
	case ethspec.PayloadAttestation: // gossip takes it until the slot's end
	default:
		owed = owed && e.Sum.Length == committee.Length && ethspec.Selected(e.Proof, committee.Length)
	}
	switch t := (extraDuty{e.Kind, e.Validator, e.Committee}); {
	case e.at.UnixMilli() > due.UnixMilli():
		return "late"
	case !owed:
		return "not owed"
	case slot.done[t]:
		return "repeat"
	default:
		slot.done[t] = true
	}
	if e.Kind == ethspec.SyncMessage {
		rec.landed.noteSyncMessage(e.Slot, e.Validator, e.Head)
		rec.votePool.Add(e.Slot, e.Validator, duty.SyncMessage{Slot: e.Slot, Head: e.Head}, e.Signature)
	}
	return "accepted"
}

// closeExtras records a slot's committees. Its aggregates are yet to come, so it counts those of the slot before.
func (rec *recorder) closeExtras(s duty.Slot, stats *SlotStats) {
	slot := rec.votePool.slot(s)
	for v := range slot.syncMembers {
		stats.SyncMessages.Owed++
		if slot.done[extraDuty{kind: ethspec.SyncMessage, validator: v}] {
			stats.SyncMessages.Landed++
		}
	}
	for t := range rec.votePool.slot(s - 1).done {
		if t.kind == ethspec.Aggregate || t.kind == ethspec.Contribution {
			stats.EarlierAggregates++
		}
	}
	maps.DeleteFunc(rec.votePool.slots, func(old duty.Slot, _ *poolSlot) bool { return old < s })
	rec.failure = cmp.Or(rec.failure, rec.committees.Append(slot.committees...))
}

// withVotePool first judges the votes that have arrived, since the first aggregator asks before its slot is settled.
func (rec *recorder) withVotePool(use func(*VotePool)) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if in, open := rec.collect(); open {
		rec.judgeSubmissions(in.submissions)
		rec.judgeExtras(in.syncMessages)
		rec.failure = cmp.Or(rec.failure, rec.envelopes.Append(in.envelopes...))
		_ = rec.receive(func(q *inbox) { q.extras = append(in.extras, q.extras...) }) // cannot finish while we hold mu
	}
	use(rec.votePool)
}
