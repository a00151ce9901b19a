package execution_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// strictNode refuses each call with no recipient. It answers calls to the contract of EIP-2935 with a result, if that is given.
func (r rig) strictNode(blockHash string) *execution.Client {
	return ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body := testpool.Must(io.ReadAll(request.Body))
		switch {
		case bytes.Contains(body, []byte(`"to":null`)):
			_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"a call needs a recipient"}}`)
		case blockHash != "" && bytes.Contains(bytes.ToLower(body), []byte("0x0000f90827f1c53a10cb7a02335b175320002935")):
			_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,"result":"`+blockHash+`"}`)
		default:
			request.Body = io.NopCloser(bytes.NewReader(body))
			r.Node(1).ServeHTTP(w, request)
		}
	}))
}

func TestAnOldStateIsRefusedThoughTheNodeRefusesTheCheck(t *testing.T) {
	run(t, func(r rig) {
		time.Sleep(2 * slot)
		r.SetFault(1, ledger.Fault{StateOf: testpool.Must(r.node.Head(r.Context())).Number})
		r.append("a move")
		time.Sleep(2 * slot)
		strict := r.strictNode("")
		if reading, err := strict.Read(r.Context(), ours, testpool.Must(strict.Head(r.Context()))); err == nil && reading.Tip.Count != 2 {
			r.Errorf("the reading has %d records, and the chain 2", reading.Tip.Count)
		}
	})
}

func TestANodeThatWantsARecipientServesOnlyIfItsStateHasTheParent(t *testing.T) {
	run(t, func(r rig) {
		time.Sleep(2 * slot)
		head := testpool.Must(r.node.Head(r.Context()))
		unchecked := execution.ErrUncheckedState
		for blockHash, want := range map[string]error{"": nil, "0x": unchecked, head.Hash.String(): unchecked} {
			strict := r.strictNode(blockHash)
			_, lane := strict.Read(r.Context(), ours, head)
			_, claims := strict.Claims(r.Context(), []duty.Address{{1}}, head)
			if !errors.Is(lane, want) || !errors.Is(claims, want) {
				r.Errorf("with the parent %q, the lane gives %v and the claims %v; want %v", blockHash, lane, claims, want)
			}
		}
	})
}
