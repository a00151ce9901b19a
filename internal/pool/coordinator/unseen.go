package coordinator

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// importsAnew reports whether an order gives a whole key its first members, as far as a state knows.
func importsAnew(state *poollog.State, order poollog.Order) bool {
	return order.Import != nil && slices.ContainsFunc(order.Import.Moves, func(move poollog.Move) bool {
		v := state.Validators[move.Ticket]
		return v == nil || len(v.Generations) == 0
	})
}

// checkNoImportUnseen is the gate's third rule.
func (p *Pool) checkNoImportUnseen(d dropped) error {
	if unheard := p.unheardWitnesses(d); unheard != nil {
		return fmt.Errorf("the operators %v were witnesses before a takeover, and do not say what it has dropped, "+
			"so nothing was imported: A KEY THAT IS IMPORTED TWICE GETS SLASHED. Bring them back; or, if you know that "+
			"this pool has never had these keys, retire them with `splitkey pool replace`. "+
			"One that the pool does not list needs `splitkey pool add` first", unheard)
	}
	return nil
}

// checkNoHandoverUnseen is the gate's fourth rule. A member that is back from an old disk waits, and has forgotten to
// whom it has handed over. Orders that retire an unheard witness pass, or the rule could never end.
func (p *Pool) checkNoHandoverUnseen(d dropped, orders []poollog.Order) error {
	unheard := p.unheardWitnesses(d)
	isUnheard := func(id cluster.OperatorID) bool { return slices.Contains(unheard, id) }
	givesUp := func(order poollog.Order) bool { return slices.ContainsFunc(order.Retire, isUnheard) }
	allHeard := unheard == nil || slices.ContainsFunc(orders, givesUp)
	wasDropped, outlived := d.generations()
	for _, order := range orders {
		for _, move := range order.Reshare {
			v := p.State().Validators[move.Ticket]
			if !p.mayHaveHandedOver(v, wasDropped) {
				continue
			}
			if outlived[generationName{v.Ticket, newest(v) + 1}] {
				return fmt.Errorf("members of validator %v may be back from old disks, and a takeover has dropped its "+
					"next generation, which an earlier guardian had ordered. So nothing was ordered: A KEY THAT IS HANDED "+
					"OVER TWICE GETS SLASHED. Run `splitkey pool apply --dropped` until it succeeds; or, if a thief has "+
					"made that up, have each member whose disk is not old run `splitkey vouch`", move.PublicKey)
			}
			if !allHeard {
				return fmt.Errorf("members of validator %v may be back from old disks, and the operators %v, which were "+
					"witnesses before a takeover, do not say whether it has moved. So nothing was ordered: A KEY THAT IS "+
					"HANDED OVER TWICE GETS SLASHED. Bring them back; or, if you know that it has not moved, retire them "+
					"with `splitkey pool replace`", move.PublicKey, unheard)
			}
		}
	}
	return nil
}

// generations returns those of which takeovers have dropped a sharing, and those among them whose entry is outlived.
func (d dropped) generations() (all, outlived map[generationName]bool) {
	all, outlived = map[generationName]bool{}, map[generationName]bool{}
	for _, entry := range d.entries {
		for _, o := range entry.Sharings {
			name := generationName{o.Ticket, o.Generation}
			all[name] = true
			outlived[name] = outlived[name] || entry.outlived
		}
	}
	return all, outlived
}

// mayHaveHandedOver reports whether a key's members are from before the last takeover, some of them wait, and fewer than
// 2f+1 do not. Among so many, an honest one would remember a handover. A generation that was dropped is from before,
// although the log has it only since it has come back.
func (p *Pool) mayHaveHandedOver(v *validator, wasDropped map[generationName]bool) bool {
	if v == nil || v.Newest() == nil {
		return false
	}
	if v.Newest().Takeover == p.State().Takeover && !wasDropped[generationName{v.Ticket, newest(v)}] {
		return false
	}
	waiting, silent := 0, 0
	for _, id := range v.Newest().Members {
		if h := p.holdings[v.Ticket][id]; h == nil {
			silent++
		} else if h.Fenced {
			waiting++
		}
	}
	return waiting > 0 && waiting+silent > cluster.Tolerated(len(v.Newest().Members))
}

// unheardWitnesses returns nil if no dropped entry can be unseen. 2f+1 witnesses have voted for each, so among any 2f+1
// of them an honest one has kept it. A retired witness is one that the guardian has given up. One whose admission was
// dropped is not, although we cannot ask it.
func (p *Pool) unheardWitnesses(d dropped) []cluster.OperatorID {
	for _, witnesses := range p.witnessesOfDropped(d) {
		unheard := filter(witnesses, func(id cluster.OperatorID) bool {
			_, hasTold := d.told[id]
			return !hasTold && !p.State().Retired[id]
		})
		if len(unheard) > cluster.Tolerated(len(witnesses)) {
			return unheard
		}
	}
	return nil
}

// witnessesOfDropped returns each list of witnesses that may have decided dropped entries: those at each takeover, and
// those that dropped entries have named.
func (p *Pool) witnessesOfDropped(d dropped) (lists [][]cluster.OperatorID) {
	named := func(entry *poollog.Entry) []cluster.OperatorID {
		switch {
		case entry.Takeover() != nil:
			return entry.Takeover().Witnesses
		case entry.Mandate != nil:
			return entry.Mandate.Witnesses
		}
		return nil
	}
	witnesses := p.Definition().Witnesses
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			lists = append(lists, witnesses)
		}
		if next := named(&entry.Entry); len(next) > 0 {
			witnesses = next
		}
	}
	for _, entry := range d.entries {
		if next := named(&entry.Entry); len(next) > 0 && !entry.outlived {
			lists = append(lists, next)
		}
	}
	return lists
}
