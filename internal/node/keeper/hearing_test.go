package keeper_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// We are operator 1. Operator 2 answers tokens, operator 3 runs v0.3.0, and operator 4 is dead.
func TestAfterAnAbsenceAProofWaitsFor2fMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := booted(t, nil)
		var ours, theirs *keeper.Tokens
		theirs = keeper.NewTokens(booted(t, nil).Stamps, identity, "here", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(2, frame) })
		startWorker := func() {
			m.start(m.disk)
			ours = keeper.NewTokens(m.Stamps, identity, "here", time.Now, func(to cluster.OperatorID, frame []byte) {
				if to == 2 {
					theirs.Frame(1, frame)
				}
			})
		}
		expect := func(when string, want bool) {
			t.Helper()
			if m.MayPlanWith([]cluster.OperatorID{1, 2, 3, 4}) != want {
				t.Errorf("%s, it may plan: %v", when, !want)
			}
		}
		startWorker()
		m.Prove(t.Context())
		expect("with no absence", true)

		m.NoteAbsence()
		startWorker()
		m.Prove(t.Context())
		ours.Linked(2)
		ours.Linked(3)
		expect("after an absence, a crash and one answer", false)
		time.Sleep(time.Second)
		expect("once the old peer has had its time", true)

		keeper.NewTokens(booted(t, nil).Stamps, identity, "here", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(3, frame) }).Linked(1)
		m.NoteAbsence()
		time.Sleep(time.Second)
		expect("while a peer that has tokens is silent", false)
		ours.Linked(3)
		time.Sleep(time.Second)
		expect("once that peer is back on v0.3.0", true)

		m.NoteTwin()
		expect("after a copy has shown", false)
		startWorker()
		m.Prove(t.Context())
		expect("after a start that is not proven", true)
	})
}

func TestAKeeperInAnotherPlaceVotesOnce2fPlus1MembersHoldItsTokenOrTheFirstStampHasRunOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stamps *keeper.Stamps
		var ours *keeper.Tokens
		peers := map[cluster.OperatorID]*keeper.Tokens{}
		for id := cluster.OperatorID(2); id <= 4; id++ {
			peers[id] = keeper.NewTokens(booted(t, nil).Stamps, identity, "", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(id, frame) })
		}
		startKeeper := func(place string) {
			stamps = booted(t, nil).Stamps
			ours = keeper.NewTokens(stamps, identity, place, time.Now, func(to cluster.OperatorID, frame []byte) { peers[to].Frame(1, frame) })
			stamps.Expect(time.Hour, time.Hour)
			ours.Linked(2)
			ours.Linked(3)
		}
		expect := func(when string, want bool) {
			t.Helper()
			if votes := stamps.MayVoteWith([]cluster.OperatorID{1, 2, 3, 4}); votes != want || stamps.Status().AwaitsPeers == want {
				t.Errorf("%s, it may vote: %v, and says %+v", when, votes, stamps.Status())
			}
		}
		startKeeper("here")
		expect("at first", true)
		startKeeper("here")
		expect("after a reboot", true)
		startKeeper("there")
		expect("in another place", false)
		startKeeper("there")
		expect("after a second start there", false)
		ours.Linked(4)
		expect("once all hold its token", true)

		startKeeper("elsewhere")
		stamps.Expect(time.Hour+80*time.Second, 2*time.Hour)
		expect("after 80 s", false)
		stamps.Expect(time.Hour+91*time.Second, 2*time.Hour)
		expect("after 91 s", true)
		time.Sleep(91 * time.Second)
		startKeeper("elsewhere")
		expect("after a later reboot", true)
	})
}

// Operator 4 is healthy, and runs v0.3.0, which drops tokens.
func TestAKeeperInAnotherPlaceVotesBesideAMemberOnV030(t *testing.T) {
	known.Bug(t, "M1622", `it may not vote, although all members are linked`)
	synctest.Test(t, func(t *testing.T) {
		var stamps *keeper.Stamps
		var ours *keeper.Tokens
		peers := map[cluster.OperatorID]*keeper.Tokens{}
		for id := cluster.OperatorID(2); id <= 3; id++ {
			peers[id] = keeper.NewTokens(booted(t, nil).Stamps, identity, "", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(id, frame) })
		}
		for _, place := range []string{"here", "there"} {
			stamps = booted(t, nil).Stamps
			ours = keeper.NewTokens(stamps, identity, place, time.Now, func(to cluster.OperatorID, frame []byte) {
				if peer := peers[to]; peer != nil {
					peer.Frame(1, frame)
				}
			})
			stamps.Expect(time.Hour, time.Hour)
			for id := cluster.OperatorID(2); id <= 4; id++ {
				ours.Linked(id)
			}
		}
		if time.Sleep(12 * time.Second); !stamps.MayVoteWith([]cluster.OperatorID{1, 2, 3, 4}) {
			t.Error("it may not vote, although all members are linked")
		}
	})
}
