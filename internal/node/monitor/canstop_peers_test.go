package monitor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/absences"
	"github.com/splitkey/splitkey/internal/node/profiles"
)

func TestAStopWeighsEachCommitteeThatMaySign(t *testing.T) {
	type harm = func(*fixed)
	is := func(status beacon.ValidatorStatus) harm {
		return func(f *fixed) { f.NoteStatuses(map[duty.ValidatorIndex]beacon.ValidatorStatus{0: status}) }
	}
	dead := func(ids ...p2p.ID) harm { return func(f *fixed) { f.Links.Unlinked = ids } }
	reserved := func(peer id) harm {
		return func(f *fixed) { f.Snapshot.Absences = absences.Words{peer: {Left: time.Minute}} }
	}
	says := func(peer id, p profiles.Profile) harm {
		return func(f *fixed) { p.Sound = true; f.Profiles[peer] = p }
	}
	syncSeat := func(f *fixed) { f.SyncSeats = map[duty.ValidatorIndex]bool{0: true} }
	sevenToCome := func(f *fixed) {
		f.Coming = func() map[tbls.PublicKey][][]id { return map[tbls.PublicKey][][]id{{9}: {{1, 5, 6, 7, 8, 9, 10}}} }
	}
	refuses := []harm{sevenToCome, says(8, profiles.Profile{Unlinked: []id{10}}), says(9, profiles.Profile{Unlinked: []id{10}})}
	for name, c := range map[string]struct {
		harms []harm
		no    string // empty for a yes
	}{
		"an activation":             {[]harm{is("pending_queued"), reserved(2)}, "operator 2 has reserved"},
		"a stopped validator":       {[]harm{dead(3, 4), reserved(2)}, "would stop without us"},
		"an exit":                   {[]harm{is("exited_unslashed"), dead(2)}, ""},
		"a sync seat":               {[]harm{is("exited_unslashed"), syncSeat}, ""},
		"a sync seat, and one dead": {[]harm{is("exited_unslashed"), syncSeat, dead(2)}, "would stop without us"},
		"a move, with one to spare": {[]harm{sevenToCome, reserved(5)}, ""},
		"a move, with none":         {[]harm{sevenToCome, reserved(5), dead(6)}, "operator 5 has reserved"},
		"one that refuses two":      {refuses, ""},
		"and one dead":              {slices.Concat(refuses, []harm{dead(5)}), "operator 8 and operator 10, operator 9 and operator 10"},
		"a block on its way":        {[]harm{says(2, profiles.Profile{BlocklessFrom: 70})}, ""},
		"a stuck node":              {[]harm{says(2, profiles.Profile{BlocklessFrom: 69})}, "lack blocks that ours has: operator 2"},
	} {
		f := seated(t, 1)
		f.Profiles = soundProfiles(2, 3, 4, 5, 6, 7, 8, 9, 10)
		for peer := range f.Profiles {
			f.Seats[peer] = 1
		}
		for _, harm := range c.harms {
			harm(f)
		}
		advice := f.review().adviseOnStop(engine.Upcoming{}, time.Hour)
		if advice.CanStop != (c.no == "") || !strings.Contains(strings.Join(slices.Concat(advice.Against, advice.Notes), ""), c.no) {
			t.Errorf("%s: %+v", name, advice)
		}
	}
}

func TestAnOperatorNamesAHeadThatMayBeStuck(t *testing.T) {
	for head, want := range map[duty.Slot]duty.Slot{70: 0, 69: 0, 68: 69, 66: 67} {
		f := healthy(t)
		if f.Beacons[0].Head = head; f.Fitness().BlocklessFrom != want {
			t.Errorf("with the head %d: %+v", head, f.Fitness())
		}
	}
}

func TestADetourNeedsItsLastCarrierThatStays(t *testing.T) {
	f := healthy(t)
	f.Carriers, f.Snapshot.Absences = [][]p2p.ID{{2, 3}, {4, 5}, {6}}, absences.Words{4: {Left: time.Minute}}
	if needed := f.Fitness().Carriers; len(needed) != 2 || !needed[5] || !needed[6] {
		t.Errorf("it needs %v", needed)
	}
}

// Operators 2 and 3 share a committee of four with us. Operator 9 sits with neither.
func TestOnlyOverFLinkedMembersShowAForgottenPool(t *testing.T) {
	for _, c := range []struct {
		witnesses []id
		unlinked  []p2p.ID
		believed  bool
	}{{[]id{2, 3}, nil, true}, {[]id{2, 9}, nil, false}, {[]id{2, 3}, []p2p.ID{3}, false}} {
		f := healthy(t)
		f.Links.Unlinked = c.unlinked
		f.NoteUnknownPools(map[manifest.Digest][]id{{7}: c.witnesses})
		said := strings.Join(f.review().ConcernLines(), "")
		if f.Fitness().LacksShares != c.believed || strings.Contains(said, "say operator 2, operator 3") != c.believed {
			t.Errorf("%+v: %s", c, said)
		}
	}
}
