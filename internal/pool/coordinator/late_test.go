package coordinator_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// In these tests a command runs long after its time, or from a stale folder, or its node passes on what it sees.

func TestAFolderCopiedWhileACreateWaitsWritesNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.takeImage)
		w.done(w.pool.Create(w.Context()))
		for _, name := range []string{folder.KeyFile, folder.PayerFile} {
			w.ok(os.Chmod(w.path("image", name), 0o600))
		}
		o := w.done(w.open("image").Create(w.Context()))
		w.equal("fresh in each, and recovered", []int{len(w.deposits("pool")), len(w.deposits("image")), len(o.Recovered)}, []int{1, 0, 1})
	})
}

func TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.takeImage)
		w.done(w.pool.Create(w.Context()))
		w.restoreImage()
		o := w.done(w.pool.Create(w.Context()))
		w.equal("fresh and recovered", []int{len(w.deposits("pool")), len(o.Recovered)}, []int{0, 1})
	})
}

func TestAQuoteGivesTheNodeNoSealedRecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.pool.Execution = ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
			body := must(io.ReadAll(r.Body))
			var asked struct {
				Method string
				Params []execution.Message
			}
			if _ = json.Unmarshal(body, &asked); asked.Method == "eth_estimateGas" {
				w.ledger.Submit(asked.Params[0].Call())
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			w.ledger.Node(poolsNode).ServeHTTP(answer, r)
		}))
		w.plan(four)
		w.pool.Payment.ExportTo = w.path("transactions.json")
		w.refused("nothing was sent", errorOf(w.pool.Create(w.Context())))
		w.pass(1)
		w.ok(w.pool.ReadLog(w.Context()))
		w.equal("the node has sent records, and the log's validators", []any{w.laneLength() > 0, len(w.pool.State().InOrder())}, []any{true, 0})
	})
}
