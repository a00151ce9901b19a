package poollog

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Any disk may be old, so after every start a witness may have lost its vote. This file has rule 8, by which it catches
// up before it votes again. The answers are signed, so anybody may carry them.

var (
	challengeFormat = codec.Define[Challenge]("witness challenge", 1)
	answerFormat    = codec.Define[answerStatement]("witness answer", 1)
)

// Challenge is a witness's call to the others after its start: to leave all rounds before one, and to say what they have.
type Challenge struct {
	Pool      manifest.Digest    `codec:"1,pool_id"`
	Witness   cluster.OperatorID `codec:"2,witness"`
	Round     Moment             `codec:"3,round"`
	Nonce     manifest.Digest    `codec:"4,nonce"`
	Signature manifest.Signature `codec:"5,signature"`
}

func (c Challenge) digest() manifest.Digest {
	c.Signature = manifest.Signature{}
	return manifest.Hash(challengeFormat, c)
}

// Answer is what another witness had when it had entered a Challenge's round.
type Answer struct {
	Witness   cluster.OperatorID `codec:"1,witness"`
	Head      Head               `codec:"2,head"`
	Lock      *Lock              `codec:"3,lock"` // on the entry after the head
	Signature manifest.Signature `codec:"4,signature"`
	Forbidden *Forbidden         `codec:"100,forbidden"`
	Unknown   codec.Unknown
}

type answerStatement struct {
	Challenge manifest.Digest `codec:"1,challenge_digest"`
	Head      Head            `codec:"2,head"`
	LockRound Moment          `codec:"3,lock_round"`
	Locked    manifest.Digest `codec:"4,locked_entry"`
	Forbidden *Forbidden      `codec:"100,forbidden"`
	Unknown   codec.Unknown
}

func (a *Answer) digest(to Challenge, blank bool) manifest.Digest {
	statement := answerStatement{Challenge: to.digest(), Head: a.Head, Forbidden: a.Forbidden}
	if a.Lock != nil {
		statement.LockRound, statement.Locked = a.Lock.Prepares.Round, a.Lock.Entry.Digest()
	}
	if blank {
		return manifest.Hash(blankAnswerFormat, statement)
	}
	return manifest.Hash(answerFormat, statement)
}

// Answers is what is brought to a witness that catches up.
type Answers struct {
	Answers []Answer `codec:"1,answers"`
	Gone    *Mandate `codec:"2,gone"` // see State.SaysGone
}

// Start is what a witness has heard since its start. It is never saved.
type Start struct {
	self      manifest.Member
	challenge Challenge
	floor     Moment // we vote in no earlier round, in any place of the log
	answered  map[manifest.Member]bool
	gone      map[manifest.Member]bool
	raised    map[cluster.OperatorID]time.Time // until when each witness has used up its raises of our floor
	told      tellings
	excuses   map[manifest.Member]excuse
	staying   []cluster.OperatorID // the witnesses that the entry of our last vote names, if it names any

	caughtUp bool
	blank    map[manifest.Member]bool // ourselves and those that have answered: see lostvotes.go
	lost     map[manifest.Member]bool // the blank ones that have had votes, and that the guardian has not named
}

// NewStart begins a witness's catching up. No earlier run of it can have voted after the moment given.
func NewStart(pool manifest.Digest, self manifest.Member, identity ed25519.PrivateKey, at time.Time) *Start {
	c := Challenge{Pool: pool, Witness: self.ID, Round: MomentOf(at.Add(MaxLead))}
	_, _ = rand.Read(c.Nonce[:]) // never fails
	c.Signature = manifest.Sign(identity, c.digest())
	return &Start{
		self: self, challenge: c, floor: c.Round, blank: map[manifest.Member]bool{}, excuses: map[manifest.Member]excuse{},
		answered: map[manifest.Member]bool{}, gone: map[manifest.Member]bool{}, raised: map[cluster.OperatorID]time.Time{},
	}
}

// Again is NewStart for a process that may have been resumed from a snapshot. It keeps to the rounds that it has
// entered, unless its clock was far ahead then.
func (s *Start) Again(identity ed25519.PrivateKey, now time.Time) *Start {
	again := NewStart(s.challenge.Pool, s.self, identity, now)
	if s.floor < MomentOf(now.Add(2*MaxLead)) {
		again.floor = max(again.floor, s.floor)
	}
	return again
}

// Challenge returns what the other witnesses are to answer.
func (s *Start) Challenge() Challenge { return s.challenge }

// Unheard returns the other witnesses whose answers we lack, or nil if we need no more or are no witness.
// It takes 2f+1 answers, or 2f and the guardian's word that one of the rest is gone.
// And of those and ourselves, 2f+1 must not have lost their votes.
func (s *Start) Unheard(witnesses manifest.Committee) (unheard []cluster.OperatorID) {
	needed := witnesses.Threshold()
	var excused cluster.OperatorID
	lost := 0
	for _, m := range witnesses {
		switch {
		case m == s.self && s.lost[m]:
			lost++
		case m == s.self:
		case s.lost[m]:
			needed--
			lost++
			unheard = append(unheard, m.ID) // it may catch up, and answer again
		case s.answered[m]:
			needed--
		case s.gone[m] && excused == 0:
			excused = m.ID
			needed--
		case s.gone[m]: // we do without only one, and it may be the first that is back
			unheard = cluster.Union(unheard, []cluster.OperatorID{excused, m.ID})
		default:
			unheard = append(unheard, m.ID)
		}
	}
	if needed+max(0, lost-1) <= 0 || !slices.Contains(witnesses, s.self) {
		return nil
	}
	return unheard
}

func (w Witness) isCatchingUp() bool {
	return w.Start != nil && len(w.Start.Unheard(w.Log.state.Witnesses)) > 0
}

// ErrCatchingUp refuses a vote against which there is nothing else.
var ErrCatchingUp = errors.New("we may have lost a vote before our start, and have not heard enough other witnesses since")

// checkCaughtUp is the last check before a vote.
func (w Witness) checkCaughtUp(phase Phase, b ballot) error {
	if w.Start == nil {
		return nil
	}
	if w.isCatchingUp() && !w.mayVoteEarly(phase, b) {
		var names []string
		for _, id := range w.Start.Unheard(w.Log.state.Witnesses) {
			names = append(names, w.Log.state.Operators[id].Name)
		}
		return fmt.Errorf("%w (we lack %s): see `splitkey pool gone --help`, and upgrade the pool's command if it has none",
			ErrCatchingUp, strings.Join(names, ", "))
	}
	if b.Round < w.Start.floor {
		return errors.New("a witness has started since that round began, so we have entered a later round")
	}
	return nil
}

// Standing is the log's, with how far this witness has caught up.
func (w Witness) Standing() Standing {
	standing := w.Log.Standing()
	standing.Floor = w.Start.floor
	standing.Round = max(standing.Round, standing.Floor-1) // for a writer that knows of no floor
	standing.Unheard = w.Start.Unheard(w.Log.state.Witnesses)
	standing.Lost = w.hasLostVotes() || w.hasLostEntries()
	standing.LostUntil = w.Log.notes.LostUntil
	if len(standing.Unheard) > 0 {
		standing.Challenge = new(w.Start.challenge)
	}
	return standing
}

// Each raise of our floor ends the round under way. So a witness gets a few, and then one a minute.
const (
	raisesAtOnce = 4
	raiseEvery   = time.Minute
)

// Answer enters a challenge's round for good, and says what we have. We need not have caught up ourselves.
// Nothing is saved: our own next start puts our floor past that round.
func (w Witness) Answer(c Challenge) (Answer, error) {
	l, start := w.Log, w.Start
	place := l.state.Witnesses.Place(c.Witness)
	if c.Pool != l.state.Pool || place < 0 || !l.state.Witnesses[place].Identity.Signed(c.digest(), c.Signature) {
		return Answer{}, errors.New("the challenge is not from a witness that our log has")
	}
	if c.Round > start.floor {
		now := l.now()
		if err := c.Round.checkNotAhead("the round of a witness's start", now); err != nil {
			return Answer{}, err
		}
		usedUntil := start.raised[c.Witness]
		if usedUntil.Before(now) {
			usedUntil = now
		}
		if usedUntil.Sub(now) > (raisesAtOnce-1)*raiseEvery {
			return Answer{}, errors.New("that witness has started too often: try again in a minute")
		}
		start.raised[c.Witness] = usedUntil.Add(raiseEvery)
		start.floor = c.Round
	}
	answer := Answer{Witness: w.Self.ID, Head: l.Head(), Lock: l.Standing().Lock, Forbidden: l.forbidden()}
	if w.hasLostEntries() { // our answer would hide them
		return Answer{}, errLostEntries
	}
	answer.Signature = manifest.Sign(w.Identity, answer.digest(c, w.isBlank()))
	return answer, nil
}

// CatchUp takes each answer that is sound and whose log we have, and the guardian's word. It returns why not the rest.
func (w Witness) CatchUp(brought Answers) error {
	if len(brought.Answers) > len(w.Log.state.Witnesses) {
		return errors.New("there are more answers than witnesses")
	}
	var errs []error
	for i := range brought.Answers {
		if err := w.takeAnswer(&brought.Answers[i]); err != nil {
			errs = append(errs, fmt.Errorf("the answer of operator %d: %w", brought.Answers[i].Witness, err))
		}
	}
	if brought.Gone != nil {
		errs = append(errs, w.takeGone(brought.Gone))
	}
	w.weighBlanks()
	return errors.Join(append(errs, w.noteCaughtUp())...)
}

func (w Witness) takeAnswer(a *Answer) error {
	l := w.Log
	place := l.state.Witnesses.Place(a.Witness)
	signed := func(blank bool) bool {
		return place >= 0 && l.state.Witnesses[place].Identity.Signed(a.digest(w.Start.challenge, blank), a.Signature)
	}
	blank := !signed(false)
	if blank && !signed(true) {
		return errors.New("it is no witness's answer to our present challenge")
	}
	if !l.Has(a.Head.Height, a.Head.Entry) {
		return errors.New("it has entries that we lack")
	}
	if err := l.checkForbids(a.Forbidden); err != nil {
		return err
	}
	// A lock in an earlier place is on an entry that we have, or that has lost.
	if a.Lock != nil && a.Head.Entry == l.state.Entry {
		if err := w.takeLock(a.Lock); err != nil {
			return err
		}
	}
	other := l.state.Witnesses[place]
	// A blank answer that comes late or again takes nothing from one that has counted in full.
	w.Start.blank[other] = blank && (!w.Start.answered[other] || w.Start.blank[other])
	w.Start.answered[other] = true
	return nil
}

// takeLock makes another witness's lock ours, if it is the later.
func (w Witness) takeLock(lock *Lock) error {
	l := w.Log
	digest := lock.Entry.Digest()
	if lock.Entry.Previous != l.state.Entry || lock.Prepares.Check(l.state.Witnesses, Prepare, digest) != nil {
		return errors.New("its lock is forged")
	}
	head := Head{Takeover: l.state.Takeover, Height: l.state.Height, Entry: l.state.Entry}
	notes := l.notes.clone()
	notes.OnlyTaken = w.isBlank()
	b := &notes.Ballot
	switch {
	case b.Head.AheadOf(head):
		return errors.New("our log has lost entries")
	case b.Head != head:
		*b = ballot{Head: head}
	case b.Lock != nil && b.Lock.Prepares.Round >= lock.Prepares.Round:
		return nil
	}
	b.Lock = lock
	if lock.Prepares.Round > b.Round {
		b.Round, b.Prepared = lock.Prepares.Round, digest
	}
	return l.saveNotes(notes)
}
