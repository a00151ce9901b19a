package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Waves returns the waves of an upgrade, which follow from the log and from how far its moves have come.
// It asks each operator for its release.
func (l Look) Waves() (report.Waves, error) {
	c := l.c
	if err := c.findFunded(); err != nil {
		return report.Waves{}, err
	}
	pool := c.planner()
	present, signing := pool.Log.EpochAt(time.Now()), map[manifest.Digest]uint32{}
	c.ask(func(conns *calls.Conns) {
		note := func(k *survey.Key) { signing[k.ValidatorID] = k.Signing(present) }
		survey.Census(conns, pool.Log.Like(func(v *validator) bool { return v.NextGeneration() > 1 && !v.HasLeft() }), note)
		for _, k := range survey.Holdings(conns, slices.Collect(pool.Log.Like((*validator).Stopped))) {
			note(k)
		}
	})
	waves, colouring, moving := pool.Waves(signing)
	all := report.Waves{Waves: make([]report.Wave, len(waves)), Colours: colouring, Moving: moving}
	c.ask(func(conns *calls.Conns) {
		asked := c.serving()
		for _, wave := range waves {
			asked = cluster.Union(asked, wave.Operators) // a retired one may sign until its handover
		}
		conns.RollCall(asked)
		for i, wave := range waves {
			operators := make([]report.Upgrader, len(wave.Operators))
			for k, id := range wave.Operators {
				operators[k] = report.Upgrader{ID: id, Name: pool.Operators[id].Name, Release: conns.Release(id)}
			}
			slices.SortFunc(operators, func(a, b report.Upgrader) int { return cmp.Compare(a.Name, b.Name) })
			all.Waves[i] = report.Wave{Colour: wave.Colour, Operators: operators}
		}
	})
	return all, c.ctx.Err()
}
