package beacon

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	silence := f.chain.SlotLength * 7 / 4 // heads come a slot apart, give or take how late their blocks are
	var lastOpened time.Time
	for {
		pause := f.pause
		opened := func() {
			if time.Since(lastOpened) < f.chain.SlotLength {
				pause = f.timeout // each opening restarts all fetches, so a flapping stream must leave them time
			}
			lastOpened = time.Now()
			f.onLoop(ctx, func() { f.onConnect(ctx, n) })
		}
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		err := f.client.admit(bounded, n)
		cancel()
		if err == nil {
			err = n.streamHeads(ctx, f.timeout, silence, opened, func(h head) { f.hear(ctx, n, h) })
		}
		if ctx.Err() != nil {
			return
		}
		n.distrust(err)
		f.onLoop(ctx, func() { f.onLoss(n, err) })
		wait.Sleep(ctx, pause)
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

// streamHeads reports head events until the stream fails, and returns why it did.
// The stream must open within timeout, and after that must never be quiet for longer than silence.
func (n *node) streamHeads(ctx context.Context, timeout, silence time.Duration, opened func(), report func(head)) error {
	r := request{path: "/eth/v1/events?topics=head", accept: "text/event-stream", timeout: timeout}
	stream, err := n.open(ctx, r)
	if err != nil {
		return err
	}
	defer stream.close()
	stream.timeout = silence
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
