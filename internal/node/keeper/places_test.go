package keeper_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// Operator 4 is dead.
func TestARebootLongAfterAMoveIsNoMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stamps *keeper.Stamps
		var ours *keeper.Tokens
		peers := map[cluster.OperatorID]*keeper.Tokens{}
		for id := cluster.OperatorID(2); id <= 3; id++ {
			peers[id] = keeper.NewTokens(booted(t, nil).Stamps, identity, "", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(id, frame) })
		}
		startKeeper := func(place string) {
			stamps = booted(t, nil).Stamps
			ours = keeper.NewTokens(stamps, identity, place, time.Now, func(to cluster.OperatorID, frame []byte) { peers[to].Frame(1, frame) })
			stamps.Expect(time.Hour, time.Hour)
			ours.Linked(2)
			ours.Linked(3)
		}
		startKeeper("here")
		startKeeper("there")
		time.Sleep(24 * time.Hour)
		ours.Linked(2)
		if startKeeper("there"); !stamps.MayVoteWith([]cluster.OperatorID{1, 2, 3, 4}) {
			t.Error("it may not vote, a day after its move")
		}
	})
}

func TestAPeerShowsAMoveFor90SecondsThroughItsOwnRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "tokens")
		// reboot has a new keeper meet a peer that has just started too.
		reboot := func(place string) (mayVote bool) {
			var peer *keeper.Tokens
			stamps := booted(t, nil).Stamps
			ours := keeper.NewTokens(stamps, identity, place, time.Now, func(_ cluster.OperatorID, frame []byte) { peer.Frame(1, frame) })
			peer = keeper.NewTokens(booted(t, nil).Stamps, identity, "", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(2, frame) })
			if err := peer.Load(file); err != nil {
				t.Fatal(err)
			}
			stamps.Expect(time.Hour, time.Hour)
			ours.Linked(2)
			stopped, stop := context.WithCancel(t.Context())
			stop()
			peer.Keep(stopped, file, func(err error) { t.Error(err) })
			return stamps.MayVoteWith([]cluster.OperatorID{1, 2, 3, 4})
		}
		reboot("here")
		for _, place := range []string{"there", "here"} {
			for moved := time.Now(); time.Since(moved) < 3*time.Minute; time.Sleep(20 * time.Second) {
				if age := time.Since(moved); reboot(place) != (age >= 90*time.Second) {
					t.Errorf("the wait is wrong %v after a move", age)
				}
			}
		}
	})
}

func TestARebootIsNoMoveToAPeerThatHasSleptThroughTheMove(t *testing.T) {
	known.Bug(t, "M1853", `it may not vote, a day after its move`)
	synctest.Test(t, func(t *testing.T) {
		var ours *keeper.Tokens
		peer := keeper.NewTokens(booted(t, nil).Stamps, identity, "", time.Now, func(_ cluster.OperatorID, frame []byte) { ours.Frame(2, frame) })
		startKeeper := func(place string) *keeper.Stamps {
			stamps := booted(t, nil).Stamps
			ours = keeper.NewTokens(stamps, identity, place, time.Now, func(_ cluster.OperatorID, frame []byte) { peer.Frame(1, frame) })
			stamps.Expect(time.Hour, time.Hour)
			return stamps
		}
		startKeeper("here")
		ours.Linked(2)
		startKeeper("there")
		time.Sleep(24 * time.Hour)
		ours.Linked(2)
		stamps := startKeeper("there")
		if ours.Linked(2); !stamps.MayVoteWith([]cluster.OperatorID{1, 2, 3, 4}) {
			t.Error("it may not vote, a day after its move")
		}
	})
}
