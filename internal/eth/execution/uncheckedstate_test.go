package execution_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// proxy passes each request on to node 1, unless answer returns a member of the response.
func (r rig) proxy(answer func(request string) string) *execution.Client {
	return ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body := testpool.Must(io.ReadAll(request.Body))
		if member := answer(strings.ToLower(string(body))); member != "" {
			_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,`+member+`}`)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		r.Node(1).ServeHTTP(w, request)
	}))
}

// strictNode refuses each call with no recipient. It answers calls to the factory with a result, if that is given.
func (r rig) strictNode(result string) *execution.Client {
	return r.proxy(func(request string) string {
		switch {
		case strings.Contains(request, `"to":null`):
			return `"error":{"code":-32602,"message":"a call needs a recipient"}`
		case result != "" && strings.Contains(request, strings.ToLower(anchor.Factory.String())):
			return `"result":"` + result + `"`
		}
		return ""
	})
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

func TestANodeThatWantsARecipientServesOnlyIfItConfirmsItsAnswer(t *testing.T) {
	run(t, func(r rig) {
		time.Sleep(2 * slot)
		head := testpool.Must(r.node.Head(r.Context()))
		unchecked := execution.ErrUncheckedState
		for result, want := range map[string]error{
			"": nil, "0x": unchecked, head.Hash.String(): unchecked, anchor.Anchor.Address.String(): unchecked,
		} {
			strict := r.strictNode(result)
			_, lane := strict.Read(r.Context(), ours, head)
			_, claims := strict.Claims(r.Context(), []duty.Address{{1}}, head)
			if !errors.Is(lane, want) || !errors.Is(claims, want) {
				r.Errorf("with the result %q, the lane gives %v and the claims %v; want %v", result, lane, claims, want)
			}
		}
	})
}

// Only a reading's first call goes to the stale back end.
func TestABalancersOneStaleAnswerIsRefused(t *testing.T) {
	for name, staleAnswer := range map[string]string{"from before a record": "", "from before the contract": `"result":"0x"`} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r rig) {
				time.Sleep(2 * slot)
				old := testpool.Must(r.node.Head(r.Context()))
				r.append("a move")
				time.Sleep(2 * slot)
				calls := 0
				balancer := r.proxy(func(request string) string {
					if r.SetFault(1, ledger.Fault{}); strings.Contains(request, "eth_call") {
						if calls++; calls == 1 {
							r.SetFault(1, ledger.Fault{StateOf: old.Number})
							return staleAnswer
						}
					}
					return ""
				})
				head := testpool.Must(balancer.Head(r.Context()))
				if reading, err := balancer.Read(r.Context(), ours, head); !errors.Is(err, execution.ErrStaleState) {
					r.Errorf("the reading has %d of 2 records, and the error %v", reading.Tip.Count, err)
				}
				if reading, err := balancer.Read(r.Context(), ours, head); err != nil || reading.Tip.Count != 2 {
					r.Errorf("the next reading has %d of 2 records, and the error %v", reading.Tip.Count, err)
				}
			})
		})
	}
}
