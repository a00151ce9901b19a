package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestExecutionNodes(t *testing.T) {
	tier.RealTime(t)
	spec := duty.ChainSpec{GenesisTime: uint32(time.Now().Add(-time.Hour).Unix()), SlotMS: 12_000, SlotsPerEpoch: 4}
	chain := ledger.New(ledger.Config{})
	chain.Begin(spec, ledger.Steady(spec))
	mux := http.NewServeMux()
	mux.HandleFunc("/eth/v1/config/deposit_contract", chain.DepositContract)
	mux.Handle("/undeployed", ledger.New(ledger.Config{Undeployed: true}).Node(1))
	for node, fault := range []ledger.Fault{{}, {Down: true}, {ChainID: 5}, {Lag: 12}} {
		chain.SetFault(uint32(node+1), fault)
		mux.Handle("/"+[]string{"sound", "down", "other", "behind"}[node], chain.Node(uint32(node+1)))
	}
	server := httptest.NewServer(mux)
	defer server.Close()

	for nodes, want := range map[string][]string{
		"sound":      {"ok", "has the contract"},
		"":           {"warn", "does not serve the execution API", "Set execution"},
		"down":       {"warn", "status 503"},
		"down sound": {"warn", "status 503"},
		"other":      {"warn", "its chain id is 5", "Point execution"},
		"behind":     {"warn", "has had no block for"},
		"undeployed": {"warn", "not deployed", "deploy the contracts"},
	} {
		e := &exam{Patient: Patient{Sockets: sockets.TCP}}
		e.record.ConfirmedSpec, e.Config.Beacon = spec, []string{server.URL}
		for node := range strings.FieldsSeq(nodes) {
			e.Config.Execution = append(e.Config.Execution, server.URL+"/"+node)
		}
		e.executionNodes(t.Context())
		first := e.findings[0]
		for _, part := range want[1:] {
			if string(first.Verdict) != want[0] || !strings.Contains(fmt.Sprint(first), part) {
				t.Errorf("with the nodes %q: got %+v, want %q", nodes, first, want)
			}
		}
	}
}
