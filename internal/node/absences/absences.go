// Package absences reserves an operator's planned absence with its fellows, so that not too many members stop at once.
//
// An operator first raises a claim, then asks each fellow for its own, and leaves only if its committees can bear all that
// it hears of. Of any members that do so, the last to raise its claim hears of all the others. Only its owner holds a claim,
// until it stops. It is the owner's word, and nothing that signs may depend on it.
//
// Those for which the operator forwards hear of the claim too, and then count on it no longer: see package forwarder.
package absences

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Tag is the first byte of a frame about an absence. No other frame starts with it.
const Tag = 0x84

// A reservation need only last until its owner stops, since the fellows then see that it has gone.
const (
	ShortestHold = time.Minute
	LongestHold  = 15 * time.Minute
)

// maxFrame leaves room for the fields of later releases.
const maxFrame = 1024

// Format is that of a frame, after its Tag.
var Format = codec.Define[message]("absence", 1) // a frame on a link, after the byte 0x84

// message is a question, or else the sender's claim. That is sent as an answer, and whenever a reservation begins or ends.
type message struct {
	Question uint64 `codec:"1,question"` // in a question, a number that was drawn for it; otherwise 0
	Answers  uint64 `codec:"2,answers"`  // in an answer, that number; otherwise 0
	Draw     uint64 `codec:"3,draw"`     // while the sender is asking too, its own question's number; otherwise 0
	LeftMS   uint32 `codec:"4,left_ms"`  // how long its reservation lasts, or 0 for none
	Needed   bool   `codec:"100,needed"` // in an answer, that the asker is the last carrier that stays of one of the sender's detours
	Unknown  codec.Unknown
}

// Word is what a fellow has said of its own absence. The zero value says that it plans none.
type Word struct {
	Left    time.Duration // how long its reservation lasts
	Draw    uint64        // not 0 while it asks for one. The lowest goes first
	Silent  bool          // it was asked, and has not answered
	Needed  bool          // it has a detour that only we will carry
	Unaware bool          // its release reserves nothing, so it may have heard a yes of its own
}

// MayLeave reports whether the fellow cannot be counted on to stay.
func (w Word) MayLeave() bool { return w.Left > 0 || w.Draw != 0 || w.Silent }

// Words has those of several fellows.
type Words map[cluster.OperatorID]Word

// Guests are the operators for which we forward. A *forwarder.Node stands for them.
type Guests interface {
	SetLeaving(bool)             // never waits
	AwaitGuests(context.Context) // until each has heard of that
}

// Config is how a Book reaches the fellows. No function may wait.
type Config struct {
	Guests    Guests // nil if we forward for nobody
	Monotonic func() time.Duration
	// Fellows returns the peers with which we share a seat, and whether each has a link.
	Fellows func() map[cluster.OperatorID]bool
	Knows   func(peer cluster.OperatorID) bool // whether it has announced Tag
	Send    func(to cluster.OperatorID, frame []byte)
	// Needs reports whether one of our links would have no carrier without a peer, beside those that may leave. It may be nil.
	Needs func(peer cluster.OperatorID, others Words) bool
	// TellUnaware sends our profile to a fellow that does not know Tag, and may ask for its own. See Leaving.
	TellUnaware func(peer cluster.OperatorID, asks bool)
}

// Book holds our own claim, and the reservations that fellows have told us of. It is safe for concurrent use.
type Book struct {
	Config
	turns wait.Turns // of our own callers
	file  file

	mu     sync.Mutex
	asking *round // nil unless a caller has its turn
	until  time.Duration
	expiry *time.Timer
	theirs map[cluster.OperatorID]time.Duration // when each reservation ends
	askers map[cluster.OperatorID]time.Duration // until when each fellow that has asked us may yet hear a yes
}

// NewBook returns a Book with no claim.
func NewBook(cfg Config) *Book {
	return &Book{
		Config: cfg, turns: wait.NewTurns(),
		theirs: map[cluster.OperatorID]time.Duration{}, askers: map[cluster.OperatorID]time.Duration{},
	}
}

// Reserved returns how long our reservation lasts, and those that the fellows have told us of. It asks nobody.
func (b *Book) Reserved() (own time.Duration, fellows Words) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, fellows := b.Monotonic(), Words{}
	for peer, until := range b.theirs {
		if until > now {
			fellows[peer] = Word{Left: until - now}
		}
	}
	return b.left(), fellows
}

func (b *Book) left() time.Duration {
	if b.expiry == nil {
		return 0
	}
	return max(time.Millisecond, b.until-b.Monotonic()) // the timer alone ends it
}

// Leaving reports whether a peer must be told that we are not sound. That is how v0.3.1 is kept from counting on us.
func (b *Book) Leaving(peer cluster.OperatorID) bool {
	b.mu.Lock()
	claims := b.claims()
	b.mu.Unlock()
	return claims && !b.Knows(peer)
}

func (b *Book) claims() bool { return b.asking != nil || b.expiry != nil }

// tellGuests needs b.mu held, so that the end of one claim cannot overtake the next.
func (b *Book) tellGuests() {
	if b.Guests != nil {
		b.Guests.SetLeaving(b.claims())
	}
}

// Release ends our reservation, if we have one.
func (b *Book) Release() error {
	b.mu.Lock()
	held := b.expiry != nil
	if held {
		b.expiry.Stop()
		b.expiry = nil
		b.tellGuests()
	}
	b.mu.Unlock()
	if held {
		b.tellAll()
	}
	return b.save()
}

// hold begins or prolongs our reservation. It never shortens one, since the earlier yes stands.
func (b *Book) hold(span time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if span <= b.left() {
		return b.left()
	}
	var expiry *time.Timer
	expiry = time.AfterFunc(span, func() {
		b.mu.Lock()
		stands := b.expiry == expiry
		if stands {
			b.expiry = nil
			b.tellGuests()
		}
		b.mu.Unlock()
		if stands {
			b.tellAll()
		}
	})
	if b.expiry != nil {
		b.expiry.Stop()
	}
	b.expiry, b.until = expiry, b.Monotonic()+span
	b.tellGuests()
	return span
}

func (b *Book) tellAll() {
	for peer, linked := range b.Fellows() {
		switch {
		case b.Knows(peer):
			b.tell(peer, 0)
		case linked:
			b.TellUnaware(peer, false)
		}
	}
}

// isNeeded counts on no fellow that has asked before this one. So of the carriers that ask at once, the last is judged without
// all the others.
func (b *Book) isNeeded(asker cluster.OperatorID) bool {
	if b.Needs == nil {
		return false
	}
	b.mu.Lock()
	now, others := b.Monotonic(), Words{}
	b.askers[asker] = now + mostAsks*askEvery
	for _, claims := range []map[cluster.OperatorID]time.Duration{b.theirs, b.askers} {
		for peer, until := range claims {
			if until > now && peer != asker {
				others[peer] = Word{Left: until - now}
			}
		}
	}
	b.mu.Unlock()
	return b.Needs(asker, others)
}

func (b *Book) tell(peer cluster.OperatorID, question uint64) {
	m := message{Answers: question, Needed: question != 0 && b.isNeeded(peer)}
	b.mu.Lock()
	m.LeftMS = uint32(b.left().Milliseconds())
	if b.asking != nil {
		m.Draw = b.asking.draw
	}
	b.mu.Unlock()
	b.Send(peer, m.frame())
}

func (m message) frame() []byte { return Format.Append([]byte{Tag}, &m) }

// Linked forgets a peer's reservation, since it may be back from that absence. If not, it tells us again, as we tell it.
func (b *Book) Linked(peer cluster.OperatorID) {
	b.mu.Lock()
	delete(b.theirs, peer)
	holds := b.expiry != nil
	b.mu.Unlock()
	if holds && b.Knows(peer) {
		b.tell(peer, 0)
	}
}

// Frame takes a peer's frame. One that cannot be read is no answer.
func (b *Book) Frame(from cluster.OperatorID, frame []byte) {
	if len(frame) == 0 || len(frame) > maxFrame {
		return
	}
	m, err := Format.Decode(frame[1:])
	if err != nil {
		return
	}
	if m.Question != 0 {
		b.tell(from, m.Question)
		return
	}
	word := Word{Left: min(time.Duration(m.LeftMS)*time.Millisecond, LongestHold), Draw: m.Draw, Needed: m.Needed}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.theirs[from] = b.Monotonic() + word.Left
	if m.Answers == 0 && m.Draw == 0 { // it has had its yes or no
		delete(b.askers, from)
	}
	if b.asking != nil && m.Answers == b.asking.draw {
		b.asking.note(from, word)
	}
}

// HeardProfile takes a profile's coming as the answer of a fellow that does not know Tag.
func (b *Book) HeardProfile(from cluster.OperatorID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asking != nil && b.asking.words[from].Unaware {
		b.asking.note(from, Word{Unaware: true})
	}
}

func clampHold(absence time.Duration) time.Duration {
	return min(max(absence, ShortestHold), LongestHold)
}
