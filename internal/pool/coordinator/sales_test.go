package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestARestoredFileOfCustomersKeepsThoseOfLaterValidators(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		create := func(customer string) {
			w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: customer}))
			w.done(w.pool.Create(w.Context()))
		}
		path := w.path("pool", folder.CustomersFile)
		create("Acme")
		backup := must(os.ReadFile(path))
		create("Bolt")
		w.ok(os.WriteFile(path, backup, 0o600))
		create("Cask")
		w.equal("the customers", w.customersIn(w.openReadOnly()), []string{"Acme", "Bolt", "Cask"})
	})
}

func TestABuyerBeginsWithTheValidatorsNewFeeRecipient(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: "seller"}))
		w.done(w.pool.Create(w.Context()))
		sold, buyers := w.certificates()[0], duty.Address{0x55}
		sale := w.changesIn(fmt.Sprintf("pubkey,customer,fee_recipient\n%v,buyer,%v", sold.PublicKey, buyers))
		first := must(w.pool.ApplySettings(w.Context(), sale, coordinator.SettingsEpochs{}))
		w.equal("the buyer's first epoch", must(w.pool.Customers()).Terms(sold.ValidatorID)[1].From, first)
	})
}

func TestASaleWhoseDraftIsDroppedBeginsWithTheOrderedRecipient(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: "seller"}))
		w.done(w.pool.Create(w.Context()))
		sold := w.certificates()[0]
		sale := fmt.Sprintf("pubkey,customer,fee_recipient\n%v,buyer,%v", sold.PublicKey, duty.Address{0x55})
		changes := w.changesIn(sale)
		w.reopenOffline()
		_, err := w.pool.ApplySettings(w.Context(), changes, coordinator.SettingsEpochs{})
		w.equal("drafted", coordinator.IsHandedOn(err), true)
		w.reopen()
		w.ok(w.pool.ReadLog(w.Context()))
		_, err = w.pool.ApplySettings(w.Context(), w.changesIn(sale), coordinator.SettingsEpochs{})
		w.refused("say with --customers-from", err)
		first := w.epoch() + 6
		must(w.pool.ApplySettings(w.Context(), w.changesIn(sale), coordinator.SettingsEpochs{Policies: first, Customers: &first}))
		w.equal("the buyer's first epoch", must(w.pool.Customers()).Terms(sold.ValidatorID)[1].From, first)
	})
}
