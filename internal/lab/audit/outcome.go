package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// Outcome is what became of one attestation or proposal.
type Outcome struct {
	Slot               duty.Slot
	Eligible, Stressed bool
	LatencyMS          int64 // if it landed
	Miss               *Miss // nil if it landed
}

// Miss is what the record shows of a duty that did not land.
type Miss struct {
	Cause    Cause
	Troubles []string // its members' faults, "recovering" and "behind", each once
}

// Cause is the reason for a miss, as far as it can be told from outside.
type Cause string

// The causes. A miss has the first that fits; the first six are those of duties that are not eligible.
const (
	AskedTwice      Cause = "The validator had already been asked in that epoch"
	TooManyFaulty   Cause = "More than f members were faulty"
	StillRecovering Cause = "It was possible, but more than f members were faulty or still recovering"
	NodesBehind     Cause = "It was possible, but more than f members were faulty, recovering or behind"
	Reshuffled      Cause = "It was possible, but the epoch's attesters had been drawn again"
	Withheld        Cause = "It was possible, but a Byzantine member could keep the large block back"
	Incomplete      Cause = "The block came without its blobs or payload, or with an invalid bid"
	Late            Cause = "The signature reached the chain after the deadline"
	NeverCame       Cause = "No signature reached the chain"
	NobodySigned    Cause = "No honest member's partial was seen"
	TooFewSigned    Cause = "Too few honest members' partials were seen"
	NotCombined     Cause = "Enough members signed, but no signature reached the chain"
)

func (r *run) troubles(d record.Duty, conditions []condition) (all []string) {
	for _, id := range r.membersFor(d) {
		for _, f := range r.around(id, d.Slot).Where(unhealthy) {
			all = append(all, string(f.Do))
		}
		if d.Kind == record.Attestation && r.behind(id, d.Slot) {
			all = append(all, "behind")
		}
	}
	if slices.Contains(conditions, recovering) {
		all = append(all, "recovering")
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// cause returns why an eligible duty did not land.
func (r *run) cause(v *validator, d record.Duty) Cause {
	signers := 0
	for _, id := range r.membersFor(d) {
		if v.signedBy(id, d) {
			signers++
		}
	}
	switch came := v.submission(d); {
	case came != nil && !r.complete(came.message):
		return Incomplete
	case came != nil:
		return Late
	case r.launcher.NoPartials:
		return NeverCame
	case signers == 0:
		return NobodySigned
	case signers < threshold(r.membersFor(d)):
		return TooFewSigned
	}
	return NotCombined
}

// signedBy reports whether an honest member's partial for a duty is in the record.
func (v *validator) signedBy(member uint32, d record.Duty) bool {
	return slices.ContainsFunc(v.partials, func(p *signed) bool { return p.from == member && fulfils(p.message, d) })
}

// submission returns the first valid signature that the chain received for a duty, in time or not, or nil.
func (v *validator) submission(d record.Duty) *signed {
	if i := slices.IndexFunc(v.submissions, func(s *signed) bool { return fulfils(s.message, d) }); i >= 0 {
		return v.submissions[i]
	}
	return nil
}
