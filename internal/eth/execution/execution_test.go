package execution_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const (
	slot       = 12 * time.Second
	perEpoch   = 8
	firstEpoch = 100
	firstSlot  = firstEpoch * perEpoch
)

var ours = anchor.Lane{1}

// rig is a chain that has one record from before genesis. It is in the first slot of firstEpoch.
type rig struct {
	*testing.T
	*ledger.Ledger
	node  *execution.Client // node 1
	clock anchor.Clock
}

func run(t *testing.T, test func(rig)) {
	synctest.Test(t, func(t *testing.T) {
		spec := duty.ChainSpec{GenesisTime: uint32(time.Now().Add(-firstSlot * slot).Unix()), SlotMS: 12_000, SlotsPerEpoch: perEpoch}
		r := rig{T: t, Ledger: ledger.New(ledger.Config{StateDepth: 4 * perEpoch}), clock: anchor.NewClock(spec)}
		r.node = r.Connect(t.Context(), 1)
		r.append("founding")
		r.Begin(spec, ledger.Steady(spec))
		test(r)
	})
}

func (r rig) append(bodies ...string) {
	for _, body := range bodies {
		r.Submit(anchor.Append{Lane: ours, Seal: []byte("seal"), Body: []byte(body)}.Call())
		r.Submit(anchor.Append{Lane: anchor.Lane{2}, Body: []byte("another pool's")}.Call())
	}
}

// read returns the lane's bodies as of a block.
func (r rig) read(block func(context.Context) (execution.Block, error)) (string, error) {
	at, err := block(r.Context())
	if err != nil {
		return "", err
	}
	reading, err := r.node.Read(r.Context(), ours, at)
	if err != nil {
		return "", err
	}
	list, err := lane.List{}.Fetch(r.Context(), ours, reading.Tip, r.node)
	var bodies []string
	for i := 0; err == nil && i < list.Through(at.Time).Len(); i++ {
		var body []byte
		body, err = lane.FetchBody(r.Context(), ours, list.Header(i), r.node)
		bodies = append(bodies, string(body))
	}
	return strings.Join(bodies, " "), err
}

func (r rig) expect(head, final string) {
	r.Helper()
	if got, err := r.read(r.node.Head); got != head || err != nil {
		r.Errorf("the head has %q, want %q: %v", got, head, err)
	}
	if got, err := r.read(r.node.Finalized); got != final || err != nil {
		r.Errorf("the finalised block has %q, want %q: %v", got, final, err)
	}
}

// testimony returns the word on its head of a beacon node that is on a node's branch.
func (r rig) testimony(node uint32) execution.Testimony {
	w := r.Witnesses(node)(duty.ChainSpec{})[0]
	return execution.Testimony{Witness: w, ValidPayload: testpool.Must(w.ValidPayload(r.Context(), beacon.AtHead))}
}

func TestRecordsLandAndAreFinalised(t *testing.T) {
	run(t, func(r rig) {
		r.append("a", "b")
		r.expect("founding", "founding")
		time.Sleep(slot)
		r.expect("founding a b", "founding")
		time.Sleep(perEpoch * slot)
		r.append("c")
		time.Sleep(2 * perEpoch * slot)
		r.expect("founding a b c", "founding a b")
	})
}

func TestReorg(t *testing.T) {
	run(t, func(r rig) {
		r.append("a")
		time.Sleep(2 * slot)
		r.Reorg(2, false)
		r.expect("founding", "founding")
		time.Sleep(slot)
		r.expect("founding a", "founding")
		if replaced := r.Reorg(1000, true); replaced != 2*perEpoch+3 {
			r.Errorf("%d blocks were replaced, want those since the finalised one", replaced)
		}
		time.Sleep(slot)
		r.expect("founding", "founding")
	})
}

func TestFinalReadingWithoutItsState(t *testing.T) {
	run(t, func(r rig) {
		r.append("a")
		time.Sleep(3 * perEpoch * slot)
		r.StallFinality(true)
		r.append("b")
		time.Sleep(5 * perEpoch * slot)
		r.expect("founding a b", "founding a")
		time.Sleep(slot)
		r.expect("founding a b", "founding a")

		final, _ := r.node.Finalized(r.Context())
		r.SetFault(1, ledger.Fault{ForkAfter: firstSlot})
		if _, err := r.node.Read(r.Context(), ours, final); !errors.Is(err, execution.ErrReorg) {
			r.Errorf("a head of another branch stood in for the finalised block: %v", err)
		}
	})
}

func TestFaultyNodes(t *testing.T) {
	run(t, func(r rig) {
		r.append("a")
		time.Sleep(3 * perEpoch * slot)
		r.SetFault(1, ledger.Fault{Lag: perEpoch})
		r.expect("founding a", "founding")
		r.SetFault(1, ledger.Fault{StuckAt: firstSlot})
		r.expect("founding", "founding")
		r.SetFault(1, ledger.Fault{ForkAfter: firstSlot, Finalizes: true})
		r.expect("founding", "founding")

		// The wrong chain follows a loss of contact, as when another node comes up at the address.
		for _, c := range []struct {
			fault ledger.Fault
			want  string
		}{
			{ledger.Fault{NoHistory: true}, "lacks record 2"},
			{ledger.Fault{Down: true}, "status 503"},
			{ledger.Fault{ChainID: 5}, "its chain id is 5, and the network's is 1337"},
		} {
			r.SetFault(1, c.fault)
			if _, err := r.read(r.node.Head); err == nil || !strings.Contains(err.Error(), c.want) {
				r.Errorf("%+v: got %v, want %q", c.fault, err, c.want)
			}
		}
		r.SetFault(1, ledger.Fault{})
		r.expect("founding a", "founding a")
	})
}

func TestMissingContractIsNoEmptyLane(t *testing.T) {
	r := rig{T: t, node: ledger.New(ledger.Config{Undeployed: true}).Connect(t.Context(), 1)}
	if _, err := r.read(r.node.Head); !errors.Is(err, execution.ErrNotDeployed) {
		t.Error(err)
	}
}

func TestBusy(t *testing.T) {
	// The head is in the first slot of the start epoch, so 17 slots count, and 9 need a block.
	for _, c := range []struct {
		name   string
		missed int
		fault  ledger.Fault
		want   bool
	}{
		{"full", 0, ledger.Fault{}, true},
		{"nine blocks", 8, ledger.Fault{}, true},
		{"eight blocks", 9, ledger.Fault{}, false},
		{"head before the start", 0, ledger.Fault{Lag: 1}, false},
		{"a third of the stake", 0, ledger.Fault{ForkAfter: firstSlot + 1, Sparse: true}, false},
	} {
		run(t, func(r rig) {
			r.Miss(true)
			time.Sleep(time.Duration(c.missed) * slot)
			r.Miss(false)
			time.Sleep(time.Duration(2*perEpoch-c.missed) * slot)
			r.SetFault(1, c.fault)
			head, _ := r.node.Head(r.Context())
			if busy, err := r.node.Busy(r.Context(), head, r.testimony(1), r.clock, firstEpoch+2); busy != c.want || err != nil {
				r.Errorf("%s: got %v, %v", c.name, busy, err)
			}
		})
	}
}

func TestSparseHeadBorrowsNoBlocksOfAnotherBranch(t *testing.T) {
	run(t, func(r rig) {
		time.Sleep((2*perEpoch + 2) * slot)
		r.SetFault(1, ledger.Fault{ForkAfter: firstSlot, Sparse: true})
		head, _ := r.node.Head(r.Context())
		r.SetFault(1, ledger.Fault{})
		if busy, err := r.node.Busy(r.Context(), head, r.testimony(1), r.clock, firstEpoch+2); busy || !errors.Is(err, execution.ErrReorg) {
			r.Errorf("got %v, %v", busy, err)
		}
	})
}

// answering returns a node of our chain that gives one answer to all other requests.
func answering(status int, answer []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if request, _ := io.ReadAll(r.Body); bytes.Contains(request, []byte("eth_chainId")) {
			fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"result":"0x539"}`)
			return
		}
		w.WriteHeader(status)
		_, _ = w.Write(answer)
	}
}

func TestBadAnswersAreErrorsWithoutSecrets(t *testing.T) {
	tier.RealTime(t)
	for _, c := range []struct {
		status       int
		answer, want string
	}{
		{404, `{"code":404,"message":"no /v3/topsecret"}`, "does not serve the execution API"},
		{401, `missing token`, "not the engine's"},
		{200, `{"jsonrpc":"2.0","result":null}`, "empty"},
		{200, `{"jsonrpc":"2.0","result":{}}`, "lacks its number"},
		{200, `{"jsonrpc":"2.0","result":{"number":"topsecret"}}`, "malformed"},
		{200, `{"jsonrpc":"2.0","error":{"code":-1,"message":"bad key topsecret"}}`, "bad key"},
		{200, strings.Repeat(" ", 5<<20), "over the limit"},
	} {
		server := httptest.NewServer(answering(c.status, []byte(c.answer)))
		node, err := execution.New(server.URL+"/v3/topsecret", execution.Config{
			ChainID: func(context.Context, duty.Network) (uint64, error) { return ledger.ChainID, nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		_, answered := node.Head(t.Context())
		server.Close()
		_, gone := node.Head(t.Context())
		if text := fmt.Sprint(answered, gone); !strings.Contains(text, c.want) || strings.Contains(text, "topsecret") || gone == nil {
			t.Errorf("%.60s: %s", c.answer, text)
		}
	}
}

func FuzzAnswers(f *testing.F) {
	f.Add([]byte(`{"jsonrpc":"2.0","result":[{"data":"0x00"}]}`))
	f.Add([]byte(`{"jsonrpc":"2.0","result":[` + strings.Repeat("{},", 50_000) + `{}]}`))
	f.Add([]byte(`{"jsonrpc":"2.0","result":"0x` + strings.Repeat("00", 96) + `"}`))
	f.Add([]byte(`{"jsonrpc":"2.0","result":{"storageProof":[{"proof":["0xc0"]}],"accountProof":[` + strings.Repeat(`"0x",`, 50_000) + `"0x"]}}`))
	sealed := testpool.Must(ledger.New(ledger.Config{}).Connect(f.Context(), 1).Head(f.Context()))
	f.Fuzz(func(t *testing.T, answer []byte) {
		node := ledger.Connect(t.Context(), ledger.ChainID, answering(http.StatusOK, answer))
		for _, ask := range []func(){
			func() { _, _ = node.Head(t.Context()) },
			func() { _, _ = node.Headers(t.Context(), ours, anchor.Tip{Count: 1}, 0) },
			func() { _, _ = node.Body(t.Context(), ours, anchor.Header{}) },
			func() { _, _ = node.ProveTip(t.Context(), ours, sealed) },
			func() { _, _ = node.Claims(t.Context(), []duty.Address{{}}, execution.Block{}) },
			func() { _, _ = node.Balance(t.Context(), duty.Address{}) },
		} {
			allocation.CheckWith(t, 1<<20, answer, ask)
		}
	})
}
