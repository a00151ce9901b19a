package coordinator_test

import (
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// expectTenures fails unless a report knows that each validator's resharings have begun in these epochs.
func (w *world) expectTenures(when string, validators int, want []duty.Epoch) {
	w.Helper()
	reader := w.openReadOnly()
	reader.AtOnce = 1 // as in a pool whose validators are many more than one look takes
	look, told := must(reader.Look(w.Context())), 0
	w.ok(look.Tenures(look.State().InOrder(), func(_ int, tenures []survey.Tenure, _ bool) {
		var got []duty.Epoch
		for _, t := range slices.DeleteFunc(tenures[1:], func(t survey.Tenure) bool { return t.Guessed }) {
			got = append(got, t.From)
		}
		told++
		w.equal(when, got, want)
	}))
	w.equal("validators", told, validators)
}

func TestTheFolderKeepsWhenEachResharingBegan(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four, four, four)
		var want []duty.Epoch
		reshare := func(times int) {
			for range times {
				want = append(want, w.done(w.pool.Refresh(w.Context(), nil)).Epoch)
				w.pass(6)
			}
		}
		reshare(2)
		w.reopen("tenures.cbor")
		w.expectTenures("with only the store's certificates", 3, want)
		reshare(2)
		w.expectTenures("after the store has dropped the first", 3, want)
		w.reopen(folder.StoreFile)
		for _, n := range w.nodes {
			n.kill()
		}
		w.expectTenures("with no store and no member", 3, want)
	})
}

func TestARestoredStoreTakesNoCustomerFromAFolder(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		order := func(customer string) {
			w.turnTo("pool")
			w.ok(w.pool.UnlockGuardian(w.path("guardian"), password))
			w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: customer}))
			w.done(w.pool.Create(w.Context()))
		}
		readIn := func(name string) []string {
			return w.customersIn(w.openWith(name, folder.Access{ReadOnly: true, StoreURL: w.path("shared.db")}))
		}
		order("Acme")
		w.reopen()
		backup := must(os.ReadFile(w.path("shared.db")))
		w.copyFolder("second", folder.CustomersFile)
		w.copyFolder("third", folder.CustomersFile)
		order("Zenith")
		want := []string{"Acme", "Zenith"}
		w.equal("before", readIn("second"), want)
		w.reopen() // lets go of the shared store
		w.ok(os.WriteFile(w.path("shared.db"), backup, 0o600))
		w.equal("in a folder that has only read them", readIn("second"), want)
		w.turnTo("pool")
		w.status()
		w.equal("in any folder, after a status in the first", readIn("third"), want)
	})
}

func TestABatchsNameGivesNoValidatorsToAnotherCustomer(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		plan := func(customer string) error {
			_, _, err := w.pool.PlanOnce(w.Context(), []int{4}, nil, planner.ValidatorOptions{Batch: "17", Customer: customer})
			return err
		}
		w.ok(plan("Acme"))
		w.ok(lastError(w.pool.CreateBatch(w.Context(), "17")))
		w.refused(coordinator.ErrOtherBatch.Error(), plan("Zenith"))
		sale := w.changesIn("pubkey,customer\n" + w.certificates()[0].PublicKey.String() + ",Zenith")
		must(w.pool.ApplySettings(w.Context(), sale, coordinator.SettingsEpochs{}))
		w.ok(plan("Acme"))
		w.refused(coordinator.ErrOtherBatch.Error(), plan("Zenith"))
	})
}

func TestTheStatusRemembersALeaverThatNeverErasedOnceTheKeyHasLeft(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		keys := []tbls.PublicKey{w.create(four)[0].PublicKey}
		w.done(w.pool.Move(w.Context(), keys, []id{1, 2, 3, 5}))
		w.nodes[4].kill()
		w.done(w.pool.Move(w.Context(), keys, []id{1, 2, 5, 6}))
		w.eraseOldShares()
		w.status()
		w.nodes[3].kill()
		w.paidOut = keys
		w.followWithdrawals(1, 2, 5, 6)
		must(w.pool.Free(w.Context(), nil))
		w.equal("who may hold a share", w.status().Departed[0].Unerased, []id{4})
	})
}
