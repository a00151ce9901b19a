package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// Plan is a scenario with all of its draws made. It survives a trip through JSON.
type Plan struct {
	Scenario   `json:"scenario"`
	Committees [][]uint32 `json:"committees"`     // by validator index, ids rising; validators may share a slice
	Faults     Faults     `json:"faults"`         // in order of FromMS; one that lasts to the end has ToMS = EndMS()
	TPMs       []uint32   `json:"tpms,omitempty"` // the operators that have one, ids rising
}

// Plan draws the committees and the faults. The same seed gives the same plan.
func (s *Scenario) Plan() (*Plan, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	p := &Plan{Scenario: *s, Committees: s.drawCommittees()}
	seats := make([][]int32, s.Operators+1)
	for v, members := range p.Committees {
		for _, id := range members {
			seats[id] = append(seats[id], int32(v))
		}
	}
	for stage := range stages {
		for i, e := range s.Events {
			if e.stage() != stage {
				continue
			}
			if err := p.schedule(e, picker{p, seats, s.random(fmt.Sprint("event ", i))}); err != nil {
				return nil, fmt.Errorf("event %d: %w", i+1, err)
			}
		}
	}
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.FromMS, b.FromMS) })
	if err := cmp.Or(p.checkReachable(), p.drawTPMs()); err != nil {
		return nil, err
	}
	return p, nil
}

// drawTPMs draws among the operators that never move, since a TPM stays in its machine.
func (p *Plan) drawTPMs() error {
	count := int(math.Round(p.TPMShare * float64(p.Operators)))
	if count == 0 {
		return nil
	}
	moves := p.Moves()
	staying := slices.DeleteFunc(p.OperatorIDs(), func(id uint32) bool { return len(moves.Of(id)) > 0 })
	if len(staying) < count {
		return fmt.Errorf("tpm_share gives %d operators a TPM, but only %d never move, and an operator with a TPM cannot: "+
			"lower tpm_share, or remove move", count, len(staying))
	}
	p.random("tpms").Shuffle(len(staying), func(i, j int) { staying[i], staying[j] = staying[j], staying[i] })
	p.TPMs = slices.Sorted(slices.Values(staying[:count]))
	return nil
}

// HasTPM reports whether an operator has a TPM.
func (p *Plan) HasTPM(operator uint32) bool { return slices.Contains(p.TPMs, operator) }

// leastReachable is how many operators a run with NAT must leave for the others to call.
const leastReachable = 2

func (p *Plan) checkReachable() error {
	if len(p.Faults.Doing(NAT)) == 0 {
		return nil
	}
	touched := map[uint32]bool{}
	_, faults := p.Faults.SplitHealthyClocks(p.SlotMS)
	for _, f := range faults {
		if f.Do == NAT || f.Do.CountsAs() != Healthy {
			touched[f.Operator] = true
		}
	}
	if free := p.Operators - len(touched); free < leastReachable {
		return fmt.Errorf("with nat, %d operators must be free of nat, of move and of every other fault, and %d are: "+
			"raise operators, or give the events fewer", leastReachable, free)
	}
	return nil
}

// Moves returns the kills after which an operator is at a new address.
func (p *Plan) Moves() Faults { return p.Faults.Where(func(f Fault) bool { return f.Move }) }

// Byzantine returns the operators that are Byzantine at any time of the run.
func (p *Plan) Byzantine() map[uint32]bool { return p.Faults.Byzantine(p.SlotMS) }

// `tolerated` counts the Byzantine operators of the whole run, so events are
// drawn in stages that settle those first, wherever they stand in the file.
const (
	stageIndependent = iota
	stageToleratedByzantine
	stageTolerated
	stages
)

func (e Event) stage() int {
	switch {
	case e.Who == nil || !e.Who.Tolerated:
		return stageIndependent
	case e.Do.CountsAs() == Byzantine:
		return stageToleratedByzantine
	}
	return stageTolerated
}

// Stream returns a seed's randomness for one purpose. Each purpose has its own, so that a new draw leaves the others as they were.
func Stream(seed uint64, purpose string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s", seed, purpose)))
}

func (s *Scenario) random(purpose string) *rand.Rand { return rand.New(Stream(s.Seed, purpose)) }

// schedule adds the faults of every repeat of an event.
func (p *Plan) schedule(e Event, operators picker) error {
	for repeat, at := 1, e.At; p.MS(at) < p.EndMS(); repeat++ {
		fault := Fault{Do: e.Do, FromMS: p.MS(at), ToMS: p.EndMS(), Details: e.Details}
		if e.For != nil {
			fault.ToMS = min(p.MS(at+*e.For), p.EndMS())
		}
		who := operators.pick(e.Who)
		slices.Sort(who)
		if e.Do == Partition {
			fault.Side = who
		}
		for _, fault.Operator = range who {
			fault.Peers = operators.peersOf(fault.Operator, e.Peers)
			for spell := range p.Outages(fault) {
				if p.Faults = append(p.Faults, spell); len(p.Faults) > maxFaults {
					break
				}
			}
		}
		if max(repeat, len(p.Faults)) > maxFaults {
			return fmt.Errorf("the run would have over %d faults: repeat it less often, or for fewer operators", maxFaults)
		}
		if e.Every == nil {
			break
		}
		at = e.At + float64(repeat)**e.Every
	}
	return nil
}

// picker resolves one event's `who`.
type picker struct {
	plan   *Plan
	seats  [][]int32 // by operator id: its validators
	random *rand.Rand
}

func (p picker) pick(w *Who) []uint32 {
	if w == nil {
		return []uint32{0}
	}
	return p.pickAmong(p.plan.OperatorIDs(), w)
}

// pickAmong reorders ids.
func (p picker) pickAmong(ids []uint32, w *Who) []uint32 {
	switch {
	case w.All:
		return ids
	case len(w.IDs) > 0:
		return slices.Clone(w.IDs)
	case w.Region != nil:
		return slices.DeleteFunc(ids, func(id uint32) bool { return p.plan.Network.Region(id) != *w.Region })
	case w.Busiest != nil:
		slices.SortStableFunc(ids, func(a, b uint32) int { return len(p.seats[b]) - len(p.seats[a]) })
		return ids[:*w.Busiest]
	}
	p.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	switch {
	case w.Count != nil:
		return ids[:*w.Count]
	case w.Share != nil:
		return ids[:int(math.Round(*w.Share*float64(len(ids))))]
	}
	return p.tolerated(ids)
}

// tolerated takes each candidate that leaves every committee with at most f members taken or Byzantine.
// Byzantine operators are taken only if nobody else can be, so that a crash does not silence the adversary.
func (p picker) tolerated(candidates []uint32) []uint32 {
	byzantine := p.plan.Byzantine()
	members := make([]int, len(p.plan.Committees))
	seat := func(id uint32) {
		for _, v := range p.seats[id] {
			members[v]++
		}
	}
	full := func(v int32) bool { return members[v] >= len(p.plan.Committees[v])/3 }
	for id := range byzantine {
		seat(id)
	}
	var taken []uint32
	for _, id := range candidates {
		if !byzantine[id] && !slices.ContainsFunc(p.seats[id], full) {
			seat(id)
			taken = append(taken, id)
		}
	}
	if len(taken) == 0 {
		return slices.Collect(maps.Keys(byzantine))
	}
	return taken
}
