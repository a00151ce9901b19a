package coordinator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestAPlanAndAReplacementKeepTheOperatorsClientsApart(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		falsify(w, []id{1, 2, 3, 4, 5, 6, 7}, keyapi.ListNodes, func(m id, _ keyapi.None, nodes *[]keyapi.BeaconNode) {
			*nodes = map[id][]keyapi.BeaconNode{
				1: {{Client: "prysm"}, {Client: "geth", Execution: true}},
				2: {{Client: "Prysm"}, {}},
				3: {{Client: "prysm"}, {Client: "\x1b[2J"}},
				4: {{Client: "teku"}},
				5: {{Client: "prysm"}, {Client: "teku"}}, // it outlasts either
				6: {{Client: "nimbus"}},
				7: {{Client: "lighthouse"}},
			}[m]
		})
		w.create([]id{1, 4, 5, 6})
		w.done(w.pool.Replace(w.Context(), 6))
		w.expectMembers(0, 1, 4, 5, 7)

		w.ok(w.pool.Plan(must(w.pool.ChooseCommittees(w.Context(), slices.Repeat([]int{4}, 9), nil)), planner.ValidatorOptions{}))
		var got []string
		for _, outage := range w.pool.Assess().Clients {
			got = append(got, fmt.Sprint(outage.Causes, outage.Touched, outage.Stopped))
		}
		w.equal("the outages", got, []string{"[beacon client=lighthouse] 10 0", "[beacon client=prysm] 10 0", "[beacon client=teku] 10 0"})
	})
}
