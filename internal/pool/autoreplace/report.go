package autoreplace

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Report says what a pool's auto-replace policy calls for. It follows from the log and from what the operators say.
type Report struct {
	InForce bool          `json:"in_force"` // if not, the other fields are zero
	Spares  []string      `json:"spares"`
	After   time.Duration `json:"after_ns"`
	Pause   time.Duration `json:"pause_ns"`

	Operators int  `json:"operators"` // that have a seat, or are spares
	Down      int  `json:"down"`      // of those, how many do not answer
	Outage    bool `json:"outage"`

	Suspects []Suspect `json:"suspects"` // in the order in which they get their turns
	Replaced []string  `json:"replaced"` // the former leavers that have no seat, and are not retired
}

// Suspect is an operator that over f members find dead or cheating in most of its committees, or a threshold in any.
// So liars cannot put a name here, even if they are over f of a few committees.
type Suspect struct {
	ID    cluster.OperatorID `json:"id"`
	Name  string             `json:"name"`
	Cheat bool               `json:"cheat"`

	// Each of its seats is counted in one of these.
	Due         int `json:"seats_due"`          // a threshold of the members has suspected it for the rule's time
	Waiting     int `json:"seats_waiting"`      // a threshold suspects it, but not for long enough
	Unaccused   int `json:"seats_unaccused"`    // under a threshold suspects it
	Mandated    int `json:"seats_mandated"`     // a mandate is open for the validator
	MendedOften int `json:"seats_mended_often"` // the rule has filled f other seats of the committee

	DueIn   time.Duration `json:"due_in_ns"`   // until the last of the waiting seats is due
	ReadyIn time.Duration `json:"ready_in_ns"` // until the rule's pause allows this leaver
}

// Assess asks the operators, and returns the report. It needs no key.
func Assess(look coordinator.Look) (Report, error) {
	if look.State().Rule == nil {
		return Report{}, nil
	}
	said, err := look.Suspects()
	return assess(look.State(), said, time.Now()), err
}

func assess(state *poolstate.State, said map[cluster.OperatorID]keyapi.Suspects, now time.Time) Report {
	rule := state.Rule
	report := Report{InForce: true, After: rule.After, Pause: rule.Pause}
	counted := map[cluster.OperatorID]bool{}
	for _, id := range rule.Spares {
		if state.Admitted(id) {
			report.Spares = append(report.Spares, state.Operators[id].Name)
			counted[id] = true
		}
	}

	t := newTally(rule, said)
	leavers := map[cluster.OperatorID]bool{}
	for v := range state.Validators() {
		if !v.HasSeats() {
			continue
		}
		leavers[v.Newest().Leaver] = true
		for _, id := range v.Newest().Members {
			counted[id] = true
			t.addSeat(state, v, id)
		}
	}

	for id := range counted {
		if _, answers := said[id]; !answers {
			report.Down++
		}
	}
	report.Operators = len(counted)
	report.Outage = poolstate.IsOutage(report.Down, report.Operators)

	for _, id := range slices.Sorted(maps.Keys(state.Operators)) {
		if leavers[id] && !counted[id] && state.Admitted(id) {
			report.Replaced = append(report.Replaced, state.Operators[id].Name)
		}
		if counts := t.seats[id]; counts != nil && counts.isBelieved() {
			suspect := counts.Suspect
			suspect.Cheat = 2*counts.caught > counts.all
			suspect.Name = state.Operators[id].Name
			suspect.ReadyIn = max(0, state.PauseEnd(id).Sub(now))
			report.Suspects = append(report.Suspects, suspect)
		}
	}
	// The turns go round from the latest leaver, so that a leaver whose seats cannot move holds up no other for good.
	turn := func(s Suspect) cluster.OperatorID { return s.ID - rule.Leaver - 1 } // wraps around
	slices.SortFunc(report.Suspects, func(a, b Suspect) int { return cmp.Compare(turn(a), turn(b)) })
	return report
}

// tally sorts the seats of each operator that anybody suspects.
type tally struct {
	after   time.Duration
	against map[cluster.OperatorID]map[cluster.OperatorID]keyapi.Suspect // by suspect, and then by who suspects it
	seats   map[cluster.OperatorID]*seatCounts
}

// seatCounts counts one operator's seats.
type seatCounts struct {
	Suspect
	all       int
	suspected int // by over f members
	caught    int // in a lie, by over f members
}

func (c *seatCounts) isBelieved() bool { return 2*c.suspected > c.all || c.Due+c.Waiting > 0 }

func newTally(rule *poolstate.RuleInForce, said map[cluster.OperatorID]keyapi.Suspects) *tally {
	t := &tally{
		after:   rule.After,
		against: map[cluster.OperatorID]map[cluster.OperatorID]keyapi.Suspect{},
		seats:   map[cluster.OperatorID]*seatCounts{},
	}
	for by, account := range said {
		for _, suspect := range account.Suspects {
			id := suspect.Operator
			if t.against[id] == nil {
				t.against[id] = map[cluster.OperatorID]keyapi.Suspect{}
				t.seats[id] = &seatCounts{Suspect: Suspect{ID: id}}
			}
			t.against[id][by] = suspect
		}
	}
	return t
}

func (t *tally) addSeat(state *poolstate.State, v *poolstate.Validator, id cluster.OperatorID) {
	seats := t.seats[id]
	if seats == nil {
		return
	}
	members := v.Newest().Members
	var lasted []time.Duration
	caught := 0
	for _, by := range members {
		suspect, suspects := t.against[id][by]
		if !suspects || by == id {
			continue
		}
		lasted = append(lasted, max(suspect.For, 0))
		if suspect.Cheat {
			caught++
		}
	}
	f := cluster.Tolerated(len(members))
	seats.all++
	if len(lasted) > f {
		seats.suspected++
	}
	if caught > f {
		seats.caught++
	}

	slices.Sort(lasted)
	slices.Reverse(lasted)
	refusal := state.CheckFillable(v, id)
	switch {
	case errors.Is(refusal, poolstate.ErrMandateOpen):
		seats.Mandated++
	case errors.Is(refusal, poolstate.ErrReplacedOften), errors.Is(refusal, poolstate.ErrSparesUnaccepted):
		seats.MendedOften++
	case refusal != nil:
	case len(lasted) <= 2*f:
		seats.Unaccused++
	case lasted[2*f] < t.after:
		seats.Waiting++
		seats.DueIn = max(seats.DueIn, t.after-lasted[2*f])
	default:
		seats.Due++
	}
}

// due returns the leavers whose seats may be moved now, in the order of their turns.
func (r Report) due() (leavers []cluster.OperatorID) {
	for _, suspect := range r.Suspects {
		if !r.Outage && suspect.Due > 0 && suspect.ReadyIn == 0 {
			leavers = append(leavers, suspect.ID)
		}
	}
	return leavers
}

func (r Report) suspected() (ids []cluster.OperatorID) {
	for _, suspect := range r.Suspects {
		ids = append(ids, suspect.ID)
	}
	return ids
}

// hasStaleMove reports whether the rule has a move open whose leaver is no longer due. That leaver may be back.
func (r Report) hasStaleMove(state *poolstate.State) bool {
	due := r.due()
	for v := range state.Validators() {
		if !r.Outage && v.Open.ByRule() && !slices.Contains(due, v.Open.Leaver) {
			return true
		}
	}
	return false
}
