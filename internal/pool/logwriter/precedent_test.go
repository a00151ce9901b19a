package logwriter

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// besideEarlier returns a command for which these witnesses answer no challenge, as in v0.1.0.
func (w *world) besideEarlier(earlier ...id) *command {
	c := w.command(testpool.HotKey)
	c.lose = func(to id, step string) bool {
		return slices.Contains(earlier, to) && step == keyapi.AnswerChallenge.Name
	}
	return c
}

func TestEntriesAreDecidedAtEachStepOfAnUpgrade(t *testing.T) {
	for _, firstEntryAt := range []id{0, 1, 2} {
		inWorld(t, 4, func(w *world) {
			for upgraded := range id(5) {
				time.Sleep(time.Minute)
				if upgraded > 0 {
					w.start(upgraded)
				}
				if c := w.besideEarlier(testpool.IDs(upgraded+1, 4)...); upgraded >= firstEntryAt {
					w.must(c.order(create(byte(2 * upgraded))))
					w.must(c.order(create(byte(2*upgraded + 1))))
				}
			}
		})
	}
}

func (c *command) proposal(order poollog.Order) poollog.Proposal {
	round := poollog.MomentOf(time.Now().Add(poollog.MaxLead))
	return poollog.Proposal{Round: round, Entry: testpool.Next(c.Log.State(), c.mandated(order))}
}

// prepareAfter asks witness 1.
func (c *command) prepareAfter(p poollog.Proposal, prepares poollog.Quorum) error {
	c.Close()
	precedent := poollog.Precedent{Proposal: p, Prepares: prepares.Votes}
	_, err := ask(c.world.Context(), c.linkTo(1), keyapi.PrepareAfter, precedent)
	return err
}

func TestAPrepareStandsForAnAnswerOnlyForItsEntryAndRound(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		time.Sleep(time.Minute)
		w.start(1)
		p, other := c.proposal(create(1)), c.proposal(create(2))
		by := func(p poollog.Proposal, witnesses ...id) poollog.Quorum {
			return testpool.Votes(poollog.Prepare, p.Round, p.Entry, witnesses...)
		}
		early := poollog.Proposal{Round: p.Round - 1, Entry: p.Entry}
		w.expect(c.prepareAfter(p, by(other, 2, 3, 4)), "for this entry and round")
		w.expect(c.prepareAfter(p, by(early, 2, 3, 4)), "for this entry and round")
		w.expect(c.prepareAfter(early, by(early, 2, 3, 4)), "a later round")
		w.expect(c.prepareAfter(p, by(p, 1, 2, 3, 3)), notCaughtUp)
		_, err := ask(w.Context(), c.linkTo(1), keyapi.CommitEntry, poollog.Lock{Entry: p.Entry, Prepares: by(p, 2, 3, 4)})
		w.expect(err, notCaughtUp)

		w.must(c.prepareAfter(p, by(p, 2, 3, 4)))
		time.Sleep(time.Second)
		w.expect(c.prepareAt(1, create(2)), notCaughtUp)
	})
}

// A witness has lost its votes, and prepares after the others. A second that then loses its own must still wait.
func TestAVoteAfterTheOthersHidesNoLoss(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.besideEarlier(2, 3, 4)
		w.must(c.order(create(1)))
		w.emptyDisk(1)
		_ = c.GatherWitnesses(w.Context()) // which gives it the log
		p := c.proposal(create(2))
		w.must(c.prepareAfter(p, testpool.Votes(poollog.Prepare, p.Round, p.Entry, 2, 3, 4)))
		time.Sleep(time.Second)
		w.emptyDisk(2)
		w.expect(w.command(testpool.HotKey).order(create(3)), "have lost their files")
	})
}
