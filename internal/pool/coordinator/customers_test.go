package coordinator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// customersIn returns the latest customer of each validator, in the log's order.
func (w *world) customersIn(pool *coordinator.Pool) (names []string) {
	w.ok(pool.ReadLog(w.Context()))
	book := must(pool.Customers())
	for v := range pool.State().Validators() {
		names = append(names, book.Latest(v.ValidatorID))
	}
	return names
}

func TestCustomersAreInNoRecordAndOutlastTheStoreAndTheHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const name = "Acme Staking"
		w.overhear(func(to id, message []byte) {
			if strings.Contains(string(message), name) {
				w.Errorf("operator %d has heard the name", to)
			}
		})
		server := w.openReadOnly()
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: name}))
		w.done(w.pool.Create(w.Context()))
		w.create(four)
		keys := wholeKeys(1)
		for _, customer := range []string{"Bell", "ignored, since the key has its shares"} {
			w.done(w.pool.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{Customer: customer}))
		}
		want := []string{name, "", "Bell"}
		w.equal("what a reader that was open sees", w.customersIn(server), want)
		for _, record := range w.clusterFile().Records {
			if strings.Contains(string(must(w.pool.State().Lane.Decrypt(record.Body))), name) {
				w.Error("a record has the name")
			}
		}

		w.reopen(folder.CustomersFile)
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.reopen(folder.CustomersFile)
		w.equal("the store's copy under a new hot key", w.customersIn(w.pool), want)
		w.create(four)
		w.reopen(folder.StoreFile, folder.KeyFile)
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.equal("the folder's copy alone", w.customersIn(w.pool), append(want, ""))

		path := w.path("pool", folder.CustomersFile)
		w.ok(os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), "Acme", "Acne", 1)), 0o600))
		w.refused("is damaged", errorOf(w.pool.Customers()))
	})
}

func TestTheStoresCustomersCountOnlyUnderThePresentHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Customer: "a thief"}))
		w.reopen(folder.CustomersFile, folder.KeyFile)
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.refused("before the present hot key", errorOf(w.pool.Customers()))
	})
}
