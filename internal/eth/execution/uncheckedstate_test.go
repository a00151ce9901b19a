package execution_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAnOldStateIsRefusedThoughTheNodeRefusesTheCheck(t *testing.T) {
	known.Bug(t, "S962", `the reading has 1 records, and the chain 2`)
	run(t, func(r rig) {
		time.Sleep(2 * slot)
		r.SetFault(1, ledger.Fault{StateOf: testpool.Must(r.node.Head(r.Context())).Number})
		r.append("a move")
		time.Sleep(2 * slot)
		strict := ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			body := testpool.Must(io.ReadAll(request.Body))
			if bytes.Contains(body, []byte(`"to":null`)) {
				_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"a call needs a recipient"}}`)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			r.Node(1).ServeHTTP(w, request)
		}))
		if reading, err := strict.Read(r.Context(), ours, testpool.Must(strict.Head(r.Context()))); err == nil && reading.Tip.Count != 2 {
			r.Errorf("the reading has %d records, and the chain 2", reading.Tip.Count)
		}
	})
}
