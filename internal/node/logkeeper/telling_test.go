package logkeeper

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

const votedTwice = "it has prepared two entries in one round"

// fork is two copies of witness 1, which has caught up: a snapshot of its process and disk, and how that process went
// on.
type fork struct {
	*court
	snapshot, wentOn *Keeper
	round            poollog.Moment
}

func inFork(t *testing.T, test func(*fork)) {
	inCourt(t, func(c *court) {
		c.up = testpool.IDs(2, 4)
		f := &fork{court: c, wentOn: c.keepers[1], round: poollog.MomentOf(time.Now().Add(poollog.MaxLead))}
		f.snapshot = New(f.wentOn.Config)
		f.snapshot.Folder = c.keepers[9].Folder
		for _, k := range []*Keeper{f.snapshot, f.wentOn} {
			k.pools()[c.id].askWitnesses(c.Context())
		}
		test(f)
		time.Sleep(CallTime)
	})
}

// resume lets time pass for all but the snapshot. Neither of its clocks shows that.
func (f *fork) resume(after time.Duration) {
	for _, id := range testpool.IDs(2, 4) {
		k, p := f.keepers[id], f.keepers[id].pools()[f.id]
		k.Now = func() time.Time { return time.Now().Add(after) }
		p.began.wall = p.began.wall.Add(after)
	}
}

// vote asks for a prepare, while only some other witnesses can be reached.
func (f *fork) vote(k *Keeper, ticket byte, up ...cluster.OperatorID) error {
	f.upMu.Lock()
	f.up = up
	f.upMu.Unlock()
	defer synctest.Wait()
	defer time.Sleep(time.Millisecond) // for the calls that go on
	p := k.pools()[f.id]
	_, err := p.vote(f.Context(), func(log *poollog.Log) (poollog.Vote, error) {
		mandate := testpool.Mandate(log.State(), testpool.Create(testpool.IDs(1, 4), manifest.Digest{ticket}))
		entry := testpool.Next(log.State(), poollog.Change{Mandate: mandate})
		return p.witness(log).Prepare(poollog.Proposal{Round: f.round, Entry: entry})
	})
	return err
}

// lie has witness 4 forget what it was told, and show the snapshot's own time.
func (f *fork) lie() {
	f.keepers[4].pools()[f.id].told.last[f.wentOn.Self.Identity] = nil
	f.keepers[4].Now = time.Now
}

func (f *fork) expectNoSecondVote(up ...cluster.OperatorID) {
	f.Helper()
	f.lie()
	if f.vote(f.snapshot, 2, up...) == nil {
		f.Fatal(votedTwice)
	}
}

func (f *fork) isCatchingUp(k *Keeper) bool {
	p := k.pools()[f.id]
	return len(p.start().Unheard(p.brief().witnesses)) > 0
}

// The snapshot's clocks go on from where they stood, and nobody has set them yet. No time has passed at all.
func TestASnapshotWhoseClocksHaveStoodStillCatchesUpAgain(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		f.expectNoSecondVote(3, 4)
		if !f.isCatchingUp(f.snapshot) {
			f.Error("it does not catch up")
		}
	})
}

// The votes that fail must not make the snapshot look as if it had come further than the lost vote.
func TestASnapshotCannotOutrunItsLostVote(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		for range 20 {
			f.expectNoSecondVote(4)
		}
		f.expectNoSecondVote(3, 4)
	})
}

// Witness 3 was away for the lost vote, and witness 2 is now. So only the clock of witness 3 shows anything.
func TestTheOthersClocksShowASnapshot(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 4))
		f.resume(poollog.LongestLag + time.Second)
		f.expectNoSecondVote(3, 4)
		if !f.isCatchingUp(f.snapshot) {
			f.Error("it does not catch up")
		}
	})
}

// The same, where the snapshot's clock has made up for the pause, and is only five seconds behind. It sees just what it
// would if witness 2 had died.
func TestABriefSnapshotThatWasCutOffCatchesUpAgain(t *testing.T) {
	known.Bug(t, "S21", votedTwice)
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 4))
		f.resume(poollog.LongestLag / 2)
		f.expectNoSecondVote(3, 4)
	})
}

func TestOneWitnessThatIsDeadOrLiesCostsNoVote(t *testing.T) {
	inFork(t, func(f *fork) {
		if f.vote(f.wentOn, 1, 2) == nil {
			f.Error("it has told only one other witness")
		}
		must(f, f.vote(f.wentOn, 1, 2, 3))
		liar := f.keepers[4]
		liar.Now = func() time.Time { return time.Now().Add(time.Hour) }
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		if f.isCatchingUp(f.wentOn) {
			f.Error("the liar has made it start again")
		}
	})
}

func TestAForgedTellingShowsNoLoss(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 3, 4))
		f.keepers[4].pools()[f.id].told.last[f.wentOn.Self.Identity].Number += 100
		must(f, f.vote(f.wentOn, 1, 3, 4))
	})
}

// Witness 4 is dead, so the vote needs both others.
func TestClocksThatAreALittleApartCostNoVote(t *testing.T) {
	for _, lead := range []time.Duration{-poollog.MaxLead, poollog.LongestLag - time.Second} {
		inFork(t, func(f *fork) {
			f.resume(lead)
			must(f, f.vote(f.wentOn, 1, 2, 3))
		})
	}
}

// Both copies run side by side, each is asked again and again, and a liar sides with the second.
func TestTwoCopiesOfAWitnessShowEachOtherUp(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		for range 2 * poollog.MaxLead / (10 * time.Second) {
			f.expectNoSecondVote(2, 3, 4)
			time.Sleep(10 * time.Second)
			f.snapshot.pools()[f.id].askWitnesses(f.Context())
			_ = f.vote(f.wentOn, 1, 2, 3, 4)
		}
	})
}
