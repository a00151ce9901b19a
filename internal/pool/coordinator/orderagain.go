package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A member cannot tell a command that has passed the gate from a thief of the hot key. So one that is not cleared
// finishes a resharing from before the last takeover only once the guardian has ordered it again.

var errNeedsOrder = errors.New("its resharing is from before a takeover, and its former members are not cleared. " +
	"So the guardian must order it again: run `splitkey pool resume` with the guardian")

// askingForOrder counts the members that have refused a job's last attempt for that reason.
func (j *job) askingForOrder() int {
	return len(filter(j.faults, func(f dkg.Fault) bool { return strings.Contains(f.Err.Error(), poollog.ErrNotOrdered.Error()) }))
}

// orderAgain has the guardian order each failed job for which a member asks that, and returns those jobs. They must have
// passed the gate since a takeover. The moves are withdrawn at once, since the former members need not be able to deal.
func (r *runner) orderAgain(jobs []*job, takeover poollog.Moment) (ordered []*job) {
	state := r.State()
	if state.Takeover != takeover || r.ctx.Err() != nil {
		return nil
	}
	var moves []poollog.Move
	var tickets []manifest.Digest
	for _, j := range filter(jobs, func(j *job) bool { return j.err != nil && j.isResharing() && !j.stops && j.askingForOrder() > 0 }) {
		v := r.validatorOf(j)
		if v == nil || int(j.generation) >= len(v.Generations) || state.IsOrdered(v, j.generation) {
			continue
		}
		move := poollog.Move{
			Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: j.generation, Members: v.Generations[j.generation].Members,
		}
		if _, err := poollog.Draft(state, poollog.Order{Reshare: []poollog.Move{move}}); err != nil {
			j.fail(fmt.Errorf("its resharing is from before a takeover, and cannot be ordered again: %w", err))
			continue
		}
		moves, tickets, ordered = append(moves, move), append(tickets, v.Ticket), append(ordered, j)
	}
	if len(ordered) == 0 {
		return nil
	}
	mandates, err := r.draft(poollog.Order{Reshare: moves}, poollog.Order{Withdraw: tickets})
	if err == nil {
		err = r.enact(r.ctx, mandates)
	}
	if err != nil {
		failAll(ordered, errNeedsOrder)
		r.unseen = cmp.Or(r.unseen, err)
		return nil
	}
	return ordered
}
