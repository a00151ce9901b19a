package beacon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file is for a node whose event stream announces blocks late or never, as it does behind a proxy that buffers.
// We then ask the node for its head many times a slot. We never ask for attestation data to find the head,
// since a node may keep its first answer for the whole slot.

// Events is how a node's event stream announces blocks.
type Events string

// What is known of a stream.
const (
	EventsUnknown Events = ""
	EventsPrompt  Events = "prompt"
	EventsLate    Events = "late"
)

// What a person is told of a stream that is late.
const (
	LateEventsCause = "announces its blocks late or never, as it does behind a proxy that buffers the event stream"
	LateEventsCure  = "In nginx, set `proxy_buffering off;` for /eth/v1/events. " +
		"In another proxy, turn buffering and compression off for that path."
)

const (
	// promptBlocks is how many blocks in a row a stream must announce in time before polling ends.
	// One would not do: the event that fills a proxy's buffer is passed on at once.
	promptBlocks = 3
	// renewalSlots is how long a late stream is kept. A proxy that was fixed keeps its old setting for an open stream.
	renewalSlots = 32
)

// errRenewal ends a stream through no fault of its node.
var errRenewal = errors.New("the event stream is due to be opened anew")

// eventGrace is how long after a node shows a block its stream may take to announce that block.
func eventGrace(c *duty.Chain) time.Duration {
	return max(c.Span(duty.RetryPause), 250*time.Millisecond)
}

// headPause is the time between two polls while a block is awaited: 100 ms on Ethereum.
func headPause(c *duty.Chain) time.Duration { return max(c.Span(duty.HeadPause), 20*time.Millisecond) }

// poll passes on each new head that the node shows when it is asked. It returns nil once the stream is prompt again.
// heard and opened are as for watchQuiet.
func (f *follower) poll(ctx context.Context, n *node, heard <-chan duty.Slot, opened func()) error {
	renewAt := time.Now().Add(renewalSlots * f.chain.SlotLength)
	known, err := f.askHeadSlot(ctx, n)
	if err != nil {
		return err
	}
	opened()
	f.passHeadOn(ctx, n, known) // this block may be older than the stream, so the stream is not judged by it

	for prompt := 0; prompt < promptBlocks; {
		if !wait.Sleep(ctx, f.untilNextPoll(known)) {
			return ctx.Err()
		}
		current, err := f.askHeadSlot(ctx, n)
		if err != nil {
			return err
		}
		if current == known {
			continue
		}
		known = current
		f.passHeadOn(ctx, n, current)
		slot, _ := f.chain.SlotAt(f.now())
		if current < slot {
			continue // the slot's own block may come at any moment, so there is no time to wait for an event
		}
		if awaitEvent(ctx, heard, current, eventGrace(f.chain)) {
			prompt++
			continue
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		prompt = 0
		f.noteLateEvents(ctx, n)
		if time.Now().After(renewAt) {
			return errRenewal
		}
	}
	n.update(func(h *health) {
		h.polled = false
		h.events = EventsPrompt
	})
	return nil
}

// untilNextPoll polls from the slot's start until the node has the slot's block, or the slot's attestations are due.
func (f *follower) untilNextPoll(head duty.Slot) time.Duration {
	now := f.now()
	slot, _ := f.chain.SlotAt(now)
	if head < slot && now.Before(f.chain.Due(slot)) {
		return headPause(f.chain)
	}
	untilNextSlot := min(f.chain.Start(slot+1).Sub(now), f.chain.SlotLength)
	return untilNextSlot + headPause(f.chain)
}

// askHeadSlot returns the slot of a node's head, unless the node is not in sync.
func (f *follower) askHeadSlot(ctx context.Context, n *node) (duty.Slot, error) {
	bounded, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if err := n.checkSync(bounded); err != nil {
		return 0, err
	}
	return n.snapshot().head, nil
}

// passHeadOn reads the header of a node's head, and passes the head on as if the stream had announced it.
// If the node gives no header, the head is passed on by its slot alone.
func (f *follower) passHeadOn(ctx context.Context, n *node, slot duty.Slot) {
	bounded, cancel := context.WithTimeout(ctx, eventGrace(f.chain))
	defer cancel()
	header, err := n.readHeader(bounded, headID)
	if err != nil {
		f.trouble(ctx, err)
		header = Header{Slot: slot}
	}
	f.hear(ctx, n, head{Slot: header.Slot, Block: header.Root, polled: true, parent: header.Parent})
}

// noteLateEvents marks a node's stream as late, and tells a person if that is news.
func (f *follower) noteLateEvents(ctx context.Context, n *node) {
	if n.snapshot().events == EventsLate {
		return
	}
	n.update(func(h *health) { h.events = EventsLate })
	f.notice(ctx, slog.LevelWarn, "beacon node %s %s. We poll for its head meanwhile. %s",
		n.name, LateEventsCause, LateEventsCure)
}

// awaitEvent reports whether a stream announces the block of a slot, or a later one, within a time.
func awaitEvent(ctx context.Context, heard <-chan duty.Slot, slot duty.Slot, within time.Duration) bool {
	timeout := time.After(within)
	for {
		select {
		case announced := <-heard:
			if announced >= slot {
				return true
			}
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// ProbeEvents waits for the next block of the client's first node, and returns how the node's stream announced it.
// It waits two slots at most, and returns EventsUnknown if no block came. chain is what Chain returned.
func (c *Client) ProbeEvents(ctx context.Context, chain *duty.Chain) (Events, error) {
	n := c.nodes()[0]
	streaming, end := context.WithCancelCause(ctx)
	defer end(nil)
	heard := make(chan duty.Slot, 1)
	go func() {
		end(n.streamEvents(streaming, func() {}, func(h head) { replace(heard, h.Slot) }, func(duty.Root) {}))
	}()

	// The stream gets a moment to open first. Its headers cannot show that, since they may be held back too.
	giveUp := time.Now().Add(2 * chain.SlotLength)
	known := duty.Slot(maxSlot)
	for time.Now().Before(giveUp) {
		if awaitEvent(streaming, heard, 0, eventGrace(chain)) {
			return EventsPrompt, nil
		}
		if err := n.checkSync(streaming); err != nil {
			return EventsUnknown, cmp.Or(context.Cause(streaming), err)
		}
		current := n.snapshot().head
		if current <= known {
			known = current
			continue
		}
		if awaitEvent(streaming, heard, current, 2*eventGrace(chain)) {
			return EventsPrompt, nil
		}
		return EventsLate, context.Cause(streaming)
	}
	return EventsUnknown, nil
}
