package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// gloasTopics are those that a node knows only if its chain has a Gloas fork. They are in the order of their events.
var gloasTopics = []string{"execution_payload_gossip", "execution_payload_available", "execution_payload", "head_v2"}

// events streams changes of the head, and the arrival of its payload.
// Like a real node, it says nothing of the head that it had at the start, and refuses a topic that it does not know.
func (s *server) events(c *call) error {
	known := []string{"head"}
	if s.Plan.HasGloas() {
		known = append(known, gloasTopics...)
	}
	asked := c.list("topics")
	if len(asked) == 0 {
		return badRequest(errors.New("give at least one topic"))
	}
	for _, topic := range asked {
		if !slices.Contains(known, topic) {
			return badRequest(fmt.Errorf("the topic %.100q is none of %v", topic, known))
		}
	}
	topics := slices.DeleteFunc(known, func(topic string) bool { return !slices.Contains(asked, topic) })

	c.Header().Set("Content-Type", "text/event-stream")
	stream := http.NewResponseController(c.ResponseWriter)
	landed, handed := s.world.nextLanding(), s.world.handed.nextHanding(c.view.operator)
	view := c.view
	announced := map[string]string{}
	for _, topic := range topics {
		announced[topic] = s.latestEvent(view, topic)
	}
	for stream.Flush() == nil {
		select {
		case <-c.request.Context().Done():
			return nil
		case <-time.After(view.NextChange() - s.now()):
		case <-landed:
			landed = s.world.nextLanding()
		case <-handed:
			handed = s.world.handed.nextHanding(view.operator)
		}
		view = s.world.View(view.operator, s.now())
		if view.isRestarting() {
			return nil
		}
		if view.Down() {
			continue
		}
		for _, topic := range topics {
			if data := s.latestEvent(view, topic); data != "" && data != announced[topic] {
				_, _ = fmt.Fprintf(c, "event: %s\ndata: %s\n\n", topic, data) // Flush reports a failure
				announced[topic] = data
			}
		}
	}
	return nil
}

// latestEvent returns what a node has to say on a topic, as JSON. It returns "" if the node has nothing to say.
func (s *server) latestEvent(view View, topic string) string {
	head := view.Head()
	hasPayload := view.HeadHasPayload()
	var event any
	switch {
	case topic == "head":
		event = head
	case topic == "head_v2" && view.dialect().headV2FromGloas && !s.world.underGloas(head.Slot):
		return ""
	case topic == "head_v2":
		event = s.headV2(head, hasPayload, view.dialect())
	case !hasPayload, topic == "execution_payload_gossip" && view.dialect().gossipOnly && !view.payloadCameByGossip():
		return ""
	default:
		event = s.payloadEvent(topic, head)
	}
	data, _ := json.Marshal(event) // it holds only strings, roots and booleans
	return string(data)
}

// headV2 comes twice for most blocks under Gloas: with the block, and again with its payload.
// Its two roots are those of the older event, but each is named for the epoch that depends on it.
func (s *server) headV2(head HeadEvent, hasPayload bool, speaks dialect) object {
	status := "empty"
	if speaks.saysPending && head.Slot%pendingEvery == 0 {
		status = "pending"
	}
	if hasPayload || !s.world.underGloas(head.Slot) {
		status = "full"
	}
	return object{"version": s.forkName(head.Slot), "data": object{
		"slot":                         fmt.Sprint(head.Slot),
		"block":                        head.Block,
		"state":                        head.State,
		"payload_status":               status,
		"epoch_transition":             head.EpochTransition,
		"current_epoch_dependent_root": head.PreviousRoot,
		"next_epoch_dependent_root":    head.CurrentRoot,
		"execution_optimistic":         head.Optimistic,
	}}
}

// payloadEvent has the true slot and block. The builder and the payload's hash are made up.
func (s *server) payloadEvent(topic string, head HeadEvent) object {
	event := object{"slot": fmt.Sprint(head.Slot), "block_root": head.Block}
	if topic != "execution_payload_available" {
		event["builder_index"] = fmt.Sprint(uint64(ethspec.SelfBuild))
		event["block_hash"] = duty.Root(parentBlockHash(head.Block, true))
	}
	if topic == "execution_payload" {
		event["execution_optimistic"] = head.Optimistic
	}
	return event
}
