package beacon

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

type distant struct {
	*fakeNode
	trip time.Duration
}

func (d distant) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(d.trip)
	return d.fakeNode.RoundTrip(r)
}

// docs/safety.md: "Of several nodes, one that knows is enough, while it is in sync and answers within 1/48 of a slot".
// These are the two calls of operator.askChain, whose answer places the start.
func TestTheRightNodeCountsAtAStart(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[0].ahead = -testSlot / 2 // the local node shares our slow clock
		r.nodes[0].blockDelay = testSlot / 2
		r.client.nodes()[1].http.Transport = distant{r.nodes[1], testHedge * 2 / 5}
		r.at(10.1, func() {})
		ok(r.client.Chain(r.t.Context()))
		if got := ok(r.client.CurrentSlot(r.t.Context())); got.Latest != 10 {
			t.Errorf("it is slot 10, and the fallback says so within 2/5 of the hedge, but the fence goes by %+v", got)
		}
		time.Sleep(requestTimeout)
	})
}

// After one hiccup the right node is not waited for at all, however promptly it answers.
func TestTheRightNodeHasAVetoAfterAHiccup(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[0].ahead = testSlot / 2 // the local node shares our fast clock
		r.client.nodes()[1].http.Transport = distant{r.nodes[1], testHedge / 10}
		r.at(10.1, func() {})
		ok(r.client.Chain(r.t.Context()))
		ok(r.client.CurrentSlot(r.t.Context()))
		r.client.nodes()[1].markOvertaken()
		r.at(10.6, func() {})
		r.client.nodes()[1].update(func(h *health) { h.clock.Date = h.clock.Date.Add(time.Second) }) // so that the old reading is no veto
		if got := ok(r.client.CurrentSlot(r.t.Context())); got.Earliest != 10 {
			t.Errorf("it is slot 10, and the fallback says so within a tenth of the hedge, but slot %d counts as begun", got.Earliest)
		}
		time.Sleep(requestTimeout)
	})
}

// Some clients give a sync_distance of 0 whenever they are in sync, however old their head.
func TestTheTimeComesFromTheDateHeaderInEitherDialect(t *testing.T) {
	for _, zeroDistance := range []bool{false, true} {
		several(t, 3, func(r *rig) {
			for _, n := range r.nodes {
				n.zeroDistance, n.blockDelay = zeroDistance, 4*testSlot
			}
			r.nodes[1].ahead, r.nodes[1].syncing, r.nodes[2].undated = time.Hour, true, true
			r.at(10.5, func() {})
			ok(r.client.Chain(r.t.Context()))
			before := monotonic.Now()
			readings := ok(r.client.ReadClocks(r.t.Context()))
			want := []time.Time{r.genesis.Add(10 * testSlot), r.genesis.Add(time.Hour + 10*testSlot), {}}
			if len(readings) != len(want) {
				t.Fatalf("got %+v", readings)
			}
			for i, got := range readings {
				if got.Node != i || !got.Date.Equal(want[i]) || got.Asked < before || got.Answered < got.Asked || got.Answered > monotonic.Now() {
					t.Errorf("node %d: got %+v, want the date %v", i, got, want[i])
				}
			}
			if got := ok(r.client.CurrentSlot(r.t.Context())); got != (Slots{10, 3610}) {
				t.Errorf("the slots are %+v", got)
			}
		})
	}
}

// A node once gave validator 2's key a wrong index, which the share database has kept. This is an honest node's list after that.
func TestOneWrongIndexSpoilsOnlyItsOwnValidator(t *testing.T) {
	s := dutySource{validatorSet: newValidatorSet([]FollowedValidator{{Index: 1, PublicKey: tbls.PublicKey{1}}, {Index: 7, PublicKey: tbls.PublicKey{2}}})}
	list, err := s.parse(listID{duty.KindAttestation, 0}, 0, 7, []byte(`{"data":[`+dutyJSON(1, 1, 3)+","+dutyJSON(9, 7, 4)+"]}"))
	if len(list.duties) != 1 || len(list.misnamed) != 1 || list.misnamed[0] != (tbls.PublicKey{2}) {
		t.Errorf("validator 1 lost its duty too: %v", err)
	}
}
