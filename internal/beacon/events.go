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

	"github.com/splitkey/splitkey/internal/duty"
)

const maxEvent = 16 << 10

// head is the node's announcement of a new head block.
type head struct {
	Slot         duty.Slot `json:"slot,string"`
	PreviousRoot duty.Root `json:"previous_duty_dependent_root"`
	CurrentRoot  duty.Root `json:"current_duty_dependent_root"`
	Optimistic   bool      `json:"execution_optimistic"`
}

// streamHeads reports head events until the stream fails, and returns why it did.
// It waits patience for the stream to open, and silence for each sign of life after that.
func (n *node) streamHeads(ctx context.Context, patience, silence time.Duration, opened func(), report func(head)) error {
	r := request{path: "/eth/v1/events?topics=head", accept: "text/event-stream", patience: patience}
	stream, err := n.open(ctx, r)
	if err != nil {
		return err
	}
	defer stream.close()
	stream.patience = silence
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
