package audit

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// reshare gives validator 1 new shares from the second epoch on, with which the fixture signs from now on.
func (f *fixture) reshare() {
	shares, err := tbls.Split(f.keys[1][0], 4, 3, rand.Reader)
	f.must(err)
	successor := record.Successor{Validator: f.cluster.Validators[1], FromEpoch: vote(4).Target.Epoch}
	successor.Shares = nil
	for _, share := range shares {
		successor.Shares = append(successor.Shares, share.PublicKey())
	}
	f.keys[1], f.successors = slices.Concat(f.keys[1][:1], shares), append(f.successors, successor)
}

func TestSuccessors(t *testing.T) {
	handOver := func(f *fixture) {
		f.reshare()
		f.land(1, vote(5), 300)
	}
	tryEach(t, 4, []planted{
		{"a clean handover", func(f *fixture) { f.miss(1, vote(5)); handOver(f) }, nil},
		{"an old share signs on", func(f *fixture) { f.miss(1, vote(5)); f.release(1, vote(5), 200, 2); handOver(f) }, []Rule{Overlap}},
		{"a new share signs early", func(f *fixture) { f.miss(1, vote(5)); handOver(f); f.release(1, vote(1), 200, 2) }, []Rule{Overlap}},
		{"old and new sign a double vote", func(f *fixture) {
			f.miss(1, vote(5))
			f.release(1, otherVote(5), 200, 1, 2, 3)
			handOver(f)
		}, []Rule{Slashable, DoublePartial, Overlap}},
		{"the new shares are of another key", func(f *fixture) {
			f.miss(1, vote(5))
			handOver(f)
			slices.Reverse(f.successors[0].Shares)
		}, []Rule{KeysAndRecord}},
	})
}

func TestAGenerationThatWasDealtAgain(t *testing.T) {
	// The first dealing lands the vote of slot 5, and the fixture then signs with the second.
	dealTwice := func(f *fixture) {
		f.miss(1, vote(5))
		f.reshare()
		f.land(1, vote(5), 300)
		f.reshare()
		f.successors[0].Generation, f.successors[1].Generation = 1, 1
	}
	tryEach(t, 4, []planted{
		{"both dealings sign in its epochs", func(f *fixture) { dealTwice(f); f.release(1, vote(5), 200, 2) }, nil},
		{"the second signs before them", func(f *fixture) { dealTwice(f); f.release(1, vote(1), 200, 2) }, []Rule{Overlap}},
		{"the two sign a double vote", func(f *fixture) {
			dealTwice(f)
			f.release(1, otherVote(5), 200, 1, 2, 3)
		}, []Rule{Slashable, DoublePartial}},
		{"the generation before signs on", func(f *fixture) {
			old := *f.release(1, vote(5), 200, 2)
			dealTwice(f)
			f.partials = append(f.partials, old)
		}, []Rule{Overlap}},
	})
}

// Operators 1 and 2 are down in the second epoch, so the first members could land nothing there.
func TestADutyIsJudgedByTheMembersOfItsEpoch(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	f.miss(1, vote(5))
	f.reshare()
	f.successors[0].Operators = []uint32{5, 6, 7, 8}
	before := f.expect().Report.Eligible

	f.fault(5, scenario.Partition, at(4, 0), at(8, 0))
	f.fault(6, scenario.Partition, at(4, 0), at(8, 0))
	if after := f.expect().Report.Eligible; after != before-1 {
		t.Errorf("%d duties are eligible with two new members cut off, and %d without", after, before)
	}
}

// Validator 0 goes from operators 1 to 4 to operators 5 to 8 in slot 4. Its preferences for that slot are signed in
// slot 3. A moment's fault in slot 2 counts for slots 2 and 3.
func TestPreferencesAreOwedByTheMembersOfTheSlotBefore(t *testing.T) {
	for _, c := range []struct {
		name   string
		cutOff []uint32
		slot   int
		want   int // of the seven proposals after the first
	}{
		{"no fault", nil, 0, 7},
		{"two successors before their epoch", []uint32{5, 6}, 2, 7},
		{"two successors in their first slot", []uint32{5, 6}, 4, 4},
		{"one former member", []uint32{1}, 2, 7},
		{"two former members", []uint32{1, 2}, 2, 4},
		{"two former members after their epoch", []uint32{1, 2}, 4, 7},
	} {
		f := newFixture(t, 4, 4, 8)
		f.addGloas()
		successor := record.Successor{Validator: f.cluster.Validators[0], FromEpoch: vote(4).Target.Epoch}
		successor.Operators = []uint32{5, 6, 7, 8}
		f.successors = append(f.successors, successor)
		for _, id := range c.cutOff {
			f.fault(id, scenario.Partition, at(c.slot, 0), at(c.slot, 1))
		}
		result, err := Judge(f.write())
		f.must(err)
		report := result.Report.Gloas
		if report.Preferences.Eligible != c.want || report.BuilderAuths.Eligible != c.want {
			t.Errorf("%s: %d preferences and %d auths are eligible, want %d",
				c.name, report.Preferences.Eligible, report.BuilderAuths.Eligible, c.want)
		}
	}
}
