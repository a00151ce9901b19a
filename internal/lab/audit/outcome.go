package audit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Outcome is what became of one attestation or proposal.
type Outcome struct {
	Slot               duty.Slot
	Eligible, Stressed bool
	LatencyMS          int64 // if it landed
	Miss               *Miss // nil if it landed

	// ExtraOutcomes have none of these.
	Kind     record.Kind
	Possible bool
	// The shares of its full pay that the pool got, and that plain clients would have. Both are 0 if it was asked twice.
	Pay, PlainPay float64
	Members       []Member // if the pool got less than all
}

// Member is how one member of a committee stood for a duty.
type Member struct {
	ID                         uint32
	Faults                     scenario.Faults // from the slot before to the deadline, the healthy ones too
	Recovering, Behind, Signed bool
}

func (m Member) String() string {
	var notes []string
	for _, f := range m.Faults {
		notes = append(notes, strings.TrimSpace(string(f.Do)+" "+f.Disk+f.Direction+f.How+f.With))
	}
	notes = slices.Compact(notes)
	for i, applies := range []bool{m.Recovering, m.Behind, m.Signed} {
		if applies {
			notes = append(notes, []string{"recovering", "behind", "signed"}[i])
		}
	}
	if len(notes) == 0 {
		return fmt.Sprint(m.ID)
	}
	return fmt.Sprintf("%d (%s)", m.ID, strings.Join(notes, ", "))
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

func troubles(members []Member) (all []string) {
	for _, m := range members {
		for _, f := range m.Faults {
			if unhealthy(f) || f.Do.CutsRoute() {
				all = append(all, string(f.Do))
			}
		}
		if m.Recovering {
			all = append(all, "recovering")
		}
		if m.Behind {
			all = append(all, "behind")
		}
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
