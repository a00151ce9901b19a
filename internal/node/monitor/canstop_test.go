package monitor

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/profiles"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Peer 2 is dead, so validator 0 needs us as soon as we can sign.
func TestOnlyALastingHaltMakesAStopFree(t *testing.T) {
	for name, c := range map[string]struct {
		harm    func(*fixed)
		canStop bool
	}{
		"a node that is down": {func(f *fixed) { f.Beacons[0].Problem = "down" }, false},
		"a wrong clock":       {func(f *fixed) { f.ClockWrong = true }, false},
		"no link yet":         {func(f *fixed) { f.Placed = false; f.Links.Unlinked = []p2p.ID{2, 3, 4} }, false},
		"no chain yet":        {func(f *fixed) { f.Running, f.Chain, f.Cluster = false, nil, nil }, false},
		"a fence":             {func(f *fixed) { f.Fenced = 1; f.Waiting = []duty.ValidatorIndex{0} }, false},
		"a failing store":     {func(f *fixed) { f.StoreFailing = true }, false},
		"an unknown fork":     {forkAt(1), true},
	} {
		f := healthy(t)
		f.Links.Unlinked = []p2p.ID{2}
		c.harm(f)
		if advice := f.review().adviseOnStop(engine.Upcoming{}, time.Hour); advice.CanStop != c.canStop {
			t.Errorf("%s: %+v", name, advice)
		}
	}
}

func TestAPoolIsToldOnlyOfLiesInItsOwnDuties(t *testing.T) {
	f := healthy(t)
	f.Tracker.Caught(engine.Caught{Pool: [32]byte{1}, Peer: 2, Slot: 70})
	for pool, want := range map[[32]byte][]id{{1}: {2}, {2}: nil} {
		f.Pool = &pool
		if lying := f.Condition().Lying; !slices.Equal(lying, want) {
			t.Errorf("pool %d is told that %v lie", pool[0], lying)
		}
	}
}

func TestAValidatorThatIsNotActiveHoldsUpNoStop(t *testing.T) {
	f := seated(t, 1)
	f.Tracker = tracker.New(1, f.Chain)
	f.Profiles = soundProfiles(2, 3, 4)
	for status, want := range map[beacon.ValidatorStatus]bool{"active_exiting": false, "pending_queued": true} {
		f.NoteStatuses(map[duty.ValidatorIndex]beacon.ValidatorStatus{0: status})
		if advice := f.review().adviseOnStop(engine.Upcoming{}, time.Hour); advice.CanStop != want {
			t.Errorf("%s: %+v", status, advice)
		}
	}
}

func soundProfiles(ids ...id) map[id]profiles.Profile {
	all := map[id]profiles.Profile{}
	for _, id := range ids {
		all[id] = profiles.Profile{Sound: true}
	}
	return all
}

// A peer that runs v0.1.0 says nothing of its shares, and its votes can hide that it lacks one.
func TestAStopCountsOnlyOnFellowsThatSayTheyAreSound(t *testing.T) {
	for _, says := range []bool{false, true} {
		f := seated(t, 1)
		f.Profiles = map[id]profiles.Profile{2: {Sound: says}, 3: {Sound: true}, 4: {Sound: true}}
		if advice := f.review().adviseOnStop(engine.Upcoming{}, time.Hour); advice.CanStop != says {
			t.Errorf("says is %v: %+v", says, advice)
		}
	}
}

// Without us, each of the three others needs both of its links.
func TestFellowsThatCannotLinkCountForNoStop(t *testing.T) {
	theirs := seated(t, 1)
	theirs.Operator, theirs.Links.Unlinked = 2, []p2p.ID{3, 500}
	told := theirs.Fitness().Unlinked[1]
	if !slices.Equal(told, []id{3}) {
		t.Errorf("we are told of %v", told)
	}
	f := seated(t, 1)
	f.Profiles = map[id]profiles.Profile{2: {Sound: true, Unlinked: told}, 3: {Sound: true}, 4: {Sound: true}}
	if advice := f.review().adviseOnStop(engine.Upcoming{}, time.Hour); advice.CanStop {
		t.Errorf("%+v", advice)
	}
}

func TestAnOperatorSaysThatItIsSoundOnlyIfItWillGoOnSigning(t *testing.T) {
	for name, harm := range map[string]func(*fixed){
		"":                func(*fixed) {},
		"no node":         func(f *fixed) { f.Beacons[0].Problem = "down" },
		"a wrong clock":   func(f *fixed) { f.ClockWrong = true },
		"a fence":         func(f *fixed) { f.Fenced = 1 },
		"no clearing":     func(f *fixed) { f.Uncleared = 1 },
		"a missing share": func(f *fixed) { f.Lacking = 1 },
		"a stop":          func(f *fixed) { f.Stopping = "it waits" },
	} {
		f := healthy(t)
		harm(f)
		if sound := f.Fitness().Sound; sound != (name == "") {
			t.Errorf("with %q, sound is %v", name, sound)
		}
	}
}

type inProcess struct{ http.Handler }

func (p inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w.Result(), nil
}

// In an upgrade the new command asks v0.3.1, which has only the routes that anyone may read.
func TestAnOperatorThatCannotReserveStillGivesItsAdvice(t *testing.T) {
	f := seated(t, 1)
	f.Profiles = map[id]profiles.Profile{2: {Sound: true}, 3: {Sound: true}, 4: {Sound: true}}
	client := Client{contact{URL: "http://localhost"}, &http.Client{Transport: inProcess{routes(f)}}}
	advice, err := client.ReserveStop(t.Context(), time.Hour)
	if err != nil || !advice.CanStop || advice.ReservedMS != 0 || !strings.Contains(strings.Join(advice.Notes, ""), "reserves nothing") {
		t.Errorf("%+v, and the error %v", advice, err)
	}
}
