package startcheck

import (
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// The vault gets the halt too, but its save can fail.
func TestTheEngineHearsOfAHaltWithOrWithoutAView(t *testing.T) {
	old := oldlog.New(oldlog.Definition(4))
	key := old.Create(testpool.ValidatorID(1), testpool.Secret(1), members)
	opening := old.Opening()
	opening.Halted = []uint32{uint32(old.State.Validators[key.ValidatorID].Position)}
	pool, opened := old.Lane(), old.Open(opening).State
	var view atomic.Pointer[logkeeper.View]
	view.Store(&logkeeper.View{State: pool.State, Unheard: true})
	run(t, pool, func(logs Logs) Logs { return migrated{logs, &view} }, func(w *world) {
		expect := func(when string, head slashing.Head, headOnly bool) {
			w.pass(slot)
			got := w.lastView()
			if got.Head != head || got.HeadOnly != headOnly || got.Halted[cluster.GenerationID{PublicKey: key.PublicKey}] != head.Opened {
				w.Errorf("%s, the engine has %+v", when, got)
			}
		}
		w.restart()
		w.runTo(12)
		expect("before the opening", slashing.Head{Read: true, Epoch: 12, LeaseEnd: 14}, true)
		w.ledger.SetFault(1, ledger.Fault{Down: true})
		expect("with no node", slashing.Head{LeaseEnd: 14}, true)
		view.Store(&logkeeper.View{State: opened, Unheard: true})
		expect("with no view", slashing.Head{Opened: true}, true)
		view.Store(&logkeeper.View{State: opened})
		expect("with a view", slashing.Head{Opened: true}, false)
	})
}

// No vault follows the log here, as on a full volume or after `serve --stop`.
func TestTheViewThatLiftsALeaseEndsALeftOutMove(t *testing.T) {
	old := oldlog.New(oldlog.Definition(4))
	kept := old.Create(testpool.ValidatorID(1), testpool.Secret(1), members)
	moved := old.Create(testpool.ValidatorID(2), testpool.Secret(2), members)
	pool, opened := old.Lane(), old.Open(old.Opening()).State
	leftOut := old.Reshare(moved, testpool.Secret(2), members, 8)
	var view atomic.Pointer[logkeeper.View]
	view.Store(&logkeeper.View{State: pool.State, Unheard: true})
	run(t, pool, func(logs Logs) Logs { return migrated{logs, &view} }, func(w *world) {
		vault := vaultOf(1)
		vault.Validators = map[tbls.PublicKey]sharedb.ValidatorShares{
			kept.PublicKey:  {Generations: []sharedb.CertifiedShare{{Certificate: *kept}}},
			moved.PublicKey: {Generations: []sharedb.CertifiedShare{{Certificate: *leftOut}}},
		}
		w.vaults[1].Store(vault)
		w.restart()
		for _, hasNoView := range []bool{true, false} {
			view.Store(&logkeeper.View{State: opened, Unheard: hasNoView})
			w.pass(slot)
			got, want := w.lastView(), cluster.GenerationID{PublicKey: moved.PublicKey, Generation: 1}
			if !got.Head.Opened || got.HeadOnly != hasNoView || len(got.EndedByOpening) != 1 || !got.EndedByOpening[want] {
				w.Errorf("the engine has %+v", got)
			}
		}
	})
}

func TestALeaseStillEndsOnceThePoolsDefinitionIsLost(t *testing.T) {
	pool := oldlog.New(oldlog.Definition(4)).Lane()
	var view atomic.Pointer[logkeeper.View]
	view.Store(&logkeeper.View{State: pool.State, Unheard: true})
	run(t, pool, func(logs Logs) Logs { return migrated{logs, &view} }, func(w *world) {
		w.restart()
		w.runTo(12)
		view.Store(&logkeeper.View{})
		w.pass(slot)
		if head := w.lastView().Head; !head.HasLeaseEnded(14) {
			w.Errorf("the lease has no end: %+v", head)
		}
	})
}

// Until then a reorg can replace it by one that halts a key.
func TestOnlyAFinalOpeningLiftsTheLease(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		old := oldlog.New(oldlog.Definition(4))
		run(t, old.Lane(), func(logs Logs) Logs { return logs }, func(w *world) {
			w.restart()
			w.ledger.Submit(oldlog.Seal(old.Lane(), old.Opening(), testpool.GuardianKey).Call())
			if w.pass(2 * slot); !w.lastView().Head.Opened {
				w.Fatal("the member has not read the opening")
			}
			if isFinal {
				w.runTo(14)
			}
			w.ledger.SetFault(1, ledger.Fault{Down: true})
			w.runTo(17)
			if head := w.lastView().Head; head.HasLeaseEnded(11) || head.HasLeaseEnded(12) == isFinal || head.HasLeaseEnded(17) == isFinal {
				w.Errorf("the member has the opening as final: %v, and the engine has %+v", isFinal, head)
			}
		})
	}
}
