package logkeeper

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// endlessChain is a node that lacks the finalised block's state, and whose head lies ever so many blocks after that one.
// A block's hash is its number.
func endlessChain(w http.ResponseWriter, r *http.Request) {
	const head = 1 << 40
	var call struct {
		Method string
		Params []any
	}
	_ = json.NewDecoder(r.Body).Decode(&call)
	time.Sleep(time.Second)
	answer := fmt.Sprintf(`"result":"%#x"`, ledger.ChainID)
	switch {
	case strings.HasPrefix(call.Method, "eth_getBlock"):
		name := fmt.Sprint(call.Params[0])
		number, err := strconv.ParseUint(name, 0, 64)
		if err != nil {
			number = map[string]uint64{"latest": head, "finalized": 1}[name]
		}
		answer = fmt.Sprintf(`"result":{"number":"%#x","hash":"0x%064[1]x","parentHash":"0x%064x","timestamp":"%#x"}`,
			number, number-1, time.Now().Unix())
	case call.Method == "eth_call" && strings.Contains(fmt.Sprint(call.Params[1]), fmt.Sprintf("%064x", head)):
		answer = fmt.Sprintf(`"result":"%#x"`, ledger.EmptyLane(call.Params[0]))
	case call.Method == "eth_call":
		answer = `"error":{"code":-32000,"message":"no such state"}`
	}
	fmt.Fprintf(w, `{"jsonrpc":"2.0",%s}`, answer)
}

func TestAnEndlessWalkKeepsNoSpareOut(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		k.SetNodes(ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(endlessChain)), w.ledger.Connect(w.Context(), 8))
		w.create(1)
		w.finalise()
		w.pass(4 * slot)
		w.expect(k, 1, 1, "")
		k.stop()
		w.pass(2 * time.Second)
	})
}
