package virtual_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestTheServiceListsOneCustomersValidators(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 4, slots_per_epoch: 4, slots: 12}"}, func(n *virtual.Network) {
		h, keys := &poolHistory{Network: n}, n.Pool.Keys()
		n.RunTo(1)
		h.applySettings(fmt.Sprintf("pubkey,customer\n%v,acme\n%v,acme\n%v,Bé & Co", keys[0], keys[1], keys[2]), nil)
		h.applySettings(fmt.Sprintf("pubkey,customer\n%v,buyer", keys[0]), new(epochAt(n, 400)))
		onlooker, node := n.Pool.Onlooker()
		must(0, onlooker.Close())
		h.do(func(ctx context.Context, p *coordinator.Pool) {
			ask := func(customer string) (status, matches int) {
				report := must(watch.Look(ctx, must(watch.ReadRoster(ctx, p)), node, time.Second))
				answer, found := httptest.NewRecorder(), dashboard.Validators{}
				dashboard.Handler(dashboard.Config{Report: func() *watch.Report { return report }}).
					ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/validators?customer="+customer, nil))
				if answer.Code == http.StatusOK {
					must(0, json.Unmarshal(answer.Body.Bytes(), &found))
				}
				return answer.Code, found.Matches
			}
			for customer, want := range map[string]int{"acme": 2, "Be%CC%81+%26+Co": 1, "": 1} {
				if status, got := ask(customer); status != http.StatusOK || got != want {
					n.T.Errorf("%q: %d, with %d validators; want %d", customer, status, got, want)
				}
			}
			for _, customer := range []string{"buyer", "acm"} {
				if status, _ := ask(customer); status != http.StatusBadRequest {
					n.T.Errorf("%q: %d", customer, status)
				}
			}
			must(0, os.WriteFile(p.Folder().Path(folder.CustomersFile), []byte("damaged"), 0o600))
			if status, _ := ask("acme"); status != http.StatusServiceUnavailable {
				n.T.Errorf("with damaged customers: %d", status)
			}
		})
	})
}
