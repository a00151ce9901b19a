package beacon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// LivenessAdvice says how to make a node answer liveness requests.
const LivenessAdvice = "start Teku with --beacon-liveness-tracking-enabled=true or Grandine with --track-liveness, " +
	"or add a beacon node that answers them"

// ErrNoLiveness means that a node is set up to refuse liveness requests, so that asking again will not help.
var ErrNoLiveness = errors.New("the node refuses liveness requests, " +
	"which the doppelganger check of an imported key needs: " + LivenessAdvice)

// Liveness says of each validator whether the chain saw it at work in an epoch: the current one, or the one before.
// The doppelganger check rests on this answer, so only a node that is in sync is believed.
//
// A node that has lost its peers may still call itself in sync, and sees nobody at work. So "not live" counts only
// from a node whose head is in a later epoch. If there is no such node, the answer has only the live validators.
// It leaves out one that only a spare calls live, until the first node has such a head or has fallen behind.
func (c *Client) Liveness(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]bool, error) {
	var mu sync.Mutex
	var answers []*livenessAnswer // in the order in which the nodes were asked
	conclusive, err := askPatiently(ctx, c, func(ctx context.Context, n *node) (map[duty.ValidatorIndex]bool, error) {
		answer := new(livenessAnswer)
		mu.Lock()
		answers = append(answers, answer)
		mu.Unlock()
		if err := n.checkSync(ctx); err != nil {
			return nil, err
		}
		head := n.snapshot().head // from before the answer, which a later head would not vouch for
		live := make(map[duty.ValidatorIndex]bool, len(indices))
		for chunk := range slices.Chunk(indices, idsAtOnce) {
			if err := n.readLiveness(ctx, epoch, chunk, live); err != nil {
				return nil, err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		*answer = livenessAnswer{head, live}
		if chain := c.chain.Load(); chain == nil || chain.EpochOf(head) <= epoch {
			return nil, errNoLaterBlock
		}
		return live, nil
	})
	if err != nil && !errors.Is(err, errNoLaterBlock) {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	return joinLiveness(conclusive, answers), nil
}

// livenessAnswer is what one node has said. It is zero if the node has not answered.
type livenessAnswer struct {
	head duty.Slot
	live map[duty.ValidatorIndex]bool
}

// stuckSlots is how far a node's head lies behind a spare's when we stop waiting for its word on liveness.
const stuckSlots = 4

func joinLiveness(conclusive map[duty.ValidatorIndex]bool, answers []*livenessAnswer) map[duty.ValidatorIndex]bool {
	joined := make(map[duty.ValidatorIndex]bool, len(conclusive))
	maps.Copy(joined, conclusive)
	var first *livenessAnswer
	for _, answer := range answers {
		if first == nil || first.live == nil {
			first = answer
		}
		isBelieved := answer == first || answer.head >= first.head+stuckSlots
		for index, isLive := range answer.live {
			if isLive && (isBelieved || first.live[index]) {
				joined[index] = true
			} else if isLive {
				delete(joined, index)
			}
		}
	}
	return joined
}

var errNoLaterBlock = errors.New("the node has no block after that epoch")

func (n *node) readLiveness(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, live map[duty.ValidatorIndex]bool,
) error {
	r := request{path: fmt.Sprintf("/eth/v1/validator/liveness/%d", epoch), body: encode(numbers(indices))}
	entries, err := callForData[[]struct {
		Index duty.ValidatorIndex `json:"index,string"`
		Live  *bool               `json:"is_live"`
	}](ctx, n, r)
	if refusesLiveness(err) {
		n.update(func(h *health) { h.noLiveness = true })
		return fmt.Errorf("beacon node %s: %w", n.name, ErrNoLiveness)
	} else if err != nil {
		return err
	}
	n.update(func(h *health) { h.noLiveness = false })
	for _, e := range entries {
		if e.Live != nil && slices.Contains(indices, e.Index) {
			live[e.Index] = live[e.Index] || *e.Live
		}
	}
	for _, index := range indices {
		if _, told := live[index]; !told { // silence must not pass for absence
			return n.failed(r, fmt.Errorf("the answer says nothing of validator %d", index))
		}
	}
	return nil
}

// refusesLiveness tells a node's setting from a passing failure. Teku refuses with status 400 and Grandine with 500, so their words count.
// A provider refuses an endpoint that it does not sell.
func refusesLiveness(err error) bool {
	r, refused := errors.AsType[*refusal](err)
	notOffered := []int{
		http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented,
	}
	return refused && (slices.Contains(notOffered, r.status) || bytes.Contains(r.text, []byte("liveness tracking")))
}

// anyValidator is one that every chain has.
var anyValidator = []duty.ValidatorIndex{0}

// ProbeLiveness sends a liveness request of no consequence for the current epoch, to learn whether any node answers.
func (c *Client) ProbeLiveness(ctx context.Context, epoch duty.Epoch) error {
	_, err := c.Liveness(ctx, epoch, anyValidator)
	return err
}

// probeLiveness learns whether a node answers liveness requests, so that a refusal is known before a key is imported.
func (f *follower) probeLiveness(ctx context.Context, n *node) {
	bounded, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	slot, _ := f.chain.SlotAt(f.now())
	known := n.snapshot().noLiveness
	err := n.readLiveness(bounded, f.chain.EpochOf(slot), anyValidator, map[duty.ValidatorIndex]bool{})
	if errors.Is(err, ErrNoLiveness) && !known {
		f.notice(ctx, slog.LevelWarn, "%v", err)
	}
}

// NoLiveness reports whether a node refuses liveness requests, and every other node refuses them too or is failing.
func (c *Client) NoLiveness() (refused bool) {
	for _, n := range c.nodes() {
		h := n.snapshot()
		if !h.noLiveness && h.problem == nil {
			return false
		}
		refused = refused || h.noLiveness
	}
	return refused
}
