package poolcli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// createOne makes a validator, and waits until it is active.
func (t *table) createOne() {
	t.expect(row{line: "plan --validators 1 --committee OP1,OP2,OP3,OP5"}, "")
	t.expect(row{line: "create"}, "")
	t.depositNewest()
	t.runEpochs(3)
}

func TestAnAppliedExitOfAllFailsIfAValidatorHasComeSinceItsDraft(t *testing.T) {
	tier.Slow(t)
	for _, flags := range []string{"--yes", "--save-each TMP/exits", "--save TMP/exits.json"} {
		t.Run(flags, func(t *testing.T) {
			withTable(t, func(t *table) {
				t.RunTo(slotsWithDuties)
				t.expect(row{line: "delegate --validators 5 --exits 0 GUARDIAN"}, "")
				t.expect(row{line: "exit --all --draft TMP/draft.json " + flags, code: cli.Unsigned}, "")
				t.expect(row{line: "sign TMP/draft.json --yes GUARDIAN"}, "")
				t.expect(row{line: "apply TMP/draft.json --yes", want: []string{"exits.#=2"}}, "")
				t.createOne()
				t.expect(row{line: "apply TMP/draft.json --yes", code: cli.Failed, want: []string{"exits.2.state=unsigned"}}, "STILL ACTIVE")
			})
		})
	}
}

func TestAStuckBeaconNodeHasNoValidatorCalledPending(t *testing.T) {
	tier.Slow(t)
	withTable(t, func(t *table) {
		t.expect(row{line: "exit --all --save-each TMP/exits GUARDIAN"}, "")
		stuckAt, _ := t.Chain.SlotAt(time.Now())
		t.runEpochs(3)
		defer t.Pool.Node.Use(virtual.On("/eth/v1/node/syncing", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			answer, document := httptest.NewRecorder(), map[string]map[string]any{}
			next.ServeHTTP(answer, r)
			must(0, json.NewDecoder(bytes.NewReader(answer.Body.Bytes())).Decode(&document))
			document["data"]["head_slot"] = fmt.Sprint(stuckAt)
			w.Header().Set("Content-Type", "application/json")
			must(0, json.NewEncoder(w).Encode(document))
		}))()
		t.expect(row{line: "exit --all --save-each TMP/exits GUARDIAN", code: cli.Failed}, "may be stuck")
	})
}

func TestAHungFirstNodeHoldsUpNoExit(t *testing.T) {
	tier.Slow(t)
	withTable(t, func(t *table) {
		t.RunTo(slotsWithDuties)
		hung := t.Pool.AddSpare()
		hung.Use(func(http.Handler) http.Handler {
			return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		})
		t.setFault(ledger.Fault{Hangs: true})
		t.flags = append([]string{"--beacon", hung.URL}, append(t.flags, "--execution", t.Pool.Node.URL)...)
		for _, line := range []string{"exit KEY1 --save TMP/exits.json GUARDIAN", "broadcast TMP/exits.json --yes", "exit KEY2 --yes GUARDIAN"} {
			began := time.Now()
			if t.expect(row{line: line}, ""); time.Since(began) > 8*time.Second { // of virtual time; StakeWise waits for ten
				t.T.Errorf("pool %s took %v", line, time.Since(began))
			}
		}
	})
}
