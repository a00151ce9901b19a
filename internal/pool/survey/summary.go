package survey

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Summary describes a validator that has not left, but for its deposit and for what is not erased.
func (k *Key) Summary(log *poolstate.State, present duty.Epoch) report.ValidatorSummary {
	number := k.begun()
	// With nobody to say otherwise, begun takes a switch for done. One that is not due cannot be.
	for number > 0 && present+1 < k.Generations[number].FirstEpoch {
		number--
	}
	g := k.Generation(number)
	s := report.ValidatorSummary{PublicKey: k.PublicKey, Generation: number, Members: g.Members, Sharing: k.sharingOf(g)}
	s.FromEpoch = SignsFrom(g, number, k.firstEpochOf(number))
	history := max(k.History().Target, k.heldUntil(g.Members))
	if history > max(s.FromEpoch, g.History.Target) {
		s.HeldUntil = history
	}
	s.FromEpoch = max(s.FromEpoch, history)
	s.Seats = make([]report.Seat, 0, len(g.Members))
	for _, id := range g.Members {
		s.AddSeat(report.SeatOf(s.Sharing, k.Holdings[id]))
	}
	for _, id := range Intended(k.Validator) {
		if log.Retired[id] {
			s.Retired = append(s.Retired, id)
		}
	}
	if number < k.Last() {
		s.SwitchesAt, s.NextMembers = k.Newest().FirstEpoch, k.Members()
	}
	if s.Needs = k.needs(number, present); s.Needs == report.NeedsCertificate {
		s.HandoverWaits = k.handoverWaits(g.Members)
	}
	return s
}

// Signing returns the oldest generation that may still sign. The validator may have left.
func (k *Key) Signing(present duty.Epoch) uint32 {
	number := k.begun()
	if k.Stopped() && k.Last() > 0 { // a stop has no members to name its epoch, so its leavers count until they have erased
		former := k.Generation(k.Last() - 1)
		holders := slices.DeleteFunc(slices.Clone(former.Members), func(id cluster.OperatorID) bool {
			return k.Holdings[id] == nil || len(k.Holdings[id].Shares) == 0
		})
		if number = min(number, k.Last()-1); len(holders) <= cluster.Tolerated(len(former.Members)) && present >= k.Newest().FirstEpoch {
			return k.Last()
		}
	}
	for number > 0 && present < k.firstEpochOf(number) {
		number--
	}
	return number
}

// heldUntil returns the epoch until which over f members keep to a history. A reorg may have dropped that from the log.
func (k *Key) heldUntil(members []cluster.OperatorID) duty.Epoch {
	var named []duty.Epoch
	for _, id := range members {
		if h := k.Holdings[id]; h != nil && h.HeldUntil > 0 {
			named = append(named, h.HeldUntil)
		}
	}
	if f := cluster.Tolerated(len(members)); len(named) > f {
		slices.Sort(named)
		return named[len(named)-1-f]
	}
	return 0
}

// firstEpochOf returns the epoch of a generation's watermark. With no certificate at hand, it is the middle one of
// those that the members name, so that f liars cannot move it.
func (k *Key) firstEpochOf(number uint32) duty.Epoch {
	g := k.Generation(number)
	if c := k.Certificate(number); c != nil && number > 0 {
		return c.LowWatermark.Target
	}
	var named []duty.Epoch
	for _, id := range g.Members {
		if h := k.Holdings[id]; h != nil && g.Has(h.Newest) {
			named = append(named, h.NewestFrom)
		}
	}
	if len(named) == 0 {
		return g.FirstEpoch
	}
	slices.Sort(named)
	return max(g.FirstEpoch, named[len(named)/2])
}

func (k *Key) needs(begun uint32, present duty.Epoch) string {
	isLost := k.HasLost(k.Last())
	isDue := present >= k.Newest().FirstEpoch
	switch {
	case k.Halted:
		return report.NeedsExit
	case k.Open != nil && k.Open.Kind == poolstate.Import, isLost && k.Imported() && k.Last() == k.LastImport():
		return report.NeedsImport
	case k.GivenUp:
		return report.NeedsTakingBack
	case k.Stopping():
		return report.NeedsStop
	case HasMandate(k.Validator):
		return report.NeedsDealing
	case isLost && k.Last() > 0:
		return report.NeedsNewShares
	case begun < k.Last() && !isDue:
		return report.NeedsHandover
	case begun < k.Last():
		return report.NeedsCertificate
	case isDue && k.LacksCommit():
		return report.NeedsCommit
	}
	return ""
}

func (k *Key) handoverWaits(former []cluster.OperatorID) string {
	for _, id := range former {
		if h := k.Holdings[id]; h != nil && h.HandoverWaits != "" {
			return keyapi.Result[keyapi.None]{Refusal: h.HandoverWaits}.Err().Error()
		}
	}
	return ""
}

// HasMandate reports whether a validator has an open move of the guardian's. A person's commands pass over a move of the
// auto-replace policy, since a mandate takes its place.
func HasMandate(v *poolstate.Validator) bool { return v.Open != nil && !v.Open.ByRule() }

// Intended returns the members that a validator has once its mandate is carried out.
// A validator keeps its seats until its stop is in the log.
func Intended(v *poolstate.Validator) []cluster.OperatorID {
	if HasMandate(v) && !v.Stopping() {
		return v.Open.Members
	}
	return v.Members()
}

// Erasures adds to a table, for each operator that has answered, the first generation of which it holds a share.
// That is the current one, if it holds none from before.
func (k *Key) Erasures(current uint32, said store.Erasures) {
	for id, h := range k.Holdings {
		oldest := slices.IndexFunc(k.Generations[:current], func(g poolstate.Generation) bool {
			return slices.ContainsFunc(slices.Concat(h.Shares, h.Pending), g.Has)
		})
		if oldest < 0 {
			oldest = int(current)
		}
		said[store.Seat{ValidatorID: k.ValidatorID, Operator: id}] = uint32(oldest)
	}
}

// Unerased returns the members of earlier generations that have not said that those shares are erased.
func (k *Key) Unerased(current uint32, erasures store.Erasures) (ids []cluster.OperatorID) {
	for number, generation := range k.Generations[:current] {
		for _, id := range generation.Members {
			if erasures[store.Seat{ValidatorID: k.ValidatorID, Operator: id}] <= uint32(number) {
				ids = cluster.Union(ids, []cluster.OperatorID{id})
			}
		}
	}
	return ids
}

// StopHistory returns a watermark over all that the pool has signed, or will sign, with a stopped key.
// It reports false while the stop has no certificate, and the key must not run elsewhere until then.
func (k *Key) StopHistory() (duty.Watermark, bool) {
	if !k.Stopped() {
		return duty.Watermark{}, false
	}
	c := k.Certificate(k.Last())
	if c == nil {
		return duty.Watermark{}, false
	}
	return c.Floor().Max(k.History()), true
}

// LastMembers returns those of the newest generation that has any.
func (k *Key) LastMembers() []cluster.OperatorID {
	if k.Stopped() && k.Last() > 0 {
		return k.Generation(k.Last() - 1).Members
	}
	return k.Members()
}

// Departed describes a validator that was stopped or freed.
func (k *Key) Departed(erasures store.Erasures) report.Departed {
	unerased := k.Unerased(k.Last(), erasures)
	departed := report.Departed{PublicKey: k.PublicKey, Freed: k.Freed}
	if _, isStopped := k.StopHistory(); isStopped {
		departed.StopsAt = k.Certificate(k.Last()).LowWatermark.Target
	}
	for _, id := range everMembers(k.Validator) {
		switch h := k.Holdings[id]; {
		case h == nil && slices.Contains(k.LastMembers(), id):
			departed.Silent = append(departed.Silent, id)
		case h == nil && slices.Contains(unerased, id):
			departed.Unerased = append(departed.Unerased, id)
		case h == nil || len(h.Shares)+len(h.Pending) == 0:
		case k.Freed && !h.Withdrawn && len(h.Shares) > 0:
			departed.Disputing = append(departed.Disputing, id)
		default:
			departed.Holding = append(departed.Holding, id)
		}
	}
	return departed
}
