package coordinator_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

func (w *world) changesIn(file string) []settings.Change {
	d := must(settings.Compare(strings.NewReader(file), must(w.pool.Settings(w.Context()))))
	w.equal("the problems", len(d.Problems), 0)
	return d.Changes
}

func TestAFileOfSettingsTakesOneRecordAndKeepsTheSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		made, later := w.create(four, four), w.epoch()+100
		must(w.pool.ChangeOwnPolicy(w.Context(), []tbls.PublicKey{made[1].PublicKey}, later,
			func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{7} }))
		file := fmt.Sprintf("pubkey,fee_recipient,builders,gas_limit\n%v,,yes,40000000\n%v,%v,no,\n",
			made[0].PublicKey, made[1].PublicKey, duty.Address{7})
		before := w.laneLength()
		w.killedAt("waiting for", 1, func(ctx context.Context) {
			w.refused("", errorOf(w.pool.ApplySettings(ctx, w.changesIn(file), coordinator.SettingsEpochs{})))
		})
		w.pass(1)
		must(w.pool.ApplySettings(w.Context(), w.changesIn(file), coordinator.SettingsEpochs{}))
		w.equal("the new records", w.laneLength()-before, 1)

		state := w.pool.FinalState()
		want := state.Definition.Policy
		want.Builder = false
		w.equal("the second's policy", state.PolicyAt(made[1].ValidatorID, later-1), want)
		want.FeeRecipient = duty.Address{7}
		w.equal("its later one", state.PolicyAt(made[1].ValidatorID, later), want)
		want = state.Definition.Policy
		want.Builder, want.GasLimit = true, 40_000_000
		w.equal("the first's policy", state.PolicyAt(made[0].ValidatorID, later-1), want)
	})
}

func TestThePastStaysWithTheFormerCustomer(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v, before := w.create(four)[0], w.laneLength()
		give := func(name string, from *duty.Epoch) []customers.Term {
			changes := w.changesIn(fmt.Sprintf("pubkey,customer\n%v,%s", v.PublicKey, name))
			must(w.pool.ApplySettings(w.Context(), changes, coordinator.SettingsEpochs{Customers: from}))
			return must(w.pool.Customers()).Terms(v.ValidatorID)
		}
		w.equal("the first", give("Acme", nil), []customers.Term{{Name: "Acme"}})
		sold := w.epoch() + 1
		w.equal("the second", give("Bel", nil), []customers.Term{{Name: "Acme"}, {From: sold, Name: "Bel"}})
		w.pass(5)
		w.equal("a correction", give("Bell", &sold), []customers.Term{{Name: "Acme"}, {From: sold, Name: "Bell"}})
		w.equal("the records", w.laneLength(), before)
	})
}
