package poollog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// takeoverAfter returns a decided takeover that keeps an entry.
func (r *replica) takeoverAfter(kept *Entry) Decided {
	takeover := &Takeover{
		Number: MomentOf(r.now), KeptHeight: kept.Height, Kept: kept.Digest(),
		HotKey: manifest.KeyOf(testpool.HotKey), Witnesses: firstFour,
	}
	entry := TakeoverEntry(*oldlog.Mandate(r.State(), Order{Takeover: takeover}))
	return Decided{Entry: entry, Quorum: oldlog.Votes(Endorse, 0, entry, 1, 2, 3)}
}

func TestAPoolCannotFillTheMemoryWithTheEntriesBeforeATakeover(t *testing.T) {
	r := newReplica(t)
	junk := make([]Decided, 1200)
	previous := manifest.Digest{1}
	outcomes := make([]Outcome, MaxItems)
	for i := range junk {
		junk[i].Entry = Entry{Height: uint64(1000 + i), Previous: previous, Change: Change{Sharings: outcomes}}
		previous = junk[i].Digest()
	}
	slices.Reverse(junk)
	r.must(r.Offer(append([]Decided{r.takeoverAfter(&junk[0].Entry)}, junk...)))
	if size := r.BranchBytes(); size > 33<<20 || r.Head().Wanted != 999 {
		t.Errorf("it holds %d bytes, and wants entry %d", size, r.Head().Wanted)
	}
}

func TestAnEntryBeforeATakeoverCannotBePadded(t *testing.T) {
	source, r := withKey(t), newReplica(t)
	padded := source.Entries()[1]
	padded.Quorum.Votes = make([]Vote, 100)
	expect(t, r.Offer([]Decided{source.takeoverAfter(&padded.Entry), padded}), "too long")
}

func TestACopyThatIsFarBehindFollowsATakeoverInParts(t *testing.T) {
	source, r := newReplica(t), newReplica(t)
	for range 10 {
		source.order(Order{Vouch: &Vouch{}})
	}
	source.must(source.Offer([]Decided{source.takeoverAfter(&source.Entries()[9].Entry)}))
	for offers := 0; r.Head() != source.Head(); offers++ {
		if offers == 5 || offers == 14 {
			r.FillBranch()
		}
		r.must(r.Offer(source.After(r.Head(), 1)))
		if offers > 40 {
			t.Fatalf("it has come to %+v", r.Head())
		}
	}
}

func TestTheWitnessesLetOnlySoManyMandatesWait(t *testing.T) {
	r := newReplica(t)
	admission := r.mandate(Order{Admit: []manifest.OperatorRecord{testpool.Record(9)}})
	r.must(r.judge(admission))
	r.State().Waiting = slices.Repeat([]Waiting{{Mandate: admission.Mandate}}, MostWaiting)
	prepare := func(change Change) error {
		_, err := r.witness(1).Prepare(Proposal{Round: r.Standing().Round + 1, Entry: oldlog.Next(r.State(), change)})
		return err
	}
	expect(t, prepare(admission), "too many mandates wait")
	r.must(prepare(r.mandate(Order{Vouch: &Vouch{}})))
}

// followInParts has a copy fetch one entry at a time, with a branch that is full after the fourth offer.
func (r *replica) followInParts(source *replica, meanwhile func(offers int)) {
	for offers := 0; r.Head() != source.Head() && offers < 60; offers++ {
		if offers == 4 {
			r.FillBranch()
		}
		meanwhile(offers)
		r.must(r.Offer(source.After(r.Head(), 1)))
	}
	if r.Head() != source.Head() {
		r.must(fmt.Errorf("it has come to %+v", r.Head()))
	}
}

// The copy was away for a takeover that dropped its last entry, for many entries after that, and for another takeover.
func TestACopyThatIsFarBehindTwoTakeoversFollowsBoth(t *testing.T) {
	source, r := newReplica(t), newReplica(t)
	source.order(Order{Vouch: &Vouch{}})
	r.must(r.Offer(source.Entries()))
	r.order(Order{Vouch: &Vouch{Epoch: 1}})
	takeOver := func() {
		source.now = source.now.Add(time.Second)
		source.must(source.Offer([]Decided{source.takeoverAfter(&source.Entries()[source.Head().Height-1].Entry)}))
	}
	takeOver()
	for range 10 {
		source.order(Order{Vouch: &Vouch{}})
	}
	takeOver()
	r.followInParts(source, func(int) {})
}

// Another operator, which lacks the takeover, brings the entries from the other end.
func TestACopyThatGrowsWhileItFetchesABranchFollowsIt(t *testing.T) {
	source, r := newReplica(t), newReplica(t)
	for range 10 {
		source.order(Order{Vouch: &Vouch{}})
	}
	source.must(source.Offer([]Decided{source.takeoverAfter(&source.Entries()[9].Entry)}))
	r.followInParts(source, func(offers int) {
		if offers == 7 {
			r.must(r.Offer(source.Entries()[:6]))
		}
	})
}

// The branch fills at every offer in turn, wherever the copy has left off, and with or without entries that are dropped.
func TestACopyFollowsThreeTakeoversWhereverItsBranchFills(t *testing.T) {
	source := newReplica(t)
	for range 3 {
		for range 3 {
			source.order(Order{Vouch: &Vouch{}})
		}
		source.now = source.now.Add(time.Second)
		source.must(source.Offer([]Decided{source.takeoverAfter(&source.Entries()[source.Head().Height-1].Entry)}))
	}
	for _, has := range []int{1, 3, 5, 7} {
		for fullAt := range 10 {
			r := newReplica(t)
			r.must(r.Offer(source.Entries()[:has]))
			if has%4 == 3 { // the next entry is a takeover
				r.order(Order{Vouch: &Vouch{Epoch: 1}})
			}
			for offers := 0; r.Head() != source.Head() && offers < 100; offers++ {
				if offers == fullAt {
					r.FillBranch()
				}
				r.must(r.Offer(source.After(r.Head(), 1)))
			}
			if r.Head() != source.Head() {
				t.Errorf("from entry %d, and full at offer %d, it has come to %+v", has, fullAt, r.Head())
			}
		}
	}
}
