package logkeeper

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// startBeside starts a keeper with some beacon nodes.
func (w *world) startBeside(witnesses ...beacon.Witness) *running {
	return w.start(1, "", func(c *Config) { c.Witnesses = func(duty.ChainSpec) []beacon.Witness { return witnesses } })
}

// beaconOf returns a beacon node that is on the branch of one of the ledger's nodes.
func (w *world) beaconOf(node uint32) beacon.Witness {
	return w.ledger.Witnesses(node)(duty.ChainSpec{})[0]
}

// liar returns node 1, behind something that rewrites its requests and answers.
func (w *world) liar(rewrite func(request string, ask func(string) string) string) *execution.Client {
	ask := func(request string) string {
		answer := httptest.NewRecorder()
		w.ledger.Node(1).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", bytes.NewBufferString(request)))
		return answer.Body.String()
	}
	return ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(to, rewrite(string(testpool.Must(io.ReadAll(r.Body))), ask))
	}))
}

func (w *world) expectNoView(k *running) {
	w.Helper()
	if view, err := k.View(w.Context(), poolID, w.epoch()); err == nil {
		w.Errorf("there is a view, of %d records", view.Tip.Count)
	}
}

func TestANodeThatCannotProveTheBeaconNodesStateGivesNoView(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{
		"a made-up final branch": {ForkAfter: 320, Finalizes: true},
		"a made-up busy branch":  {ForkAfter: 320},
		"an old state":           {StateOf: 1},
		"no proofs":              {NoProofs: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				w.create(1)
				w.finalise()
				w.ledger.SetFault(1, fault)
				k := w.startBeside(w.beaconOf(ledger.Faultless))
				w.expect(k, 0, 0, NoProof)
				w.expectNoView(k)

				k.SetNodes(w.ledger.Connect(w.Context(), 1), w.ledger.Connect(w.Context(), 8))
				w.pass(slot)
				w.expect(k, 1, 1, "")
			})
		})
	}
}

func TestATrueHashBesideAnOldStateRootGivesNoView(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.create(1)
		w.finalise()
		w.ledger.SetFault(1, ledger.Fault{StateOf: 1})
		stateRoot := regexp.MustCompile(`"stateRoot":"\w+"`)
		k := w.startBeside(w.beaconOf(ledger.Faultless))
		k.SetNodes(w.liar(func(request string, ask func(string) string) string {
			return stateRoot.ReplaceAllString(ask(request), stateRoot.FindString(ask(`{"method":"eth_getBlockByNumber","params":["0x1"]}`)))
		}))
		w.pass(slot)
		w.expect(k, 0, 0, NoProof)
		w.expectNoView(k)
	})
}

func TestAnExecutionNodeAloneFinalisesNothing(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.startBeside(w.beaconOf(ledger.Faultless))
		k.SetNodes(w.liar(func(request string, ask func(string) string) string {
			return ask(strings.Replace(request, "finalized", "latest", 1))
		}))
		w.create(1)
		w.expect(k, 1, 0, "")
		w.finalise()
		w.expect(k, 1, 1, "")
	})
}

// Both nodes follow a fork that finality has left, and only the execution node lies.
func TestAnExecutionNodeAloneMakesNoSparseForkBusy(t *testing.T) {
	number := regexp.MustCompile(`"number":"(\w+)"`)
	run(t, newTestPool, func(w *world) {
		w.ledger.SetFault(1, ledger.Fault{ForkAfter: 321, Sparse: true})
		w.pass(4*testpool.Epoch + 3*slot)
		k := w.startBeside(w.beaconOf(1))
		k.SetNodes(w.liar(func(request string, ask func(string) string) string {
			asked := regexp.MustCompile(`\["(0x\w{1,8})"`).FindStringSubmatch(request)
			if asked == nil {
				return ask(request)
			}
			return number.ReplaceAllString(ask(strings.Replace(request, asked[1], "latest", 1)), `"number":"`+asked[1]+`"`)
		}))
		w.pass(slot)
		w.expect(k, 0, 0, "")
		w.expectNoView(k)
	})
}

// troubled is a beacon node that fails on its head.
type troubled struct {
	beacon.Witness
	failure error
}

func (t troubled) ValidPayload(context.Context, duty.Slot) (beacon.ValidPayload, error) {
	return beacon.ValidPayload{}, t.failure
}

func TestWithNoBeaconNodeNoLogIsRead(t *testing.T) {
	for _, failure := range []error{errors.New("down"), beacon.ErrNoGenesis} {
		run(t, newTestPool, func(w *world) {
			w.create(1)
			w.finalise()
			k := w.startBeside(troubled{w.beaconOf(ledger.Faultless), failure})
			w.expect(k, 0, 0, NoWitness)
			w.expectNoView(k)
		})
	}
}

// A real beacon node knows its genesis before that has come, and has no payload yet.
func TestBeforeAKnownGenesisRecordsOfTime0NeedNoBeaconNode(t *testing.T) {
	for early, validators := range map[time.Duration]int{0: 0, 11 * testpool.Epoch: 2} {
		run(t, newTestPool, func(w *world) {
			w.ledger = ledger.New(ledger.Config{})
			w.Create(members, 2)
			for _, record := range w.Sent() {
				w.ledger.Submit(record.Call())
			}
			k := w.start(1, "", func(c *Config) { c.Witnesses, c.Now = nil, func() time.Time { return time.Now().Add(-early) } })
			if got := k.Final(poolID).Count(); got != validators {
				w.Errorf("with a clock %v earlier it has %d validators, want %d: %+v", early, got, validators, k.Health())
			}
		})
	}
}

func TestOneBeaconNodesFinalityDoesNotCoverAnothersHead(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.ledger.SetFault(1, ledger.Fault{ForkAfter: 320, Sparse: true, Finalizes: true})
		w.ledger.SetFault(2, ledger.Fault{ForkAfter: 320, Sparse: true})
		w.create(1)
		w.finalise()
		k := w.startBeside(troubled{w.beaconOf(ledger.Faultless), errors.New("optimistic")}, w.beaconOf(2))
		w.expect(k, 0, 0, "")
		w.expectNoView(k)
	})
}

func TestEitherNodeMayLag(t *testing.T) {
	for _, lagging := range []uint32{1, 2} {
		run(t, newTestPool, func(w *world) {
			w.ledger.SetFault(lagging, ledger.Fault{Lag: 2})
			k := w.startBeside(w.beaconOf(2))
			w.create(1)
			w.expect(k, 0, 0, "")
			w.pass(2 * slot)
			w.expect(k, 1, 0, "")
			w.finalise()
			w.expect(k, 1, 1, "")
		})
	}
}
