package beacon

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const testHedge = 50 * time.Millisecond

// attest returns which node gave the current slot's attestation data.
func (r *rig) attest() (rank byte, err error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), testSlot/2)
	defer cancel()
	slot, _ := r.chain.SlotAt(time.Now())
	value, err := r.client.Fetch(ctx, duty.Query{Kind: duty.KindAttestation, Slot: slot})
	if err != nil {
		return 0, err
	}
	return value.(duty.Attestation).Head[1], nil
}

func (r *rig) expectAttester(slots float64, want byte, after time.Duration) {
	r.t.Helper()
	r.at(slots, func() {})
	began := time.Now()
	if rank, err := r.attest(); err != nil || rank != want || time.Since(began) != after {
		r.t.Errorf("at %v, node %d answered after %v: %v", slots, rank, time.Since(began), err)
	}
}

func (r *rig) submit() {
	r.t.Helper()
	began := time.Now()
	err := r.client.Submit(r.t.Context(), []duty.Signed{{Duty: duty.Duty{Kind: duty.KindAttestation}, Value: duty.Attestation{}}})
	if err != nil || time.Since(began) != 0 {
		r.t.Errorf("submitting took %v: %v", time.Since(began), err)
	}
}

func (r *rig) expectSlots(slots float64, want Slots) {
	r.t.Helper()
	r.at(slots, func() {})
	if got, err := r.client.CurrentSlot(r.t.Context()); err != nil || got != want {
		r.t.Errorf("at %v the slots are %v: %v", slots, got, err)
	}
}

func TestFailover(t *testing.T) {
	for name, test := range map[string]struct {
		harm func(*fakeNode)
		cost time.Duration
	}{
		"killed":  {func(n *fakeNode) { n.dead = true }, 0},
		"hanging": {func(n *fakeNode) { n.hung = everything }, testHedge},
	} {
		t.Run(name, func(t *testing.T) {
			several(t, 2, func(r *rig) {
				r.follow()
				r.expectAttester(1.2, 0, 0)
				r.at(2.15, func() { test.harm(r.nodes[0]) })
				r.expectAttester(2.2, 1, test.cost)
				r.expectAttester(2.3, 1, 0)
				r.submit()
				r.expectSlots(2.4, Slots{2, 2})
				r.expect(17.2, 1, 2)
				r.at(17.5, func() { r.dead, r.hung = false, nothing })
				r.expectAttester(19.2, 0, 0)
			})
		})
	}
}

func TestHangingNodeDoesNotKeepUsFromTryingAnotherAgain(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.follow()
		r.at(1.15, func() { r.hung, r.nodes[1].refusals = everything, 2 })
		r.expectAttester(1.2, 1, 3*testHedge)
		r.at(1.4, func() { r.nodes[1].refusals = 1 })
		began := time.Now()
		if err := r.client.Subscribe(r.t.Context(), nil); err == nil || time.Since(began) != testHedge {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestSpareIsOnlyToldAndNotAsked(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.follow()
		r.expectAttester(1.2, 0, 0)
		r.submit()
		r.at(1.3, func() {
			if calls := r.nodes[1].calls; calls["attestation_data"] != 0 || calls["attestations"] != 1 || calls["prepare_beacon_proposer"] == 0 {
				t.Errorf("the fallback was sent %v", calls)
			}
		})
	})
}

func TestASpareThatHasTheBlockSoonerIsNotBelieved(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[0].blockDelay = testSlot / 2
		r.follow()
		r.at(1.11, func() {
			if r.head != 0 {
				t.Errorf("took head %d", r.head)
			}
		})
		r.expectAttester(1.11, 0, 0)
		r.expect(1.51)
	})
}

func TestTheNodeWithTheBlockIsAskedOnceTheFirstIsStuck(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[0].empty = map[uint64]bool{2: true, 3: true, 4: true, 5: true, 6: true}
		r.follow()
		r.expectAttester(4.11, 0, 0)
		r.expect(5.11)
		r.expectAttester(5.11, 1, 0)
		r.expect(7.11)
		r.expectAttester(7.11, 0, 0)
	})
}

func TestASpareDoesNotOvertakeANodeThatTakesItsUsualTime(t *testing.T) {
	const patience = 10 * testHedge
	for firstTakes, want := range map[time.Duration]int{patience - 1: 0, patience + 1: 1} {
		several(t, 2, func(r *rig) {
			began := time.Now()
			id, err := hedged(r.t.Context(), r.client.nodes(), testHedge, patience, func(_ context.Context, n *node) (int, error) {
				if n.id == 0 {
					time.Sleep(firstTakes)
				}
				return n.id, nil
			})
			if err != nil || id != want || time.Since(began) != min(firstTakes, patience) {
				t.Errorf("node %d answered after %v: %v", id, time.Since(began), err)
			}
			time.Sleep(patience)
		})
	}
}

func TestNodeOnAnotherBranchDoesNotUndoTheDuties(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[1].blockDelay, r.nodes[1].branch = testSlot/5, 1
		r.follow()
		r.expect(2.21, 0)
		r.at(3, func() { r.requests = nil })
		r.at(6, func() {
			if len(r.requests) != 0 {
				t.Errorf("fetched again at %v", r.requests)
			}
		})
	})
}

func TestUnsoundNodeGivesNothingToSign(t *testing.T) {
	for name, harm := range map[string]func(*fakeNode){
		"optimistic": func(n *fakeNode) { n.optimistic = true },
		"syncing": func(n *fakeNode) {
			n.syncing, n.hung = true, func(path string) bool { return strings.HasSuffix(path, "events") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			several(t, 2, func(r *rig) {
				r.follow()
				r.at(1.5, func() { harm(r.nodes[0]) })
				r.expectAttester(2.05, 1, 0)
				r.at(2.5, func() { harm(r.nodes[1]) })
				r.at(3.2, func() {
					if r.head != 2 {
						t.Errorf("took head %d", r.head)
					}
				})
				if rank, err := r.attest(); err == nil {
					t.Errorf("took the data of node %d", rank)
				}
				if slots, err := r.client.CurrentSlot(r.t.Context()); err == nil {
					t.Errorf("took %v to have begun", slots)
				}
			})
		})
	}
}

func TestEveryClockHasAVeto(t *testing.T) {
	for rank := range 2 {
		several(t, 2, func(r *rig) {
			r.follow()
			odd := r.nodes[rank]
			r.at(10, func() { odd.ahead = 5 * testSlot })
			r.expectSlots(10.5, Slots{10, 15})
			r.at(11, func() { odd.ahead = -5 * testSlot })
			r.expectSlots(11.5, Slots{6, 11})
			r.at(11.6, func() { odd.hung = everything })
			// The monotonic clock is not synctest's, so the last reading is aged by hand.
			age := func(by time.Duration) { r.client.nodes()[rank].update(func(h *health) { h.clock.Answered -= by }) }
			age(testSlot * 11 / 10)
			r.expectSlots(12.6, Slots{7, 12})
			age(8 * testSlot)
			r.expectSlots(20.6, Slots{20, 20})
		})
	}
}

// It takes the race detector to fail this one.
func TestOvertakenRequestSharesNothingWithTheAnswer(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.hung = everything
		if _, err := r.client.Chain(r.t.Context()); err != nil {
			r.t.Error(err)
		}
		synctest.Wait()
	})
}

func TestAStuckSpareDoesNotOvertakeAHealthyNode(t *testing.T) {
	for name, test := range map[string]struct {
		spare, first func(*health)
		fails        error
		want         int
	}{
		"a sound spare":       {spare: func(*health) {}, want: 1},
		"an old head":         {spare: func(h *health) { h.head = 1 }},
		"no execution client": {spare: func(h *health) { h.head, h.noExecution = h.head-1, true }},
		"the first fails":     {spare: func(h *health) { h.head = 1 }, fails: errSyncing, want: 1},
		"both have old heads": {spare: func(h *health) { h.head = 1 }, first: func(h *health) { h.head = 2 }, want: 1},
	} {
		several(t, 2, func(r *rig) {
			r.follow()
			r.at(9.2, func() {})
			nodes := r.client.nodes()
			if nodes[1].update(test.spare); test.first != nil {
				nodes[0].update(test.first)
			}
			id, err := ask(r.t.Context(), r.client, func(_ context.Context, n *node) (int, error) {
				if n.id == 0 {
					time.Sleep(3 * testHedge)
					return 0, test.fails
				}
				return n.id, nil
			})
			if err != nil || id != test.want {
				t.Errorf("%s: node %d has answered: %v", name, id, err)
			}
			time.Sleep(3 * testHedge)
		})
	}
}
