package beacon

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const maxEvent = 16 << 10

// head is the node's announcement of a new head block.
type head struct {
	Slot         duty.Slot `json:"slot,string"`
	Block        duty.Root `json:"block"`
	PreviousRoot duty.Root `json:"previous_duty_dependent_root"`
	CurrentRoot  duty.Root `json:"current_duty_dependent_root"`
	Optimistic   bool      `json:"execution_optimistic"`
}

// stream keeps a node's event stream open, which is also its health check.
func (f *follower) stream(ctx context.Context, n *node) {
	var lastOpened time.Time
	for {
		pause := f.pause
		opened := sync.OnceFunc(func() {
			if time.Since(lastOpened) < f.chain.SlotLength {
				pause = f.timeout // each opening restarts all fetches, so a flapping stream must leave them time
			}
			lastOpened = time.Now()
			f.onLoop(ctx, func() { f.onConnect(ctx, n) })
		})
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		err := f.client.admit(bounded, n)
		cancel()
		if err == nil {
			err = f.listen(ctx, n, opened)
		}
		if ctx.Err() != nil {
			return
		}
		n.distrust(err)
		f.client.chooseForks()
		f.onLoop(ctx, func() { f.onLoss(n, err) })
		wait.Sleep(ctx, pause)
	}
}

// listen follows one event stream until the stream fails or watchQuiet gives it up, and returns why.
func (f *follower) listen(ctx context.Context, n *node, opened func()) error {
	streaming, end := context.WithCancelCause(ctx)
	heard := make(chan duty.Slot, 1) // the latest head that watchQuiet has not seen
	var watcher sync.WaitGroup
	watcher.Go(func() { end(f.watchQuiet(streaming, n, heard, opened)) })
	err := n.streamHeads(streaming, opened, func(h head) {
		select {
		case <-heard:
		default:
		}
		heard <- h.Slot
		f.hear(ctx, n, h)
	})
	err = cmp.Or(context.Cause(streaming), err)
	end(nil)
	watcher.Wait()
	return err
}

// watchQuiet returns when a quiet stream is a broken one.
//
// Quiet alone proves nothing: a slot may have no block, and most clients send keep-alives seldom or never.
// So watchQuiet asks the node for its head. The stream is broken if the node fails, or has a block that the stream did not announce.
// A good answer also counts as the stream's opening, since a node may hold even the stream's headers back until its first event.
func (f *follower) watchQuiet(ctx context.Context, n *node, heard <-chan duty.Slot, opened func()) error {
	var (
		known    = duty.Slot(maxSlot) // the head that we know of. Before the first, none counts as missed
		missed   bool
		patience = f.timeout
	)
	for {
		select {
		case <-ctx.Done():
			return nil
		case known = <-heard:
			missed, patience = false, f.chain.SlotLength*7/4 // heads come a slot apart, give or take how late their blocks are
			continue
		case <-time.After(patience):
		}
		if missed {
			return fmt.Errorf("beacon node %s: its event stream did not announce the block of slot %d", n.name, known)
		}
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		err := n.checkSync(bounded)
		cancel()
		if err != nil {
			return err
		}
		opened()
		current := n.snapshot().head
		missed, known, patience = current > known, current, f.timeout
		if missed {
			patience = f.pause // the event may be on its way
		}
	}
}

// hear passes a head on, unless the node has not verified that block, or has lost our trust since the stream opened.
func (f *follower) hear(ctx context.Context, n *node, h head) {
	bounded, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	err := f.client.admit(bounded, n)
	if err == nil && h.Optimistic {
		err = fmt.Errorf("beacon node %s: %w", n.name, errOptimistic)
	}
	n.update(func(seen *health) { seen.note(h.Slot, h.Slot, err) })
	if err != nil {
		f.trouble(ctx, err)
		return
	}
	f.onLoop(ctx, func() { f.onHead(n, h) })
}

// streamHeads reports head events until the stream fails, and returns why it did. Only ctx bounds the stream's silence.
func (n *node) streamHeads(ctx context.Context, opened func(), report func(head)) error {
	r := request{path: "/eth/v1/events?topics=head", accept: "text/event-stream", timeout: math.MaxInt64}
	stream, err := n.open(ctx, r)
	if err != nil {
		return err
	}
	defer stream.close()
	opened()
	return n.failed(r, readHeads(stream, report))
}

// readHeads parses server-sent events.
func readHeads(stream io.Reader, report func(head)) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEvent)
	var isHead bool
	var data []byte
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		switch {
		case string(field) == "event":
			isHead = string(bytes.TrimSpace(value)) == "head"
		case string(field) == "data":
			if data = append(data, value...); len(data) > maxEvent {
				return bufio.ErrTooLong
			}
		case len(lines.Bytes()) == 0:
			if isHead {
				var h head
				if err := json.Unmarshal(data, &h); err != nil {
					return fmt.Errorf("head event: %w", err)
				}
				if h.Slot > maxSlot {
					return fmt.Errorf("head event: slot %d is out of range", h.Slot)
				}
				report(h)
			}
			isHead, data = false, data[:0]
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}
