package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Spread gives each of some like machines a range of operators, so that all have about as much to do.
func Spread(plan *scenario.Plan, machines []string) ([]Placement, error) {
	if len(machines) > plan.Operators {
		return nil, fmt.Errorf("%d machines are too many for %d operators", len(machines), plan.Operators)
	}
	for i, name := range machines {
		if name == "" || slices.Contains(machines[:i], name) {
			return nil, fmt.Errorf("machine %d needs a name of its own, and has %q", i+1, name)
		}
	}
	if len(machines) == 0 {
		return nil, nil
	}
	load := workloadOf(plan)
	var left int64
	for id := range everyone(plan).each {
		left += load.cost(id)
	}
	placements, next := make([]Placement, len(machines)), uint32(1)
	for i, name := range machines {
		later := len(machines) - 1 - i
		fair, first, taken := left/int64(later+1), next, load.cost(next)
		for next++; int(next)+later <= plan.Operators && (later == 0 || taken+load.cost(next)/2 <= fair); next++ {
			taken += load.cost(next)
		}
		placements[i], left = Placement{name, Range{first, next - 1}}, left-taken
	}
	return placements, nil
}

// cost is about the milliseconds of CPU that an operator takes for a start and an epoch.
func (l workload) cost(id uint32) int64 { return 400 + 2*l.peers[id] + 3*l.seats[id] }

// handOutRange tells a machine which operators it has.
func (d *depot) handOutRange(w http.ResponseWriter, r *http.Request) {
	at := slices.IndexFunc(d.setup.Hosts, func(p Placement) bool { return p.Host == r.PathValue("name") })
	if at < 0 {
		http.Error(w, "the run has no machine of that name", http.StatusNotFound)
		return
	}
	say(w, "%v", d.setup.Hosts[at].Operators)
}

// AskRange returns the operators that the depot's run has on a machine.
func (cfg HostConfig) AskRange(ctx context.Context, machine string) (operators Range, _ error) {
	err := cfg.callDepotAt(ctx, http.MethodGet, "/machines/"+url.PathEscape(machine), nil, func(answer io.Reader) error {
		_, err := fmt.Fscanf(answer, "%d-%d", &operators.First, &operators.Last)
		return err
	})
	return operators, err
}
