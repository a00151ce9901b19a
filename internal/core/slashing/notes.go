package slashing

import (
	"errors"
	"maps"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file lets a process keep its leaves through a stall that ends by the next slot. model/notes searches its rules.
//
// A stall may be a resumed snapshot, whose original has gone on and signed. So each process leaves a note in its memory,
// which binds the original too:
//
//  1. As a slot opens, a process that has confirmed the slot before promises to sign in no lane in that slot and the next, but
//     for the duties that it has booked. A duty that is first named under a promise is lost.
//  2. The promise counts once a slot is confirmed. No snapshot from before it gets that far unnoticed.
//  3. A booking of a block or an envelope serves for one leaf, and is then as good as none.
//  4. A start keeps a lane's leaves, if the promises hold for the lane from the last confirmed slot through the start slot.
//     They belong to one unbroken tenure, and stand for no start check. A sign of a snapshot ends them, and so does being cut off.
//  5. Another process may have such a note. So no lane signs in the slot after a start slot, unless the duty was booked
//     before a slot opened that this memory has confirmed, and that lies at most two before the duty's.
//  6. v0.3.1 does not wait so. A note reaches past its last confirmed slot only if that release cannot pass its start check by then.
//  7. A promise leaves out the reserves, and keeps none. They serve a duty that is named late, and reserve.go brings them back.

// noteReach is how many slots a promise covers. It can never rise, since earlier builds wait for only one slot.
const noteReach = 2

// notes outlives a start. It has the last confirmed slot and the later ones.
type notes struct {
	slots        map[noteID]*slotNote
	opened       duty.Slot
	confirmed    duty.Slot
	hasConfirmed bool // an open slot, since the start
}

// noteID names the lanes of one leadOf in a slot. Their duties come from the same lists of proposers.
type noteID struct {
	slot duty.Slot
	lead int
}

// progress is how far a promise or a booking binds.
type progress uint8

const (
	unbound progress = iota
	pending          // a slot has opened since, and none is confirmed yet
	firm
)

type slotNote struct {
	promise  progress
	bookings map[laneID]*booking
}

type laneID struct {
	key  xmss.PublicKey
	kind duty.Kind
}

type booking struct {
	progress
	spent bool
}

// BookLanes takes all of a slot's duties of some kinds: a block and its envelope, or what prepares for a block.
// Nothing is promised for a slot until it has been called. No booking is ever withdrawn.
func (g *Guard) BookLanes(s duty.Slot, validators []*cluster.Validator, kinds ...duty.Kind) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.notes.hasConfirmed && s < g.notes.confirmed {
		return
	}
	for _, kind := range kinds {
		id := noteID{s, leadOf(kind)}
		if g.notes.slots[id] == nil {
			g.notes.slots[id] = &slotNote{bookings: map[laneID]*booking{}}
		}
		note := g.notes.slots[id]
		for _, v := range validators {
			if lane := (laneID{v.Izar.Key, kind}); note.promise == unbound && note.bookings[lane] == nil {
				note.bookings[lane] = new(booking)
			}
		}
	}
}

// OpenSlot says that our own clock has entered a slot. Call it before the nodes are asked about that slot.
func (g *Guard) OpenSlot(s duty.Slot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := &g.notes
	if n.opened = s; s < g.firstOpen {
		return
	}
	for id, note := range n.slots {
		if n.hasConfirmed && n.confirmed+1 == s && id.slot >= s && id.slot < s+noteReach {
			note.promise = max(note.promise, pending)
		}
		for _, b := range note.bookings {
			if id.slot > s && id.slot <= s+noteReach {
				b.progress = max(b.progress, pending)
			}
		}
	}
}

// ConfirmSlot says that the slot of the last OpenSlot has begun, by the slot-begin rule.
func (g *Guard) ConfirmSlot() {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := &g.notes
	if n.opened < g.firstOpen {
		return
	}
	n.confirmed, n.hasConfirmed = n.opened, true
	maps.DeleteFunc(n.slots, func(id noteID, _ *slotNote) bool { return id.slot < n.confirmed })
	n.settle(firm)
	g.lanesFrom = max(g.lanesFrom, n.confirmed)
}

// settle ends all that is pending.
func (n *notes) settle(to progress) {
	for _, note := range n.slots {
		if note.promise == pending {
			note.promise = to
		}
		for _, b := range note.bookings {
			if b.progress == pending {
				b.progress = to
			}
		}
	}
}

// find returns how far a slot is promised for a lane, and the lane's booking in it, or nil.
func (n *notes) find(key *cluster.IzarKey, s duty.Slot, kind duty.Kind) (progress, *booking) {
	note := n.slots[noteID{s, leadOf(kind)}]
	if note == nil {
		return unbound, nil
	}
	return note.promise, note.bookings[laneID{key.Key, kind}]
}

// ErrPromised says that our own note forbids a use.
var ErrPromised = errors.New("it was named too late, as after a reorg: we had promised to use no further leaf in its slot")

// checkNotes returns why a note forbids a new use in a lane: of a reserve, or else of another leaf.
func (g *Guard) checkNotes(v *cluster.Validator, s duty.Slot, kind duty.Kind, ofReserve bool) error {
	if _, hasLane := lanes[kind]; !hasLane {
		return nil
	}
	promise, b := g.notes.find(v.Izar, s, kind)
	if promise != unbound && (b == nil || b.spent) && !ofReserve {
		return ErrPromised
	}
	if g.notesHaveLapsed(v, s) || b != nil && b.progress == firm {
		return nil
	}
	return ErrClosed
}

// notesHaveLapsed reports whether a slot lies beyond the note of any process from before our start.
func (g *Guard) notesHaveLapsed(v *cluster.Validator, s duty.Slot) bool {
	first := g.firstOpenFor(v.Operators)
	return first == 0 || s >= first+noteReach-1
}

func (n *notes) spend(key *cluster.IzarKey, s duty.Slot, kind duty.Kind) {
	if _, b := n.find(key, s, kind); b != nil && (kind == duty.KindProposal || kind == duty.KindEnvelope) {
		b.spent = true
	}
}

// keepNotedLeaves is for a start, before that forgets anything. Each tenure gets the leaves that its notes cover.
// What they were used for stays in the record.
func (g *Guard) keepNotedLeaves() {
	n := &g.notes
	if n.settle(unbound); !n.hasConfirmed {
		return // the notes of the start before still count
	}
	type notedLeaf struct {
		*tenure
		leaf  uint32
		until duty.Slot
	}
	var kept []notedLeaf
	for _, t := range g.tenures {
		for kind, lane := range lanes {
			until := g.notedUntil(t, kind)
			if until == n.confirmed {
				continue
			}
			epoch := uint64(g.chain.EpochOf(until - 1))
			leaves, _ := t.key.Layout.LaneLeaves(lane, epoch, 0) // outside its life, a key has none
			first := g.firstOpenFor(t.members)
			for _, leaf := range leaves {
				if g.has(t, first, leaf) && !t.key.Layout.IsReserve(leaf.Leaf, epoch) {
					kept = append(kept, notedLeaf{t, leaf.Leaf, until})
				}
			}
		}
	}
	for _, t := range g.tenures { // generations share the map
		clear(t.noted)
	}
	for _, k := range kept {
		k.noted[k.leaf] = k.until
	}
	n.hasConfirmed = false
}

// DropNotedLeaves follows a Close, if another process can have signed where our notes do not bind it. That is so of the
// original of a snapshot that has begun a slot, and of a copy that has run while we began slots unheard.
func (g *Guard) DropNotedLeaves() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, t := range g.tenures {
		clear(t.noted)
	}
}

// notedUntil returns the first slot, from the last confirmed one on, in which some process may sign in a lane.
func (g *Guard) notedUntil(t *tenure, kind duty.Kind) duty.Slot {
	n := &g.notes
	for s := n.confirmed; s < n.confirmed+noteReach; s++ {
		promise, b := n.find(t.key, s, kind)
		if promise != firm || b != nil && !b.spent || s > n.confirmed && g.oldProgramMaySign(t.pool, s) {
			return s
		}
	}
	return n.confirmed + noteReach
}

// viewsEndAfter is how many epochs after the first record that it cannot read v0.3.1 has no view of any start.
const viewsEndAfter = 3

// oldProgramMaySign reports whether v0.3.1 can pass its start check by a slot, if it has started in the slot before.
// With no view, it needs its peers' plans for a later epoch than that of its start.
func (g *Guard) oldProgramMaySign(pool [32]byte, s duty.Slot) bool {
	old, known := g.oldReaders[pool]
	epoch := g.chain.EpochOf(s)
	return !known || old.ReadOn || !old.ReadNothing && (epoch < old.StopIn+viewsEndAfter || s == g.chain.FirstSlot(epoch))
}

// has reports whether a tenure has a leaf, used or not. first is its first open slot.
func (g *Guard) has(t *tenure, first duty.Slot, leaf txmss.BornLeaf) bool {
	born := duty.Epoch(leaf.Born)
	if born >= t.seatedFrom && g.chain.FirstSlot(born) >= first || t.regained[leaf.Leaf] {
		return true
	}
	until, isNoted := t.noted[leaf.Leaf]
	return isNoted && first <= until
}
