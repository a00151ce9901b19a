package logwriter

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

const notCaughtUp = "have not heard enough other witnesses"

func (c *command) standingOf(operator id) poollog.Standing {
	c.Close()
	return testpool.Must(ask(c.world.Context(), c.linkTo(operator), keyapi.Standing, keyapi.None{}))
}

// answersFor takes one witness's challenge to some others.
func (c *command) answersFor(started id, others ...id) (brought poollog.Answers) {
	challenge := *c.standingOf(started).Challenge
	for _, other := range others {
		answer := testpool.Must(ask(c.world.Context(), c.linkTo(other), keyapi.AnswerChallenge, challenge))
		brought.Answers = append(brought.Answers, answer)
	}
	return brought
}

func (c *command) bring(to id, brought poollog.Answers) error {
	_, err := ask(c.world.Context(), c.linkTo(to), keyapi.CatchUp, brought)
	return err
}

func (c *command) wordGone(gone ids, key ed25519.PrivateKey) *poollog.Mandate {
	word := c.Log.State().DraftGone(gone, time.Now())
	word.Sign(key)
	return &word
}

// prepareAt asks one witness to prepare an order's entry, in the latest round that there is.
func (c *command) prepareAt(witness id, order poollog.Order) error {
	return c.prepareIn(poollog.MomentOf(time.Now().Add(poollog.MaxLead)), witness, order)
}

func (c *command) prepareIn(round poollog.Moment, witness id, order poollog.Order) error {
	c.Close()
	proposal := poollog.Proposal{Round: round, Entry: testpool.Next(c.Log.State(), c.mandated(order))}
	_, err := ask(c.world.Context(), c.linkTo(witness), keyapi.PrepareEntry, proposal)
	return err
}

// Only the witnesses' locks show that the entry is decided, and two of the three lose theirs.
func TestAWitnessTakesTheLockThatItHasLost(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		c.lose = func(to id, step string) bool { return to == 4 || step == keyapi.Offer.Name }
		w.must(c.order(create(1)))
		time.Sleep(time.Second)
		w.emptyDisk(2)
		w.emptyDisk(3)
		thief := w.command(testpool.HotKey)
		w.expect(thief.force(thief.mandated(create(2))), "locked on another entry")
	})
}

func TestAWitnessCountsNoAnswerFromAheadOfItsLog(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.must(w.command(testpool.HotKey).order(create(1)))
		w.emptyDisk(2)
		thief := w.command(testpool.HotKey)
		w.expect(thief.bring(2, thief.answersFor(2, 1, 3, 4)), "entries that we lack")
		w.expect(thief.prepareAt(2, create(2)), notCaughtUp)
	})
}

func TestOnlySoundAnswersToThePresentChallengeCount(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		c := w.command(testpool.HotKey)
		w.start(2)
		old := c.answersFor(2, 1, 3, 4)
		w.start(2)
		fresh := c.answersFor(2, 1, 3, 4, 5, 2)
		changed := slices.Clone(fresh.Answers[:3])
		changed[2].Head.Wanted++
		for _, answers := range [][]poollog.Answer{
			old.Answers,
			changed,
			{fresh.Answers[0], fresh.Answers[1], fresh.Answers[1]},
			{fresh.Answers[0], fresh.Answers[1], fresh.Answers[3], fresh.Answers[4]}, // of no witness, and its own
		} {
			_ = c.bring(2, poollog.Answers{Answers: answers})
			w.expect(c.prepareAt(2, create(1)), notCaughtUp)
		}
		w.must(c.bring(2, poollog.Answers{Answers: fresh.Answers[:3]}))
		w.must(c.prepareAt(2, create(1)))
	})
}

// Witness 2 may have voted in any round up to a minute after its start, in this place or a later one.
func TestAnAnswerClosesTheEarlierRoundsInEveryPlace(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		time.Sleep(time.Hour)
		w.start(2)
		lost := poollog.MomentOf(time.Now().Add(poollog.MaxLead)) - 1
		w.must(c.GatherWitnesses(w.Context()))
		for ticket := range byte(2) {
			for _, witness := range testpool.IDs(1, 4) {
				w.expect(c.prepareIn(lost, witness, create(9)), "later round")
			}
			w.must(c.order(create(ticket)))
		}
	})
}

// The old witnesses cannot tell what a witness has voted for among the new ones.
func TestAWitnessAlsoHearsTheNewWitnesses(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		c := w.command(testpool.HotKey)
		w.kill(7)
		w.must(c.order(poollog.Order{Witnesses: ids{1, 5, 6, 7}}))
		w.expect(c.prepareAt(1, create(1)), notCaughtUp)
		w.start(7)
		w.must(c.order(create(1)))
	})
}

func TestOnlyTheGuardiansPresentWordStandsForAnAnswer(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		word := func(gone ids) *poollog.Mandate { return c.wordGone(gone, testpool.GuardianKey) }
		stale := word(ids{4})
		w.must(c.order(create(1)))
		w.start(1)
		w.must(c.bring(1, c.answersFor(1, 2)))
		w.must(c.bring(1, poollog.Answers{Gone: word(ids{3, 4})}))
		w.expect(c.prepareAt(1, create(2)), notCaughtUp) // it stands for one answer only

		w.start(1)
		w.must(c.bring(1, c.answersFor(1, 2, 3)))
		retirement := testpool.Mandate(c.Log.State(), poollog.Order{Retire: ids{4}})
		for _, bad := range []*poollog.Mandate{stale, c.wordGone(ids{4}, testpool.HotKey), retirement} {
			w.expect(c.bring(1, poollog.Answers{Gone: bad}), "has not said")
			w.expect(c.prepareAt(1, create(2)), notCaughtUp)
		}
		w.must(c.bring(1, poollog.Answers{Gone: word(ids{4})}))
		w.must(c.prepareAt(1, create(2)))
	})
}

// Witness 1 was once called gone, and has come back. Whoever has kept that word shows it to two witnesses whose disks
// are from before the log's next mandate, so that they vote without the only one that has that mandate.
func TestTheGuardiansWordCountsForNoLaterStart(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		kept := c.wordGone(ids{1}, testpool.GuardianKey)
		time.Sleep(time.Hour)
		w.kill(4)
		w.must(c.order(create(1)))

		w.kill(1)
		w.emptyDisk(2)
		w.emptyDisk(3)
		w.start(4)
		thief := w.command(testpool.HotKey)
		thief.Gone = func(ids) *poollog.Mandate { return kept }
		w.expect(thief.order(create(2)), "has not heard from op1")
	})
}

// Witness 4 says before each request that it has just started, and has the others leave the round.
func TestAWitnessCannotJamTheVoteByItsStarts(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		liar := testpool.Record(4).Member()
		c.lose = func(to id, step string) bool {
			if step == keyapi.PrepareEntry.Name || step == keyapi.CommitEntry.Name {
				time.Sleep(10 * time.Millisecond)
				jam := poollog.NewStart(w.pool, liar, testpool.Identity(4), time.Now()).Challenge()
				reader := w.command(nil)
				_, _ = ask(w.Context(), reader.linkTo(to), keyapi.AnswerChallenge, jam)
			}
			return false
		}
		c.orderMany(3)
	})
}

// A process that is resumed from a snapshot has not started, but its wall clock has stepped.
func TestAResumedSnapshotCatchesUpAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		var step atomic.Int64
		w.keepers[1] = logkeeper.New(logkeeper.Config{
			Folder: w.folders[1], Self: testpool.Record(1), Identity: testpool.Identity(1),
			Now: func() time.Time { return time.Now().Add(time.Duration(step.Load())) },
		})
		c := w.command(testpool.HotKey)
		w.must(c.GatherWitnesses(w.Context()))
		w.must(c.prepareAt(1, create(1)))
		step.Store(int64(10 * time.Second))
		w.expect(c.prepareAt(1, create(1)), notCaughtUp)
	})
}
