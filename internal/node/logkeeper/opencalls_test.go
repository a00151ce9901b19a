package logkeeper

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOneCallToEachWitnessCarriesManyTellings(t *testing.T) {
	inFork(t, func(f *fork) {
		f.dials.Store(0)
		for range 10 {
			must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		}
		if dials := f.dials.Load(); dials != 3 {
			f.Errorf("it has made %d calls to 3 witnesses", dials)
		}
		time.Sleep(openCallLife)
		if f.wentOn.pools()[f.id].openCalls.take(testpool.Record(2).Identity) != nil {
			f.Error("an idle call is still open")
		}
	})
}

// leaveOpen gives a keeper open calls to witnesses 2 and 3, at whose other ends is only serve.
func (f *fork) leaveOpen(k *Keeper, serve func(*keyapi.Conn, keyapi.Request)) {
	for _, id := range testpool.IDs(2, 3) {
		ours, theirs := net.Pipe()
		k.pools()[f.id].openCalls.keep(f.Context(), testpool.Record(id).Identity, &keyapi.Conn{Conn: ours})
		go func() {
			conn := &keyapi.Conn{Conn: theirs}
			for r, err := conn.Next(time.Hour); err == nil; r, err = conn.Next(time.Hour) {
				serve(conn, r)
			}
		}()
	}
}

func TestAnOpenCallThatHasGoneDeadCostsNoVote(t *testing.T) {
	inFork(t, func(f *fork) {
		f.leaveOpen(f.wentOn, func(*keyapi.Conn, keyapi.Request) {})
		must(f, f.vote(f.wentOn, 1, 2, 3))
	})
}

// The snapshot has the keys of its open calls, and so takes the recorded bytes for an answer.
func TestARecordedEchoIsOfNoUseToASnapshot(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		recorded := f.keepers[2].pools()[f.id].told.last[f.wentOn.Self.Identity].Echo(time.Now())
		again := func([]poollog.Telling) ([]poollog.Echo, []error) { return []poollog.Echo{recorded}, []error{nil} }
		f.leaveOpen(f.snapshot, func(conn *keyapi.Conn, r keyapi.Request) {
			_ = keyapi.TellVote.Serve(conn, r, again)
		})
		f.expectNoSecondVote(4)
	})
}

// Such a telling would take the place of the last true one, which could then show no loss.
func TestATellingThatItsWitnessHasNotSignedIsRefused(t *testing.T) {
	inFork(t, func(f *fork) {
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		forged := *f.keepers[3].pools()[f.id].told.last[f.wentOn.Self.Identity]
		forged.Start++
		_, _ = f.wentOn.pools()[f.id].tellOne(f.Context(), testpool.Record(3), &forged)
		f.expectNoSecondVote(3, 4)
	})
}

func TestWitnessesOfAnEarlierReleaseCountAsTold(t *testing.T) {
	inFork(t, func(f *fork) {
		f.echoless = testpool.IDs(3, 4)
		must(f, f.vote(f.wentOn, 1, 2, 3, 4))
		if f.vote(f.wentOn, 1, 2) == nil {
			f.Error("it counts witnesses that it has not reached")
		}
	})
}

// The first telling is held up on its way, and so meets the second.
func TestATellingThatIsOvertakenCostsOnlyItsOwnVote(t *testing.T) {
	inFork(t, func(f *fork) {
		f.leaveOpen(f.wentOn, func(*keyapi.Conn, keyapi.Request) {})
		p := f.wentOn.pools()[f.id]
		anyVote := func(*poollog.Log) (poollog.Vote, error) { return poollog.Vote{}, nil }
		first := make(chan error)
		go func() {
			_, err := p.vote(f.Context(), anyVote)
			first <- err
		}()
		synctest.Wait()
		_, err := p.vote(f.Context(), anyVote)
		must(f, err)
		if <-first == nil || f.isCatchingUp(f.wentOn) {
			f.Error("it has given the first vote, or takes itself for a snapshot")
		}
	})
}
