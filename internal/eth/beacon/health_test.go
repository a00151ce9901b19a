package beacon

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func (r *rig) expectProblem(want string) {
	r.t.Helper()
	if got := r.client.Health()[0].Problem; !strings.Contains(got, want) || (got == "") != (want == "") {
		r.t.Errorf("the node's problem is %q, want %q", got, want)
	}
}

func TestANodeIsNotHealthyUntilItHasSaidSo(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.expectProblem("not yet")
		ok(r.client.Chain(r.t.Context()))
		r.expectProblem("not yet")
		ok(r.client.ReadClocks(r.t.Context()))
		r.expectProblem("")
	})
}

func TestOldBlocksDoNotMakeASyncingNodeHealthy(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.syncing, r.blockDelay = true, 10*testSlot+testSlot/10
		time.Sleep(20 * testSlot)
		r.follow()
		r.at(21.5, func() {
			if r.head != 11 {
				t.Errorf("the head is %d, so the node has announced no old block", r.head)
			}
		})
		r.expectProblem("syncing")
		r.locked(func() { r.syncing = false })
		ok(r.client.ReadClocks(r.t.Context()))
		r.expectProblem("")
	})
}

func TestAFreshBlockDoesNotOverruleANodesWordThatItIsSyncing(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.syncing = true
		time.Sleep(20 * testSlot)
		r.follow()
		_, _ = r.client.ReadClocks(r.t.Context())
		r.at(21.5, func() {
			if r.head >= 21 {
				t.Errorf("the head of slot %d was passed on", r.head)
			}
		})
		if _, err := r.client.Fetch(r.t.Context(), duty.Query{Kind: duty.KindAttestation, Slot: 21}); err == nil {
			t.Error("a node that says it is syncing gave a vote")
		}
		r.locked(func() { r.syncing = false })
		r.at(22.5, func() {
			if r.head != 22 {
				t.Errorf("the node is in sync again, and the head is %d", r.head)
			}
		})
	})
}

func TestASpareThatHasCaughtUpIsToldItsFeeRecipientsAgain(t *testing.T) {
	several(t, 2, func(r *rig) {
		fallback := r.nodes[1]
		fallback.syncing = true
		r.follow()
		var before int
		r.at(1.6, func() { before, fallback.syncing = fallback.calls["prepare_beacon_proposer"], false })
		ok(r.client.ReadClocks(r.t.Context()))
		r.at(1.7, func() {
			if fallback.calls["prepare_beacon_proposer"] == before {
				t.Error("the fallback was last told while it was syncing")
			}
		})
	})
}

func TestASyncingNodeDoesNotStandInForASlowOneOnValidatorsStates(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[1].syncing = true
		ok(r.client.Chain(r.t.Context()))
		ok(r.client.CurrentSlot(r.t.Context()))
		r.locked(func() { r.hung = func(path string) bool { return strings.HasSuffix(path, "validators") } })
		if _, err := r.client.Validators(r.t.Context(), []tbls.PublicKey{testValidators[0].PublicKey}); err == nil {
			t.Error("the node that is syncing has answered")
		}
	})
}

// unpreparedNode fails on the fee recipients, and counts them.
type unpreparedNode struct {
	http.RoundTripper
	told *atomic.Int32
}

func (u unpreparedNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, "prepare_beacon_proposer") {
		return u.RoundTripper.RoundTrip(r)
	}
	u.told.Add(1)
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestASpareThatFailsOnItsFeeRecipientsIsToldAgainAFewTimes(t *testing.T) {
	several(t, 2, func(r *rig) {
		var told atomic.Int32
		r.client.nodes()[1].http.Transport = unpreparedNode{r.nodes[1], &told}
		r.follow()
		r.at(0.5, func() {})
		before := told.Load()
		for range 10 {
			ok(r.client.ReadClocks(r.t.Context()))
			synctest.Wait()
		}
		if again := told.Load() - before; again < 1 || again > mostRepeats {
			t.Errorf("it was told %d more times", again)
		}
	})
}

func TestAFreshBlockIsNoOldOneHoweverFarANodeSaysItIsBehind(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.syncing = true
		time.Sleep(20 * testSlot)
		r.follow()
		r.at(20.5, func() {})
		r.client.nodes()[0].update(func(h *health) { h.syncingTo = 60 })
		r.at(21.5, func() {
			if r.head >= 21 {
				t.Errorf("the head of slot %d was passed on", r.head)
			}
		})
	})
}
