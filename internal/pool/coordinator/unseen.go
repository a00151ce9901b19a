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

// checkNoImportUnseen is the gate's third rule. 2f+1 witnesses have voted for any dropped import, so among any 2f+1 of
// them an honest one has kept it. A retired witness is one that the guardian has given up.
func (p *Pool) checkNoImportUnseen(d dropped) error {
	for _, witnesses := range p.witnessesOfDropped(d) {
		unheard := filter(witnesses, func(id cluster.OperatorID) bool {
			_, hasTold := d.told[id]
			return !hasTold && p.State().Admitted(id)
		})
		if len(unheard) > cluster.Tolerated(len(witnesses)) {
			return fmt.Errorf("the operators %v were witnesses before a takeover, and do not say what it has dropped, "+
				"so nothing was imported: A KEY THAT IS IMPORTED TWICE GETS SLASHED. Bring them back; or, if you know that "+
				"this pool has never had these keys, retire them with `splitkey pool replace`", unheard)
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
