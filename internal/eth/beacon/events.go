package beacon

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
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

	payload string // payloadEmpty or payloadFull, or empty if the node has not said

	// A head that was found by polling has no dependent roots, but names its parent.
	polled bool
	parent duty.Root
}

// The statuses of a head's payload.
const (
	payloadEmpty = "empty"
	payloadFull  = "full"
)

// The topics that announce a head. The second also has the status of the head's payload, and is sent again when the
// payload comes. Nodes that are older than Gloas refuse it, and Nimbus takes it but sends it only from Gloas on.
const (
	headTopic   = "head"
	headV2Topic = "head_v2"
)

// envelopeTopic announces a payload's envelope as it comes, before its blobs have or it has been run.
const envelopeTopic = "execution_payload_gossip"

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
		if errors.Is(err, errRenewal) {
			continue
		}
		n.distrust(err)
		f.client.chooseForks()
		f.onLoop(ctx, func() { f.onLoss(n, err) })
		wait.Sleep(ctx, pause)
	}
}

// listen follows one event stream until the stream fails or watch gives it up, and returns why.
func (f *follower) listen(ctx context.Context, n *node, opened func()) error {
	streaming, end := context.WithCancelCause(ctx)
	heard := make(chan duty.Slot, 1) // the latest head that watch has not seen
	var watcher sync.WaitGroup
	watcher.Go(func() { end(f.watch(streaming, n, heard, opened)) })
	err := n.streamEvents(streaming, opened, func(h head) {
		n.arrivals.noteHead(h.Block, f.now())
		replace(heard, h.Slot)
		if f.noteEvent(n, h) {
			f.hear(ctx, n, h)
		}
	}, func(block duty.Root) { n.arrivals.noteEnvelope(block, f.now()) })
	n.arrivals.loseStream()
	err = cmp.Or(context.Cause(streaming), err)
	end(nil)
	watcher.Wait()
	return err
}

// replace puts a slot into a channel that has room for one, in place of the last. The channel has one writer.
func replace(latest chan duty.Slot, slot duty.Slot) {
	select {
	case <-latest:
	default:
	}
	latest <- slot
}

// noteEvent notes what an event shows of its stream, and reports whether the event is news.
// While we poll, only a block later than the known head is news. A proxy lets go of the known head's event
// just as the next block comes, and that event could overtake the poll that finds the next block.
func (f *follower) noteEvent(n *node, h head) (news bool) {
	slot, _ := f.chain.SlotAt(f.now())
	n.update(func(seen *health) {
		news = !seen.polled || h.Slot > seen.head
		if !seen.polled && h.Slot >= slot {
			seen.events = EventsPrompt
		}
	})
	return news
}

// watch returns why a stream should be given up.
// If the last stream missed a block, watch polls until this one is prompt.
func (f *follower) watch(ctx context.Context, n *node, heard <-chan duty.Slot, opened func()) error {
	if n.snapshot().polled {
		if err := f.poll(ctx, n, heard, opened); err != nil {
			return err
		}
	}
	return f.watchQuiet(ctx, n, heard, opened)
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
			missed = false
			patience = f.chain.Span(duty.QuietStream)
			slot, _ := f.chain.SlotAt(f.now())
			if known+1 == slot {
				patience = f.pause // a proxy may hold each event back until the next one comes
			}
			continue
		case <-time.After(patience):
		}
		if missed {
			n.update(func(h *health) {
				h.polled = true
				if h.events == EventsPrompt {
					h.events = EventsUnknown
				}
			})
			return fmt.Errorf("beacon node %s: its event stream did not announce the block of slot %d", n.name, known)
		}
		current, err := f.askHeadSlot(ctx, n)
		if err != nil {
			return err
		}
		opened()
		missed, known, patience = current > known, current, f.timeout
		if missed {
			patience = f.pause // the event may be on its way
		}
	}
}

// hear passes a head on, unless the node has not verified that block, is not in sync, or has lost our trust since the stream opened.
func (f *follower) hear(ctx context.Context, n *node, h head) {
	h = n.noteHead(ctx, h)
	bounded, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	err := f.client.admit(bounded, n)
	present, _ := f.chain.SlotAt(f.now())
	switch seen := n.snapshot(); {
	case err != nil:
	case h.Optimistic:
		err = fmt.Errorf("beacon node %s: %w", n.name, errOptimistic)
	case h.Slot+1 < min(seen.syncingTo, present): // an old block, on whose word nothing is signed
	case seen.outOfSync: // a block does not take that back
		err = n.checkSync(bounded)
	}
	n.update(func(seen *health) { seen.note(h.Slot, h.Slot, err) })
	if err != nil {
		f.trouble(ctx, err)
		return
	}
	f.onLoop(ctx, func() { f.onHead(n, h) })
}

// streamEvents reports heads, and the blocks whose envelopes come, until the stream fails. It returns why that did.
// Only ctx bounds the stream's silence. A node that refuses a topic is asked for less.
func (n *node) streamEvents(ctx context.Context, opened func(), report func(head), enveloped func(duty.Root)) error {
	choices := []string{headTopic}
	if slices.ContainsFunc(n.snapshot().forks, func(f duty.Fork) bool { return f.Rules().SeparatePayload }) {
		const and = "&topics="
		choices = []string{
			headV2Topic + and + envelopeTopic + and + headTopic, headV2Topic + and + envelopeTopic,
			headV2Topic + and + headTopic, headV2Topic, headTopic,
		}
	}
	var r request
	var stream *timedResponse
	var err error
	for _, topics := range choices {
		r = eventsRequest(topics)
		if stream, err = n.open(ctx, r); !refusedWith(err, http.StatusBadRequest) {
			break
		}
	}
	if err != nil {
		return err
	}
	defer stream.close()
	opened()
	return n.failed(r, readEvents(stream, report, enveloped))
}

func eventsRequest(topic string) request {
	return request{
		path: "/eth/v1/events?topics=" + topic, accept: "text/event-stream",
		limit: math.MaxInt64, timeout: math.MaxInt64,
	}
}

// readEvents parses server-sent events. It reports the older kind of head only until the stream shows that it has the newer.
func readEvents(stream io.Reader, report func(head), enveloped func(duty.Root)) error {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEvent)
	var topic string
	var data []byte
	var hasV2 bool
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(":"))
		switch {
		case string(field) == "event":
			topic = string(bytes.TrimSpace(value))
		case string(field) == "data":
			if data = append(data, value...); len(data) > maxEvent {
				return bufio.ErrTooLong
			}
		case len(lines.Bytes()) == 0:
			hasV2 = hasV2 || topic == headV2Topic
			if topic == headV2Topic || topic == headTopic && !hasV2 {
				h, err := parseHeadEvent(topic, data)
				if err != nil {
					return fmt.Errorf("head event: %w", err)
				}
				if h.Slot > maxSlot {
					return fmt.Errorf("head event: slot %d is out of range", h.Slot)
				}
				report(h)
			}
			if block, named := parseEnvelopeEvent(topic, data); named {
				enveloped(block)
			}
			topic = ""
			data = data[:0]
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// parseEnvelopeEvent passes over an event that it cannot read, which must not cost us the stream's heads.
func parseEnvelopeEvent(topic string, data []byte) (block duty.Root, named bool) {
	var event struct {
		Block duty.Root `json:"block_root"`
	}
	named = topic == envelopeTopic && json.Unmarshal(data, &event) == nil && event.Block != duty.Root{}
	return event.Block, named
}

func parseHeadEvent(topic string, data []byte) (h head, err error) {
	if topic == headTopic {
		err = json.Unmarshal(data, &h)
		return h, err
	}
	var event struct {
		Data struct {
			head
			ThisEpochRoot duty.Root `json:"current_epoch_dependent_root"`
			NextEpochRoot duty.Root `json:"next_epoch_dependent_root"`
			PayloadStatus string    `json:"payload_status"`
		}
	}
	if err := json.Unmarshal(data, &event); err != nil {
		return head{}, err
	}
	h = event.Data.head
	h.PreviousRoot = event.Data.ThisEpochRoot
	h.CurrentRoot = event.Data.NextEpochRoot
	// Any other status, such as Teku's "pending", says nothing of the payload. The head counts even so.
	if status := event.Data.PayloadStatus; status == payloadEmpty || status == payloadFull {
		h.payload = status
	}
	return h, nil
}
