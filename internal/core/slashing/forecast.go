package slashing

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// storedForecast is a guess at the next epoch's plan. The guard only keeps it. Package recovery says what it is for.
type storedForecast struct {
	storedPlan
	sealed bool
}

// WriteForecast stages a forecast for the next Commit, and reports whether it did. An epoch gets only one.
func (g *Guard) WriteForecast(v *cluster.Validator, p Plan) bool {
	last := g.store.find(v.PublicKey).forecast
	if last.written && g.chain.EpochOf(last.Slot) >= g.chain.EpochOf(p.Slot) {
		return false
	}
	g.store.stage(entry{validator: v.PublicKey, forecast: storedForecast{storedPlan: storedPlan{p, v.Generation, true, false}}})
	return true
}

// SealForecast stages the seal of a validator's last forecast.
func (g *Guard) SealForecast(v *cluster.Validator) {
	last := g.store.find(v.PublicKey).forecast
	last.sealed = true
	g.store.stage(entry{validator: v.PublicKey, forecast: last})
}

// Forecast returns the store's forecast of a generation's plan for an epoch.
func (g *Guard) Forecast(v *cluster.Validator, epoch duty.Epoch) (_ Plan, sealed, found bool) {
	last := g.store.find(v.PublicKey).forecast
	found = last.written && last.generation == v.Generation && g.chain.EpochOf(last.Slot) == epoch
	return last.Plan, found && last.sealed, found
}
