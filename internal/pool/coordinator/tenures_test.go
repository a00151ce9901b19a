package coordinator_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

func TestAReportKnowsAHandoverThatTheMembersNoLongerShow(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys, moved := []tbls.PublicKey{w.create(four)[0].PublicKey}, []id{1, 2, 3, 5}
		w.done(w.pool.Move(w.Context(), keys, moved))
		want := []survey.Tenure{{Generation: 1, From: w.certificates()[0].LowWatermark.Target}}
		expect := func(when string) {
			look := must(w.openReadOnly().Look(w.Context()))
			var got []survey.Tenure
			w.ok(look.Tenures(look.State().InOrder(), func(_ int, tenures []survey.Tenure, _ bool) { got = tenures[1:] }))
			w.equal(when, got, want)
		}
		w.pass(16)
		w.done(w.pool.Refresh(w.Context(), nil))
		want = append(want, survey.Tenure{Generation: 2, From: w.certificates()[0].LowWatermark.Target})
		expect("after a refresh")

		w.paidOut = keys
		w.followWithdrawals(moved...)
		w.equal("freed", must(w.pool.Free(w.Context(), nil)).Freed, keys)
		w.followWithdrawals(1, 2, 3, 4, 5)
		expect("after its seats are freed")
	})
}

func TestARestoredFileOfCustomersCountsWhereNoStoreIsShared(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: "Acme"}))
		w.done(w.pool.Create(w.Context()))
		path := w.path("pool", folder.CustomersFile)
		backup := must(os.ReadFile(path))
		mistake := w.changesIn(fmt.Sprintf("pubkey,customer\n%v,Globex", w.certificates()[0].PublicKey))
		must(w.pool.ApplySettings(w.Context(), mistake, coordinator.SettingsEpochs{Customers: new(duty.Epoch)}))
		w.ok(os.WriteFile(path, backup, 0o600))
		w.equal("the customers", w.customersIn(w.openReadOnly()), []string{"Acme"})
	})
}
