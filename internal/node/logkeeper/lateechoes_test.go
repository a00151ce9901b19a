package logkeeper

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// delayOnce has a witness stand still in the next call that it serves.
func (f *fork) delayOnce(id cluster.OperatorID, delay time.Duration) {
	var done atomic.Bool
	f.keepers[id].Now = func() time.Time {
		if !done.Swap(true) {
			time.Sleep(delay)
		}
		return time.Now()
	}
}

// Witness 4 lies. It keeps its echo of one telling until the next vote pauses for it.
func TestALateEchoMakesNoVotePauseTwice(t *testing.T) {
	inFork(t, func(f *fork) {
		f.timed(2, 3)
		f.timed(2, 3, 4)
		f.delayOnce(4, 2*lastEchoWait)
		f.endDoubts(f.wentOn, testpool.IDs(2, 4)...)
		if took := f.timed(2, 3); took > lastEchoWait+poollog.Pause {
			f.Errorf("the vote took %v, and a command waits for 15 s", took)
		}
	})
}

// Witness 2 is two seconds late for one vote, and is waited for. Witness 4 lies, and is silent from then on.
func TestAWitnessThatWasLateOnceStopsNoVoteBesideALiar(t *testing.T) {
	known.Bug(t, "M88", "we have done without some witnesses")
	inFork(t, func(f *fork) {
		f.delayOnce(2, 2*lastEchoWait)
		f.timed(2, 3, 4)
		f.endDoubts(f.wentOn, 2, 3)
		f.timed(2, 3)
	})
}

// A vote still pauses for witness 4 when the witnesses change, and the next vote does so among the new ones.
func TestTwoVotesAmongOtherWitnessesDoNotBeginEachOthersPauseForEver(t *testing.T) {
	inFork(t, func(f *fork) {
		f.up = testpool.IDs(2, 3)
		p := f.wentOn.pools()[f.id]
		p.mu.Lock()
		earlier := p.newTelling(poollog.Vote{})
		p.mu.Unlock()
		earlier.ofVote = true
		earlier.witnesses = append(slices.Clone(earlier.witnesses), testpool.Record(5).Member())
		go func() { _, _ = p.tell(f.Context(), earlier) }()
		time.Sleep(2 * lastEchoWait)

		took := make(chan time.Duration, 1)
		go func() { took <- f.timed(2, 3) }()
		select {
		case d := <-took:
			if d > lastEchoWait+poollog.Pause {
				f.Errorf("the vote took %v", d)
			}
		case <-time.After(time.Hour):
			f.Error("the vote has not ended in an hour")
		}
	})
}
