package coordinator

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Waves returns the waves of an upgrade, which follow from the log alone. It asks each operator for its release.
func (l Look) Waves() (report.Waves, error) {
	c := l.c
	if err := c.findFunded(); err != nil {
		return report.Waves{}, err
	}
	pool := c.planner()
	waves, colouring := pool.Waves()
	all := report.Waves{Waves: make([]report.Wave, len(waves)), Colours: colouring}
	c.ask(func(conns *calls.Conns) {
		conns.RollCall(c.serving())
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
