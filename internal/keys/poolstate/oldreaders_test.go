package poolstate_test

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func expectOldReaders(t *testing.T, s *State, want slashing.OldReaders) {
	t.Helper()
	restored := testpool.Must(Restore(*s.Definition, 0, s.Snapshot()))
	for _, state := range []*State{s, restored} {
		if got := state.OldReaders(testpool.Record(1).Identity); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestOldReadersSeeOnlyTheSwitchesBeforeTheRise(t *testing.T) {
	p := withKey(t)
	move := func(members ids) {
		p.orders(reshare(p.key().NextGeneration(), members), nil)
		expect(t, p.Switch(p.Deal(theID, theSecret)), nil)
	}
	move(otherFour)
	want := slashing.OldReaders{ReadOn: true, SeeEnd: map[cluster.GenerationID]bool{{PublicKey: theKey.BLS}: true}}
	expectOldReaders(t, p.State, want)
	expect(t, p.OrderAndWait(Order{Version: new(uint32(2))}), nil)
	expectOldReaders(t, p.State, want) // they still take the log for whole

	_ = p.Write(Entry{})
	want.ReadOn, want.StopIn = false, p.State.EpochAt(p.Now)
	expectOldReaders(t, p.State, want)
	move(firstFour)
	expectOldReaders(t, p.State, want)
}

func TestANewPoolBeginsWithVersion2OnlyIfAllOfItsOperatorsReadThat(t *testing.T) {
	readOn := slashing.OldReaders{ReadOn: true, SeeEnd: map[cluster.GenerationID]bool{}}
	for upgraded, want := range map[int]slashing.OldReaders{0: readOn, 13: readOn, 14: {ReadNothing: true}} {
		p := newPool(t, func(d *manifest.PoolDefinition) {
			for i, record := range d.Operators[:upgraded] {
				d.Operators[i] = testpool.Must(record.OfThisBuild().Sign(testpool.Identity(record.ID)))
			}
			*d = d.WithLatestFold()
		})
		expectOldReaders(t, p.State, want)
	}
}
