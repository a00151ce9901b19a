package poollog_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (r *replica) witness(id cluster.OperatorID) Witness {
	return Witness{Log: r.Log, Self: r.State().Operators[id].Member(), Identity: identities[id]}
}

var identities = func() map[cluster.OperatorID][]byte {
	keys := map[cluster.OperatorID][]byte{}
	for _, id := range testpool.IDs(1, 8) {
		keys[id] = testpool.Identity(id)
	}
	return keys
}()

// prepare and commit restart the witness afterwards, so every rule is shown to hold from its disk.
func (r *replica) prepare(round Moment, entry Entry, earlier *Quorum) error {
	defer r.restart()
	_, err := r.witness(1).Prepare(Proposal{round, entry, earlier})
	return err
}

func (r *replica) commit(round Moment, entry Entry) error {
	defer r.restart()
	_, err := r.witness(1).Commit(Lock{entry, *prepared(round, entry)})
	return err
}

// judge asks witness 1 to prepare a change, in a fresh round.
func (r *replica) judge(change Change) error {
	entry := oldlog.Next(r.State(), change)
	entry.HotKey = r.HotKeyNotice()
	return r.prepare(r.Standing().Round+1, entry, nil)
}

func prepared(round Moment, entry Entry) *Quorum {
	return new(oldlog.Votes(Prepare, round, entry, 2, 3, 4))
}

func (r *replica) rivals() (a, b Entry) {
	a = oldlog.Next(r.State(), r.mandate(oldlog.Import(theKey, firstFour)))
	b = oldlog.Next(r.State(), r.mandate(oldlog.Import(theKey, otherFour)))
	return a, b
}

func TestAWitnessPreparesOneEntryInARoundAndNeverGoesBack(t *testing.T) {
	r := newReplica(t)
	a, b := r.rivals()
	r.must(r.prepare(5, a, nil))
	r.must(r.prepare(5, a, nil))
	expect(t, r.prepare(5, b, nil), "another entry in this round")
	expect(t, r.prepare(4, a, nil), "later round")
	expect(t, r.commit(4, a), "later round")
	r.must(r.prepare(6, b, nil))
	r.must(r.commit(8, a))
	expect(t, r.prepare(7, a, nil), "later round")
}

func TestAWitnessCommitsOnlyOnAQuorumOfPrepares(t *testing.T) {
	r := newReplica(t)
	a, b := r.rivals()
	for _, prepares := range []Quorum{
		oldlog.Votes(Prepare, 5, a, 1, 2),
		oldlog.Votes(Prepare, 5, a, 1, 2, 5),
		oldlog.Votes(Commit, 5, a, 1, 2, 3),
		*prepared(5, b),
	} {
		if _, err := r.witness(1).Commit(Lock{a, prepares}); err == nil {
			t.Errorf("it commits on %+v", prepares)
		}
	}
	_, err := r.witness(5).Commit(Lock{a, *prepared(5, a)})
	expect(t, err, "no witness")
}

func TestOnlyLaterPreparesFreeALockedWitness(t *testing.T) {
	r := newReplica(t)
	a, b := r.rivals()
	r.must(r.commit(5, a))
	expect(t, r.prepare(9, b, nil), "locked")
	expect(t, r.prepare(9, b, prepared(4, b)), "locked")
	expect(t, r.prepare(9, b, prepared(5, b)), "locked")
	expect(t, r.prepare(9, b, prepared(6, a)), "forged")
	r.must(r.prepare(9, a, nil))
	if lock := r.Standing().Lock; lock == nil || lock.Entry.Digest() != a.Digest() {
		t.Errorf("it shows the lock %+v", lock)
	}
	r.must(r.prepare(10, b, prepared(6, b)))
}

func TestAWitnessDoesNotJudgeAgainWhatAQuorumHasPrepared(t *testing.T) {
	r := newReplica(t)
	policy := &PoolPolicy{From: 12, Policy: r.definition.Policy}
	entry := oldlog.Next(r.State(), r.mandate(Order{Policy: policy}))
	r.now = r.now.Add(testpool.Epoch)
	expect(t, r.prepare(5, entry, nil), "comes too late")
	r.must(r.prepare(5, entry, prepared(4, entry)))
}

func TestAWitnessGoesByItsOwnClock(t *testing.T) {
	r := withKey(t)
	r.order(reshare(1, otherFour))
	policy := func(from duty.Epoch) Change { return r.mandate(Order{Policy: &PoolPolicy{from, r.definition.Policy}}) }
	own := func(from duty.Epoch) Change { return r.mandate(Order{OwnPolicy: &ValidatorsPolicy{From: from}}) }
	vouch := func(epoch duty.Epoch) Change { return r.mandate(Order{Vouch: &Vouch{epoch}}) }
	expect(t, r.judge(Change{Sharings: outcome(1, 2, 12)}), "beyond the next epoch")
	expect(t, r.judge(Change{Sharings: outcome(1, 2, 900_000_000)}), "beyond the next epoch")
	expect(t, r.judge(policy(11)), "comes too late")
	expect(t, r.judge(own(11)), "comes too late")
	expect(t, r.judge(vouch(11)), "has not begun")
	for _, change := range []Change{{Sharings: outcome(1, 2, 11)}, policy(12), own(12), vouch(10)} {
		r.must(r.judge(change))
	}
	entry := oldlog.Next(r.State(), vouch(10))
	expect(t, r.prepare(MomentOf(r.now.Add(MaxLead))+1, entry, nil), "over a minute ahead")
	r.must(r.prepare(MomentOf(r.now.Add(MaxLead)), entry, nil))
}

func TestAWitnessThatCannotSaveDoesNotVote(t *testing.T) {
	r := newReplica(t)
	a, _ := r.rivals()
	r.disk.Err = errors.New("the disk is full")
	expect(t, r.prepare(5, a, nil), "the disk is full")
	expect(t, r.commit(5, a), "the disk is full")
	r.refuses(a.Change, "the disk is full")
}

func TestAWitnessWhoseEntriesAreLostDoesNotVoteOnThemAgain(t *testing.T) {
	r := newReplica(t)
	a, b := r.rivals()
	r.change(a.Change)
	r.must(r.judge(Change{Sharings: outcome(0, 1, 3)}))
	r.disk.Entries = nil
	r.restart()
	expect(t, r.prepare(9, b, nil), "lost entries")
}

// history is a vote among real witnesses, in which an adversary sends any request to any witness at any time.
type history struct {
	rng      *rand.Rand
	honest   map[cluster.OperatorID]*replica
	liars    ids // they sign everything
	quorum   int
	entries  []Entry
	votes    map[voted][]Vote
	unlocked bool // a locked witness has prepared another entry
}

type voted struct {
	phase Phase
	round Moment
	entry int
}

func (h *history) note(key voted, vote Vote, err error) {
	if err == nil && !slices.Contains(h.votes[key], vote) {
		h.votes[key] = append(h.votes[key], vote)
	}
}

func (h *history) hasQuorum(key voted) bool { return len(h.votes[key])+len(h.liars) >= h.quorum }

func (h *history) prepares(round Moment, entry int) *Quorum {
	key := voted{Prepare, round, entry}
	if !h.hasQuorum(key) {
		return nil
	}
	quorum := oldlog.Votes(Prepare, round, h.entries[entry], h.liars...)
	quorum.Votes = append(quorum.Votes, h.votes[key]...)
	return &quorum
}

// step sends one request to some of the witnesses.
func (h *history) step(latest Moment) {
	round := max(1, latest-Moment(h.rng.IntN(2)))
	entry := h.rng.IntN(len(h.entries))
	earlier := h.prepares(1+Moment(h.rng.Uint64N(uint64(round))), entry)
	present := h.prepares(round, entry)
	for id := range cluster.OperatorID(8) {
		r := h.honest[id]
		if r == nil || h.rng.IntN(4) == 0 {
			continue
		}
		if present != nil {
			vote, err := r.witness(id).Commit(Lock{h.entries[entry], *present})
			h.note(voted{Commit, round, entry}, vote, err)
			continue
		}
		lock := r.Standing().Lock
		vote, err := r.witness(id).Prepare(Proposal{round, h.entries[entry], earlier})
		h.note(voted{Prepare, round, entry}, vote, err)
		h.unlocked = h.unlocked || err == nil && lock != nil && lock.Entry.Digest() != h.entries[entry].Digest()
		r.restart()
	}
}

func TestNoScheduleDecidesTwoEntries(t *testing.T) {
	seven := oldlog.Definition(8, func(d *manifest.PoolDefinition) { d.Witnesses = testpool.IDs(1, 7) })
	decided, unlocked := 0, 0
	for seed := range uint64(150) {
		h := &history{rng: rand.New(rand.NewPCG(seed, 0)), votes: map[voted][]Vote{}}
		h.honest = map[cluster.OperatorID]*replica{}
		definition := usualDefinition
		if seed%5 == 0 {
			definition = seven
		}
		f := cluster.Tolerated(len(definition.Witnesses))
		h.liars = definition.Witnesses[:f]
		h.quorum = 2*f + 1
		for _, id := range definition.Witnesses[f:] {
			r := &replica{t: t, definition: definition, disk: new(oldlog.Disk), now: testpool.Genesis.Add(time.Hour)}
			r.restart()
			h.honest[id] = r
		}
		a, b := h.honest[4].rivals()
		h.entries = []Entry{a, b}
		for step := range Moment(16) {
			h.step(1 + step/2)
		}
		winners := map[int]bool{}
		for key := range h.votes {
			if key.phase == Commit && h.hasQuorum(key) {
				winners[key.entry] = true
			}
		}
		if len(winners) > 1 {
			t.Fatalf("seed %d decides both entries", seed)
		}
		decided += len(winners)
		if h.unlocked {
			unlocked++
		}
	}
	t.Logf("%d histories decide, and %d free a lock", decided, unlocked)
	if decided < 50 || unlocked == 0 {
		t.Errorf("only %d histories decide, and %d free a lock", decided, unlocked)
	}
}
