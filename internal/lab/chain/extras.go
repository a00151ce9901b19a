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
}

// task names one extra duty within its slot.
type task struct {
	kind      ethspec.Kind
	validator duty.ValidatorIndex
	committee uint64
}

// judgeExtras judges and records extras. A registration is only recorded: the builder checks it when it matters.
func (l *ledger) judgeExtras(queue []extra) {
	var all []ethspec.Claim
	claims, sums := make([][]ethspec.Claim, len(queue)), ethspec.SumClaims{}
	for i, e := range queue {
		key := l.registry.key(e.Validator)
		if e.Kind != ethspec.Registration {
			claims[i] = []ethspec.Claim{{Key: key, Root: e.Root, Signature: e.Signature}}
		}
		if e.Kind == ethspec.Aggregate || e.Kind == ethspec.Contribution {
			proof := ethspec.Claim{Key: key, Root: l.network.Selection(e.Kind, e.Slot, e.Committee), Signature: e.Proof}
			claims[i] = append(claims[i], proof, sums.Of(e.Extra, l.pool.slot(e.Slot).committee(e.Kind, e.Committee).Members, l.registry.key))
		}
		all = append(all, claims[i]...)
	}
	valid := ethspec.Verify(all, verifyingCores())
	lines := make([]record.Extra, len(queue))
	for i, e := range queue {
		lines[i] = record.Extra{AtMS: e.at.UnixMilli(), Kind: e.Kind, Signed: e.signed, Subscribed: e.subscribed}
		if k := slices.IndexFunc(claims[i], func(c ethspec.Claim) bool { return !valid[c] }); k >= 0 {
			lines[i].Verdict = "refused: " + []string{"the signature", "the selection proof", "the sum of the votes"}[k] + " is false"
		} else {
			lines[i].Verdict = l.landExtra(e)
		}
	}
	l.failure = cmp.Or(l.failure, l.extras.Append(lines...))
}

// landExtra counts a validly signed extra towards its duty, and returns the verdict.
func (l *ledger) landExtra(e extra) string {
	if e.Kind == ethspec.Registration {
		return "passed on to the builder"
	}
	slot, due := l.pool.slot(e.Slot), l.chain.Start(e.Slot+1)
	committee := slot.committee(e.Kind, e.Committee)
	owed := slices.ContainsFunc(committee.Members, func(m ethspec.Member) bool { return m.Validator == e.Validator }) &&
		e.Sum.Length == committee.Length && ethspec.Selected(e.Proof, committee.Length)
	if e.Kind == ethspec.SyncMessage {
		owed, due = slot.syncMembers[e.Validator], l.chain.Due(e.Slot)
	}
	switch t := (task{e.Kind, e.Validator, e.Committee}); {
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
		l.pool.Add(e.Slot, e.Validator, duty.SyncMessage{Slot: e.Slot, Head: e.Head}, e.Signature)
	}
	return "accepted"
}

// closeExtras records a slot's committees. Its aggregates are yet to come, so it counts those of the slot before.
func (l *ledger) closeExtras(s duty.Slot, stats *SlotStats) {
	slot := l.pool.slot(s)
	for v := range slot.syncMembers {
		if stats.SyncMessages.Owed++; slot.done[task{kind: ethspec.SyncMessage, validator: v}] {
			stats.SyncMessages.Landed++
		}
	}
	for t := range l.pool.slot(s - 1).done {
		if t.kind != ethspec.SyncMessage {
			stats.EarlierAggregates++
		}
	}
	maps.DeleteFunc(l.pool.slots, func(old duty.Slot, _ *poolSlot) bool { return old < s })
	l.failure = cmp.Or(l.failure, l.committees.Append(slot.committees...))
}

// withPool first judges the votes that have arrived, since the first aggregator asks before its slot is settled.
func (l *ledger) withPool(use func(*Pool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in, open := l.collect(); open {
		l.judgeSubmissions(in.submissions)
		l.judgeExtras(in.syncMessages)
		_ = l.receive(func(q *inbox) { q.extras = append(in.extras, q.extras...) }) // cannot finish while we hold mu
	}
	use(l.pool)
}
