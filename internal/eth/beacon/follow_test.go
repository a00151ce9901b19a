package beacon

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestCalmChainCostsTwoRequestsAnEpoch(t *testing.T) {
	follow(t, func(r *rig) {
		r.expect(0.2, 0)
		r.expect(31.9, 1, 2, 3, 4)
		r.locked(func() {
			if len(r.requests) != 10 || r.troubles != 0 {
				t.Errorf("%d troubles, and requests at %v", r.troubles, r.requests)
			}
			for _, at := range r.requests[2:] {
				if at%testSlot < r.chain.Deadline {
					t.Errorf("fetched ahead at %v, before the deadline", at)
				}
			}
		})
	})
}

func TestReorgRefetches(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(2.9, func() { r.branch++ })
		r.expect(3.11, 0)
		r.expect(3.6, 0, 1)
		r.at(6.9, func() { r.branch++ })
		r.expect(7.11, 0, 1) // the next epoch is too near to wait
	})
}

func TestHungNodeIsCurrentWithinASlot(t *testing.T) {
	for back := 4.0; back < 6; back += 0.13 {
		follow(t, func(r *rig) {
			r.at(1.5, func() { r.branch, r.hung = 1, everything })
			r.at(back, func() { r.hung = nothing })
			r.expect(back+0.9, 0)
		})
	}
}

func TestHungDutiesDoNotDelayHeads(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.branch, r.hung = 1, func(path string) bool { return strings.Contains(path, "duties") } })
		r.expect(2.11)
		r.expect(3.11)
		r.at(3.2, func() { r.hung = nothing })
		r.expect(4.2, 0)
	})
}

func TestFailedFetchIsRetried(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.branch, r.failing = 1, true })
		r.at(2.3, func() {
			if r.failing = false; r.troubles == 0 {
				t.Error("the failure was not reported")
			}
		})
		r.expect(2.4, 0)
	})
}

func TestClockJumps(t *testing.T) {
	follow(t, func(r *rig) {
		r.at(1.5, func() { r.skew = 80 * testSlot })
		r.expect(2.6, 10, 11)
		r.at(2.7, func() { r.skew, r.held = 0, map[listID][]duty.Duty{} })
		r.expect(3.7, 0, 1)
		r.at(3.8, func() { r.skew, r.held = -2*testSlot, map[listID][]duty.Duty{} })
		r.expect(4.8, 0, 1)
	})
}

func TestValidatorsChangeWithoutAGap(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.client.SetValidators(nil)
		r.follow()
		r.at(1.2, func() { r.client.SetValidators(testValidators) })
		r.expect(1.21, 0)
		r.at(2.2, func() {
			r.hung = func(path string) bool { return strings.Contains(path, "duties") }
			r.client.SetValidators(append([]FollowedValidator{{Index: 2, PublicKey: tbls.PublicKey{2}}}, testValidators...))
		})
		r.expect(3.2, 0, 1)
		r.at(3.3, func() {
			if told := r.calls["prepare_beacon_proposer"]; told != 2 {
				t.Errorf("fee recipients were told %d times", told)
			}
		})
	})
}

func TestLastSyncMessageOfAPeriodIsTheNextCommittees(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.syncSize = 512
		r.client.Require(testNetwork, r.spec())
		r.follow()
		r.at(25, func() {
			for epoch, want := range map[duty.Epoch][2]duty.Slot{1: {15, 15}, 2: {16, 23}, 3: {24, 30}} {
				held := r.held[listID{duty.KindSyncMessage, epoch}]
				if len(held) != int(want[1]-want[0]+1) || held[0].Slot != want[0] || held[0].Subnets != 0b10 {
					t.Errorf("epoch %d: %v", epoch, held)
				}
			}
			if r.calls["sync_committee_subscriptions"] == 0 {
				t.Error("never subscribed")
			}
		})
	})
}

func TestElectrasProposersAreNotFetchedAhead(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.forks = []fork{{electraVersion, 0}, {fuluVersion, 1}}
		r.follow()
		r.at(7.9, func() {
			if held := r.held[listID{duty.KindProposal, 1}]; held != nil {
				t.Errorf("took %v", held)
			}
		})
		r.expect(8.01, 1)
		r.expect(8.9, 2)
	})
}

func TestNewsOfForksAndValidators(t *testing.T) {
	follow(t, func(r *rig) {
		expect := func(slots float64, want ...string) {
			r.at(slots, func() {
				for _, text := range want {
					if !strings.Contains(r.notices, text) {
						t.Errorf("at %v nothing says %q", slots, text)
					}
				}
				if strings.Count(r.notices, "\n") != len(want) {
					t.Errorf("at %v the notices are %q", slots, r.notices)
				}
				r.notices = ""
			})
		}
		expect(1)
		r.at(2, func() { r.forks, r.status = append(r.forks, fork{unknownVersion, 12}), "active_exiting" })
		expect(reviewSlots+1, "upgrade splitkey before 2000-01-01 00:01:36 UTC", "[1] are active_exiting")
		expect(2*reviewSlots+1, "upgrade splitkey")
		r.at(2*reviewSlots+2, func() { r.status = "active_slashed" })
		expect(3*reviewSlots+1, "nothing is signed", "[1] have been SLASHED")
		if _, err := r.attest(); err == nil {
			t.Error("fetched a value under an unknown fork")
		}
	})
}
