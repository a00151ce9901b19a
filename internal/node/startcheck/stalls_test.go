package startcheck

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Many starts with three peers stand for a few with hundreds.
func TestRepeatedStartsAskAtABoundedRateAndTheLastIsCleared(t *testing.T) {
	onChain(t, func(w *world, key *testpool.Dealt) {
		w.restart()
		const seconds = 10
		for range seconds * time.Second / gatherTime {
			w.starts++
			w.checkers[1].Check(recovery.Start{Number: w.starts, Epoch: w.State.EpochAt(time.Now())})
			w.pass(gatherTime)
		}
		asked := len(w.framesFrom(1, 2)) + len(w.framesFrom(1, 3)) + len(w.framesFrom(1, 4))
		if most := 2*len(members) + repeatBurst + seconds*repeatRate; asked > most {
			w.Errorf("%d questions, want %d at most", asked, most)
		}
		w.pass(time.Second)
		w.expectCleared(key.PublicKey, true)
	})
}

func TestRepeatsKeepOutOfTheRushUnlessTheyAreInAHurry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 500
		r := newRepeats()
		r.allow(peers, Leisure{})
		time.Sleep(time.Minute)
		for _, step := range []struct {
			Leisure
			want int
		}{{Leisure{time.Minute, true}, 0}, {Leisure{time.Minute, false}, repeatBurst}, {Leisure{time.Second, true}, peers}, {Leisure{}, 0}} {
			got := 0
			for r.allow(peers, step.Leisure) {
				got++
			}
			if got != step.want {
				t.Errorf("with %+v, %d questions go, want %d", step.Leisure, got, step.want)
			}
		}
	})
}

func TestAStartAsksManyStandingLinksInTurns(t *testing.T) {
	const operators = 4 * wait.AtOnce
	run(t, testpool.New(testpool.Definition(operators)), func(logs Logs) Logs { return logs }, func(w *world) {
		vault := vaultOf(1)
		for _, peer := range testpool.IDs(2, operators) {
			vault.Peers[peer] = testpool.Record(peer)
		}
		w.vaults[1].Store(vault)
		asked := func() (peers int) {
			for peer := range vault.Peers {
				peers += min(1, len(w.framesFrom(1, peer)))
			}
			return peers
		}
		w.checkers[1].Check(recovery.Start{Number: 1, Epoch: w.State.EpochAt(time.Now())})
		if w.pass(slot / 100); asked() != wait.AtOnce {
			w.Errorf("%d peers were asked at once", asked())
		}
		if w.pass(slot / 2); asked() != operators-1 {
			w.Errorf("%d peers were asked in half a slot", asked())
		}
	})
}
