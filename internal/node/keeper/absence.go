package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// After an absence, a copy may have planned. No vote is made without 2f other members, so it costs next to nothing to
// hear their tokens before a plan is written.

// oldPeerWait is how long a peer may be silent about tokens before it counts as one of v0.3.0, which has none.
const oldPeerWait = time.Second

// question is how far a peer has answered our token.
type question struct {
	askedAt   time.Time
	hasTokens bool // it has given us its own
	answered  bool // since our last absence
}

func (q question) isSettled() bool {
	return q.answered || !q.hasTokens && !q.askedAt.IsZero() && time.Since(q.askedAt) >= oldPeerWait
}

func (t *Tokens) noteQuestion(peer cluster.OperatorID, change func(*question)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.questions[peer]
	change(&q)
	t.questions[peer] = q
}

// askAgain is for a worker that wakes, and may still have its links.
func (t *Tokens) askAgain() {
	t.mu.Lock()
	peers := slices.Sorted(maps.Keys(t.questions))
	t.mu.Unlock()
	for _, peer := range peers {
		t.noteQuestion(peer, func(q *question) { q.answered = false })
		t.ask(peer)
	}
}

func (t *Tokens) count(members []cluster.OperatorID, counts func(question) bool) (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, member := range members {
		if counts(t.questions[member]) {
			n++
		}
	}
	return n
}

func (t *Tokens) hasHeardEnough(members []cluster.OperatorID) bool {
	heard := t.count(members, question.isSettled)
	return heard >= 2*cluster.Tolerated(len(members))
}

// await reports whether a wait for the peers' answers is over. If it is not, the status names it until it is.
func (s *Stamps) await(isOver func() bool) bool {
	if isOver() {
		return true
	}
	s.lastWait.Store(&isOver)
	return false
}

func (s *Stamps) awaitsPeers() bool {
	isOver := s.lastWait.Load()
	return isOver != nil && !(*isOver)()
}

// NoteAbsence has the keeper's proofs rest on the peers' tokens too, until the stamp ends. Call it before Prove.
func (s *Stamps) NoteAbsence() {
	if s.link != nil && s.tokens != nil {
		s.link.Page.wasAway.Store(true)
		s.tokens.askAgain()
	}
}

func (s *Stamps) restsOnTokens() bool {
	return s.link != nil && s.tokens != nil && s.link.Page.wasAway.Load()
}

// Disproved reports whether a copy has shown since the keeper proved our start. No plan is then written until the next start.
func (s *Stamps) Disproved() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.twinned && s.restsOnTokens()
}

// MayPlanWith implements slashing.Stamper.
func (s *Stamps) MayPlanWith(members []cluster.OperatorID) bool {
	if !s.restsOnTokens() {
		return true
	}
	return s.await(func() bool { return !s.restsOnTokens() || s.tokens.hasHeardEnough(members) }) && !s.Disproved()
}
