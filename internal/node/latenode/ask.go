package latenode

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// mostAsked is how many fellows are asked in a slot. It bounds our memory, and leaves room for all committees' liars.
	mostAsked = 32
	// turn is how long a fellow has before we ask the next too.
	// The first has longer, since a busy one needs over 100 ms, and each that we ask sends the whole block.
	turn, firstTurn = 50 * time.Millisecond, 150 * time.Millisecond
	// barredSlots is how long we ask nothing of a fellow whose block was false.
	barredSlots = 256

	// A node names its new head within eventLag of its answer, unless it was importing the block anyway.
	eventLag = 50 * time.Millisecond
	// We wait for gossip for shortPatience once that has overtaken a fellow, and for up to longPatience beside a slow node.
	shortPatience = 100 * time.Millisecond
	longPatience  = time.Second
)

// asking is what we remember from slot to slot.
type asking struct {
	errand      *errand
	patience    time.Duration // how long after a sighting we ask. It falls by a 64th with each errand
	barredUntil map[cluster.OperatorID]duty.Slot
	failed      map[cluster.OperatorID]bool // each was last asked in vain, so no other fellow waits for its turn
}

// errand is the search for one slot's block.
type errand struct {
	slot    duty.Slot
	sources []*source // in the order of their sightings
	timer   *time.Timer
	askedAt time.Time // of the last question
	turnEnd time.Time

	handing    *source   // whose block the node has, or has taken
	importedAt time.Time // when the node said so
	headAt     time.Time
}

type source struct {
	id        cluster.OperatorID
	sightedAt time.Time
	isAsked   bool
	pieces    [][]byte
	isSpent   bool              // its block has gone to the node, or need not
	digest    [sha256.Size]byte // of that block
	verdict   error             // why the node has not taken it
}

// Sighted says that a fellow has seen the block of the present slot.
func (c *Courier) Sighted(fellow cluster.OperatorID, slot duty.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slot <= c.headSlot || c.headRoot == (duty.Root{}) || slot < c.barredUntil[fellow] || !c.Knows(fellow) {
		return
	}
	if c.errand == nil || c.errand.slot != slot {
		c.beginErrand(slot)
	}
	if e := c.errand; len(e.sources) < mostAsked && e.sourceOf(fellow) == nil {
		e.sources = append(e.sources, &source{id: fellow, sightedAt: time.Now()})
		c.advance(e)
	}
}

func (c *Courier) beginErrand(slot duty.Slot) {
	if last := c.errand; last != nil {
		last.timer.Stop()
		c.patience = last.nextPatience(c.patience)
		for _, s := range last.sources {
			if s.isAsked && !s.hasSentAll() {
				c.failed[s.id] = true
			} else if s.isAsked {
				delete(c.failed, s.id)
			}
		}
	}
	e := &errand{slot: slot}
	e.timer = time.AfterFunc(longPatience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.advance(e)
	})
	c.errand = e
}

// nextPatience spares the links and the node what has not helped.
func (e *errand) nextPatience(last time.Duration) time.Duration {
	switch {
	case e.headAt.IsZero(), e.askedAt.IsZero():
		return last - last/64
	case e.importedAt.IsZero(): // gossip has overtaken the answer
		return min(max(2*last, shortPatience), longPatience)
	case e.headAt.Sub(e.importedAt) > eventLag:
		return min(2*e.headAt.Sub(e.handing.sightedAt), longPatience)
	}
	return 0
}

func (e *errand) sourceOf(fellow cluster.OperatorID) *source {
	if i := slices.IndexFunc(e.sources, func(s *source) bool { return s.id == fellow }); i >= 0 {
		return e.sources[i]
	}
	return nil
}

func (s *source) hasSentAll() bool {
	return len(s.pieces) > 0 && !slices.ContainsFunc(s.pieces, func(piece []byte) bool { return piece == nil })
}

// advance hands the node a block that has come, or else asks the next fellow whose time has come.
func (c *Courier) advance(e *errand) {
	if e != c.errand || e.handing != nil || !e.headAt.IsZero() {
		return
	}
	for _, s := range e.sources {
		if !s.isSpent && s.hasSentAll() {
			e.handing, s.isSpent = s, true
			go c.hand(e, c.headRoot, slices.Concat(s.pieces...))
			return
		}
	}
	for _, s := range e.sources {
		if s.isAsked {
			continue
		}
		wait := max(time.Until(s.sightedAt.Add(c.patience)), time.Until(e.turnEnd))
		if late := -wait; late > turn/2 { // we have waited for a processor, so the block or our head is likely to wait too
			wait = min(4*late, longPatience)
			e.turnEnd = time.Now().Add(wait)
		}
		if wait > 0 {
			e.timer.Reset(wait)
			return
		}
		s.isAsked, e.askedAt = true, time.Now()
		switch {
		case c.failed[s.id]:
		case e.turnEnd.IsZero():
			e.turnEnd = e.askedAt.Add(firstTurn)
		default:
			e.turnEnd = e.askedAt.Add(turn)
		}
		c.Send(s.id, message{Slot: e.slot}.frame())
	}
}

func (c *Courier) takePiece(from cluster.OperatorID, m *message) {
	e := c.errand
	if e == nil || e.slot != m.Slot || m.Pieces > mostPieces || len(m.Piece) == 0 {
		return
	}
	s := e.sourceOf(from)
	if s == nil || !s.isAsked || s.isSpent {
		return
	}
	if s.pieces == nil {
		s.pieces = make([][]byte, m.Pieces)
	}
	if m.Place < uint32(len(s.pieces)) {
		s.pieces[m.Place] = m.Piece
		c.advance(e)
	}
}

// hand bars a fellow only for what is known of its block: the node has refused that, or has taken another in its place.
func (c *Courier) hand(e *errand, parent duty.Root, signed []byte) {
	ctx, cancel := context.WithTimeout(c.ctx, nodeTimeout)
	defer cancel()
	digest := sha256.Sum256(signed)
	err := c.verdictOn(e, digest)
	if err == nil {
		err = c.Node.HandBlock(ctx, e.slot, parent, signed)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.handing.digest, e.handing.verdict = digest, err; err == nil {
		e.importedAt = time.Now()
		for _, s := range e.sources {
			if s.verdict != nil && !errors.Is(s.verdict, beacon.ErrOtherBlock) && s.digest != digest {
				c.barredUntil[s.id] = e.slot + barredSlots
			}
		}
		return
	}
	c.Log.Debug("our beacon node has not taken a fellow's block", "slot", e.slot, "peer", e.handing.id, "error", err)
	if errors.Is(err, beacon.ErrBadBlock) {
		c.barredUntil[e.handing.id] = e.slot + barredSlots
	}
	e.handing, e.turnEnd = nil, time.Now()
	c.advance(e)
}

// verdictOn returns what the node has said against the same block from another fellow, or nil.
func (c *Courier) verdictOn(e *errand, digest [sha256.Size]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range e.sources {
		if s.digest == digest && (errors.Is(s.verdict, beacon.ErrBadBlock) || errors.Is(s.verdict, beacon.ErrIgnoredBlock)) {
			return s.verdict
		}
	}
	return nil
}
