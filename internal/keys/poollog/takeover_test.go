package poollog_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// takeover returns a takeover that keeps all entries, as the first release drafted it.
func (r *replica) takeover(witnesses ids, keys ...ed25519.PrivateKey) *Mandate {
	takeover := &Takeover{r.State.Takeover + 1, r.State.Height, r.State.Entry, manifest.Key{2}, witnesses}
	return oldlog.Mandate(r.State, Order{Takeover: takeover}, keys...)
}

func endorsed(takeover *Mandate, by ...cluster.OperatorID) Decided {
	entry := Entry{Height: takeover.Takeover.KeptHeight + 1, Previous: takeover.Takeover.Kept, Change: Change{Mandate: takeover}}
	return Decided{entry, oldlog.Votes(Endorse, 0, entry, by...)}
}

func TestOnlyATakeoverThatNamesItsKeptEntryBeginsANewChain(t *testing.T) {
	for _, begins := range []bool{false, true} {
		r := withKey(t)
		r.order(reshare(1, otherFour))
		dropped, takeover := r.mandate(Order{Retire: ids{8}}), r.takeover(firstFour)
		if begins {
			takeover.Previous = takeover.Takeover.Kept
			takeover.Sign(testpool.GuardianKey)
		}
		r.must(r.offer(endorsed(takeover, 1, 2, 3)))
		if begins {
			r.refuses(Change{Sharings: outcome(1, 2, 5)}, "no mandate for it is open")
			r.refuses(dropped, ErrStale.Error())
			r.order(reshare(1, otherFour))
		} else {
			r.change(dropped)
		}
		r.change(Change{Sharings: outcome(1, 2, 5)})
	}
}

func TestATakeoverNeedsTheGuardianAndItsOwnWitnesses(t *testing.T) {
	r := withKey(t)
	r.order(Order{Witnesses: ids{2, 3, 4, 5}})
	r.order(Order{Retire: ids{1, 8}})
	misplaced := r.takeover(firstFour)
	misplaced.Previous = r.State.LastMandate
	misplaced.Sign(testpool.GuardianKey)
	expect(t, r.offer(endorsed(misplaced, 1, 2, 3)), "previous mandate")
	expect(t, r.offer(endorsed(r.takeover(firstFour, testpool.HotKey), 1, 2, 3)), "quorum")
	expect(t, r.offer(endorsed(r.takeover(firstFour), 2, 3, 5)), "no witness's")
	expect(t, r.offer(endorsed(r.takeover(ids{2, 3, 4, 8}), 2, 3, 4)), "is retired")
	r.must(r.offer(endorsed(r.takeover(firstFour), 1, 2, 3))) // operator 1 still has a seat

	for earlier := r.takeover(firstFour); earlier.Takeover.Number > 0; {
		earlier.Takeover.Number--
		earlier.Sign(testpool.GuardianKey)
		expect(t, r.offer(endorsed(earlier, 1, 2, 3)), "or a later one")
	}
}

func TestNothingWaitsOnThroughAChangeOfWitnessesOrGuardian(t *testing.T) {
	for _, end := range []func(*replica){
		func(r *replica) { r.order(Order{Witnesses: otherFour}) },
		func(r *replica) {
			heir := r.order(Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{{1}}}})
			r.change(Change{Confirm: &heir})
		},
	} {
		r := newReplica(t)
		admission := r.order(Order{Admit: []manifest.OperatorRecord{testpool.Record(9)}})
		end(r)
		r.refuses(Change{Confirm: &admission}, "no such mandate waits")
	}
}

func TestTheLaneHasTheLastHotKeyThatAnEntryHasNamed(t *testing.T) {
	r := newReplica(t)
	withNotice := func(key HotKey) error {
		entry := oldlog.Next(r.State, r.mandate(Order{Vouch: &Vouch{}}))
		entry.HotKey = oldlog.Mandate(r.State, Order{HotKey: &key})
		return r.offer(Decided{entry, oldlog.Votes(Commit, 1, entry, 1, 2, 3)})
	}
	later := HotKey{Number: 9, Key: manifest.Key{1}}
	r.must(withNotice(later))
	expect(t, withNotice(HotKey{Number: 8, Key: manifest.Key{2}}), "no later hot key")
	if got := r.Lane().State.HotKey; got != later {
		t.Errorf("the hot key is %v", got)
	}
}
