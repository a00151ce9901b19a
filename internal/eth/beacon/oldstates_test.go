package beacon

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestASyncingNodeDoesNotStandInForASlowOneOnAnyState(t *testing.T) {
	indices := []duty.ValidatorIndex{testValidators[0].Index}
	for path, ask := range map[string]func(*rig) error{
		"validators":           func(r *rig) error { _, err := r.client.Accounts(r.t.Context(), indices); return err },
		"rewards":              func(r *rig) error { _, err := r.client.Rewards(r.t.Context(), 1, indices); return err },
		"finality_checkpoints": func(r *rig) error { _, err := r.client.Justified(r.t.Context(), 1<<30); return err },
	} {
		several(t, 2, func(r *rig) {
			r.nodes[1].syncing = true
			ok(r.client.Chain(r.t.Context()))
			ok(r.client.CurrentSlot(r.t.Context()))
			r.locked(func() { r.hung = func(asked string) bool { return strings.Contains(asked, path) } })
			var asked atomic.Int32
			r.client.nodes()[1].http.Transport = failing{r.nodes[1], path, new(atomic.Bool), &asked}
			if err := ask(r); err == nil || asked.Load() > 0 {
				t.Errorf("the node that is syncing was asked for %s: %v", path, err)
			}
		})
	}
}

func TestAStuckSpareDoesNotStandInForASlowNode(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[1].empty = map[uint64]bool{}
		for slot := range uint64(20) {
			r.nodes[1].empty[2+slot] = true
		}
		r.at(12.5, func() { r.hung = func(asked string) bool { return strings.HasSuffix(asked, "validators") } })
		ok(r.client.Chain(r.t.Context()))
		ok(r.client.CurrentSlot(r.t.Context()))
		if _, err := r.client.Accounts(r.t.Context(), []duty.ValidatorIndex{1}); err == nil {
			t.Error("the node that is stuck has answered")
		}
		if head := r.client.HeadSlot(); head != 12 {
			t.Errorf("the newest head is of slot %d", head)
		}
	})
}

func TestASpareThatNeverAnsweredFailsNoLookUpOnAnEmptyChain(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[1].dead, r.empty = true, map[uint64]bool{}
		for slot := range uint64(20) {
			r.empty[2+slot] = true
		}
		r.at(12.5, func() {})
		ok(r.client.Chain(r.t.Context()))
		ok(r.client.CurrentSlot(r.t.Context()))
		if _, err := r.client.Accounts(r.t.Context(), []duty.ValidatorIndex{1}); err != nil {
			t.Error(err)
		}
	})
}

// failing counts the requests for a path, and refuses them until it is fixed.
type failing struct {
	http.RoundTripper
	path   string
	mended *atomic.Bool
	asked  *atomic.Int32
}

func (f failing) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(r.URL.Path, f.path) {
		if f.asked.Add(1); !f.mended.Load() {
			return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, nil
		}
	}
	return f.RoundTripper.RoundTrip(r)
}

func TestASpareIsToldItsFeeRecipientsUntilItTakesThem(t *testing.T) {
	several(t, 2, func(r *rig) {
		var told atomic.Int32
		var mended atomic.Bool
		r.client.nodes()[1].http.Transport = failing{r.nodes[1], "prepare_beacon_proposer", &mended, &told}
		r.follow()
		r.at(1.9, func() { mended.Store(true) })
		r.at(1.9+fallbackRetrySlots, func() {
			if r.nodes[1].calls["prepare_beacon_proposer"] == 0 {
				t.Error("the fallback has not been told")
			}
		})
	})
}
