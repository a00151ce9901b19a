package logkeeper

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// timed returns how long a vote of the process that went on has taken.
func (f *fork) timed(up ...cluster.OperatorID) time.Duration {
	f.Helper()
	began := time.Now()
	must(f, f.vote(f.wentOn, 1, up...))
	return time.Since(began).Round(time.Second)
}

func (f *fork) endDoubts(k *Keeper, up ...cluster.OperatorID) {
	f.up = up
	for range 2 {
		k.pools()[f.id].endDoubts(f.Context())
		time.Sleep(time.Millisecond)
	}
}

// The snapshot is from just before the vote, and is resumed as soon as that is given. The clock of witness 3 is slow.
func TestASnapshotFromBeforeAnExcuseIsOldEnoughForTheClocks(t *testing.T) {
	inFork(t, func(f *fork) {
		f.resume(f.timed(2, 4) - 2*time.Second)
		f.expectNoSecondVote(3, 4)
	})
}

// Both copies have excused witness 3, and so the lost vote takes no time at all.
func TestASnapshotFromAfterAnExcuseSwapsNoWitness(t *testing.T) {
	inFork(t, func(f *fork) {
		for _, k := range []*Keeper{f.snapshot, f.wentOn} {
			state, start := k.State(f.id), k.pools()[f.id].heard
			start.Excuse(state.Witnesses, state.Witnesses[2:3], time.Now().Add(-poollog.Pause))
		}
		if took := f.timed(2, 4); took > 0 {
			f.Fatalf("the vote took %v", took)
		}
		f.lie()
		f.endDoubts(f.snapshot, 3, 4)
		f.expectNoSecondVote(3, 4)
		if !f.isCatchingUp(f.snapshot) {
			f.Error("it does not catch up, so the guardian's word cannot help it")
		}
	})
}

func TestADeadWitnessCostsOnePause(t *testing.T) {
	inFork(t, func(f *fork) {
		first := f.timed(2, 3)
		time.Sleep(time.Hour)
		f.endDoubts(f.wentOn, 2, 3)
		if second := f.timed(2, 3); first != lastEchoWait+poollog.Pause || second > 0 {
			f.Errorf("the votes took %v and %v", first, second)
		}
	})
}

func TestAWitnessThatIsBackLetsAnotherDie(t *testing.T) {
	inFork(t, func(f *fork) {
		f.timed(2, 4)
		f.up = testpool.IDs(2, 4)
		ctx, stop := context.WithTimeout(f.Context(), longestCatchUpPause)
		defer stop()
		f.wentOn.keepCaughtUp(ctx)
		synctest.Wait()
		f.timed(3, 4)
	})
}

func TestAWitnessThatComesAndGoesImposesFewPauses(t *testing.T) {
	inFork(t, func(f *fork) {
		var took time.Duration
		for range 20 {
			took += f.timed(2, 3) + f.timed(2, 3, 4)
		}
		if took > 4*(lastEchoWait+poollog.Pause) {
			f.Errorf("40 votes took %v", took)
		}
	})
}

func TestNoPauseIsMadeForAWitnessThatIsGone(t *testing.T) {
	inFork(t, func(f *fork) {
		p := f.wentOn.pools()[f.id]
		p.startAgain()
		f.up = testpool.IDs(2, 3)
		p.askWitnesses(f.Context())
		must(f, p.with(func(log *poollog.Log) error {
			word := log.State().DraftGone(testpool.IDs(4, 4), time.Now())
			word.Sign(testpool.GuardianKey)
			return p.witness(log).CatchUp(poollog.Answers{Gone: &word})
		}))
		if took := f.timed(2, 3); took > 0 {
			f.Errorf("the vote took %v", took)
		}
	})
}

func TestNoPauseIsMadeForTheEntryThatTakesTheSilentWitnessOff(t *testing.T) {
	for off, want := range map[cluster.OperatorID]time.Duration{4: lastEchoWait, 3: lastEchoWait + poollog.Pause} {
		inFork(t, func(f *fork) {
			f.up = testpool.IDs(2, 3)
			order := poollog.Order{Witnesses: []cluster.OperatorID{1, 2, 7 - off, 5}}
			p, began := f.wentOn.pools()[f.id], time.Now()
			_, err := p.vote(f.Context(), func(log *poollog.Log) (poollog.Vote, error) {
				entry := testpool.Next(log.State(), poollog.Change{Mandate: testpool.Mandate(log.State(), order)})
				return p.witness(log).Prepare(poollog.Proposal{Round: f.round, Entry: entry})
			})
			must(f, err)
			if took := time.Since(began); took != want {
				f.Errorf("witness 4 is silent, and the vote to take %d off took %v", off, took)
			}
		})
	}
}

// The snapshot is from just before that vote, and the silent witness is back at once. All clocks are right.
func TestASnapshotFromBeforeTheEntryThatTakesAWitnessOffVotesNoMore(t *testing.T) {
	known.Bug(t, "S21", votedTwice)
	inFork(t, func(f *fork) {
		f.up = []cluster.OperatorID{2, 4}
		order := poollog.Order{Witnesses: []cluster.OperatorID{1, 2, 4, 5}}
		p, began := f.wentOn.pools()[f.id], time.Now()
		_, err := p.vote(f.Context(), func(log *poollog.Log) (poollog.Vote, error) {
			entry := testpool.Next(log.State(), poollog.Change{Mandate: testpool.Mandate(log.State(), order)})
			return p.witness(log).Prepare(poollog.Proposal{Round: f.round, Entry: entry})
		})
		must(f, err)
		f.resume(time.Since(began))
		f.expectNoSecondVote(3, 4)
	})
}

// restart keeps the disks of the two honest others.
func (f *fork) restart() {
	for _, id := range testpool.IDs(2, 3) {
		f.keepers[id] = New(f.keepers[id].Config)
		_ = f.wentOn.pools()[f.id].openCalls.take(testpool.Record(id).Identity).Close()
	}
}

func TestWitnessesThatHaveRestartedStillShowASnapshot(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		f.restart()
		f.expectNoSecondVote(2, 3, 4)
	})
}

func TestASavedTellingThatIsDamagedOrFromTheFutureCostsNoVote(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		inFork(t, func(f *fork) {
			must(f, f.vote(f.wentOn, 1, 2, 3, 4))
			identity := f.wentOn.Identity
			future := poollog.NewStart(f.id, f.wentOn.Self.Member(), identity, time.Now().Add(time.Hour)).
				Tell(poollog.Vote{}, identity, time.Now())
			data := appendFramed(nil, poollog.TellingFormat.Encode(&future))
			if damaged {
				data = data[:9]
			}
			must(f, os.WriteFile(testpool.Must(filepath.Glob(filepath.Join(f.keepers[2].Folder, "*.told")))[0], data, 0o600))
			f.restart()
			must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		})
	}
}
