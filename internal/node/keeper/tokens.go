package keeper

import (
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
// Only v0.3.1 sends tokens of its own. Later releases answer them.

const (
	// TokenTag begins a token's frame.
	TokenTag = 0x81

	ownToken      = 1
	returnedToken = 2
	endOfAnswer   = 3

	// successorsWait is how long a peer that has moved must be shown the token from its last place.
	successorsWait = 90 * time.Second
)

// token says that a worker of one keeper ran at some time.
type token [48]byte

func (t token) place() uint32  { return binary.BigEndian.Uint32(t[:]) }
func (t token) keeper() uint64 { return binary.BigEndian.Uint64(t[:]) }
func (t token) time() int64    { return int64(binary.BigEndian.Uint64(t[8:])) }

// Tokens serves the peers that run v0.3.1. Such a peer gives us a token as we link, and after an absence or a move it holds
// back its votes until we have answered. The answer has our last token from another keeper of that operator, which shows it
// that a copy has run. Tokens is safe for concurrent use.
type Tokens struct {
	send    func(to cluster.OperatorID, frame []byte)
	changed chan struct{}

	mu    sync.Mutex
	peers map[cluster.OperatorID]heldTokens
}

// heldTokens are a peer's last token, and its last from another keeper than that one's.
type heldTokens struct {
	last, other token
	movedAt     int64 // the time of the first token from last's place
}

// NewTokens returns Tokens that hold none.
func NewTokens(send func(cluster.OperatorID, []byte)) *Tokens {
	return &Tokens{send: send, changed: make(chan struct{}, 1), peers: map[cluster.OperatorID]heldTokens{}}
}

func frameOf(kind byte, t token) []byte { return slices.Concat([]byte{TokenTag, kind}, t[:]) }

func hasOwnToken(frame []byte) bool { return len(frame) == 2+len(token{}) && frame[1] == ownToken }

// ClockIn returns the wall clock of a frame's sender, if the frame has that sender's own token.
func ClockIn(frame []byte) (_ time.Time, isOwn bool) {
	if !hasOwnToken(frame) {
		return time.Time{}, false
	}
	return time.Unix(0, token(frame[2:]).time()), true
}

// Frame takes a frame with TokenTag, and drops one that has no token of the sender's.
func (t *Tokens) Frame(from cluster.OperatorID, frame []byte) {
	if !hasOwnToken(frame) {
		return
	}
	given := token(frame[2:])
	if other := t.hold(from, given); other != (token{}) {
		t.send(from, frameOf(returnedToken, other))
		t.send(from, frameOf(returnedToken, given)) // for a worker that hangs, and still has its link
	}
	t.send(from, frameOf(endOfAnswer, given))
}

func (t *Tokens) hold(peer cluster.OperatorID, given token) (other token) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := t.peers[peer]
	if held.last.keeper() != given.keeper() && !held.keepsOther(given) {
		held.other = held.last
	}
	if held.last.place() != given.place() {
		held.movedAt = given.time()
	}
	t.peers[peer] = heldTokens{given, held.other, held.movedAt}
	wait.Signal(t.changed)
	return held.other
}

// keepsOther reports whether a peer's new keeper must still be shown the one from before the peer's move.
// The keepers of the new place so wait as long as a single one would have.
func (h heldTokens) keepsOther(given token) bool {
	return h.other.keeper() != 0 && h.other.place() != given.place() && h.last.place() == given.place() &&
		time.Duration(given.time()-h.movedAt) < successorsWait
}
