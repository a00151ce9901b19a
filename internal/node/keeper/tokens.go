package keeper

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Layout: A keeper's token
//
// The frame is the tag 0x81, a kind (1; 1 is the sender's own token, 2 one that it hands back, and 3 the receiver's, which ends
// an answer), numbers that stand for the keeper's place (4) and for the keeper (4), the time in Unix nanoseconds (8), and
// an HMAC-SHA256 (32) of those that only the operator can check.
// It goes only to peers of link version 11 or later. v0.3.0 drops it.

const (
	// TokenTag begins a token's frame. On a link of a version before TokenVersion, it begins a frame of the old log.
	TokenTag = 0x81
	// TokenVersion is the first version of the links that carries tokens.
	TokenVersion = 11

	ownToken      = 1
	returnedToken = 2
	endOfAnswer   = 3
)

// token says that a worker of one keeper ran at some time.
type token [16 + sha256.Size]byte

func (t token) keeper() uint64 { return binary.BigEndian.Uint64(t[:]) }
func (t token) time() int64    { return int64(binary.BigEndian.Uint64(t[8:])) }

// Tokens shows a worker that a copy of its operator has run, although the two never ran at once.
//
// Each worker gives each peer a token as they link. The peer answers with the last token that it has from another keeper of
// that operator. No peer can forge one, so one peer's is enough. Tokens is safe for concurrent use.
type Tokens struct {
	stamps *Stamps
	key    [32]byte
	now    func() time.Time
	send   func(to cluster.OperatorID, frame []byte)

	changed chan struct{}

	mu        sync.Mutex
	peers     map[cluster.OperatorID]heldTokens
	questions map[cluster.OperatorID]question
}

// heldTokens are a peer's last token, and its last from another keeper than that one's.
type heldTokens struct {
	last, other token
	movedAt     int64 // the time of the first token from last's place
}

// NewTokens must be called before the first proof. Its place is from PlaceOf, and its clock is the wall clock.
func NewTokens(s *Stamps, identity ed25519.PrivateKey, place string, now func() time.Time, send func(cluster.OperatorID, []byte)) *Tokens {
	key := derive(identity, "token")
	if s.link != nil {
		s.link.Page.number.CompareAndSwap(0, drawNumber(key, place))
		s.link.Page.since.CompareAndSwap(0, now().UnixNano())
		s.beginsAnew = func() {
			s.link.Page.since.Store(now().UnixNano())
			s.link.Page.wasAway.Store(false)
		}
	}
	s.tokens = &Tokens{
		stamps: s, key: key, now: now, send: send,
		changed: make(chan struct{}, 1), peers: map[cluster.OperatorID]heldTokens{}, questions: map[cluster.OperatorID]question{},
	}
	return s.tokens
}

func (t *Tokens) seal(keeper uint64, at int64) token {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, keeper), uint64(at))
	mac := hmac.New(sha256.New, t.key[:])
	mac.Write(b)
	return token(mac.Sum(b))
}

func frameOf(kind byte, t token) []byte { return slices.Concat([]byte{TokenTag, kind}, t[:]) }

// Linked takes a new link, before any of its frames. The peer may now run another release.
func (t *Tokens) Linked(peer cluster.OperatorID) {
	t.noteQuestion(peer, func(q *question) { *q = question{answered: q.answered} })
	t.ask(peer)
}

// ask gives a peer our token. With no keeper, its number is 0.
func (t *Tokens) ask(peer cluster.OperatorID) {
	var keeper uint64
	if link := t.stamps.link; link != nil {
		keeper = link.Page.number.Load()
	}
	t.noteQuestion(peer, func(q *question) { q.askedAt = time.Now() })
	t.send(peer, frameOf(ownToken, t.seal(keeper, t.now().UnixNano())))
}

// Frame takes a frame with TokenTag, and drops one that is no token's.
func (t *Tokens) Frame(from cluster.OperatorID, frame []byte) {
	switch {
	case len(frame) != 2+len(token{}):
	case frame[1] == ownToken:
		t.noteQuestion(from, func(q *question) { q.hasTokens = true })
		if other := t.hold(from, token(frame[2:])); other != (token{}) {
			t.send(from, frameOf(returnedToken, other))
			t.send(from, frameOf(returnedToken, token(frame[2:]))) // for a worker that hangs, and still has its link
		}
		t.send(from, frameOf(endOfAnswer, token(frame[2:])))
	case frame[1] == endOfAnswer:
		t.noteQuestion(from, func(q *question) { q.answered = true })
	case frame[1] == returnedToken:
		t.hearReturned(token(frame[2:]))
	}
}

func (t *Tokens) hold(peer cluster.OperatorID, given token) (other token) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.peers[peer]
	if held.last.keeper() != given.keeper() && !held.keepsOther(given) {
		held.other = held.last
	}
	if placeIn(held.last.keeper()) != placeIn(given.keeper()) {
		held.movedAt = given.time()
	}
	t.peers[peer] = heldTokens{given, held.other, held.movedAt}
	wait.Signal(t.changed)
	return held.other
}

// hearReturned heeds a token of another keeper of ours. One from the time that our stamp stands for shows a copy.
func (t *Tokens) hearReturned(returned token) {
	link, sealed := t.stamps.link, t.seal(returned.keeper(), returned.time())
	isOurs := link != nil && hmac.Equal(sealed[:], returned[:])
	if !isOurs || returned.keeper() == link.Page.number.Load() {
		return
	}
	if placeIn(returned.keeper()) != placeIn(link.Page.number.Load()) {
		link.Page.hasMoved.Store(true)
	}
	if link.Page.since.Load() < returned.time() && returned.time() <= t.now().Add(largestStep).UnixNano() {
		t.stamps.NoteTwin()
	}
}
