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
func (c *Client) Liveness(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]bool, error) {
	var mu sync.Mutex
	seen := map[duty.ValidatorIndex]bool{} // as live, by the nodes whose heads are too old
	live, err := askPatiently(ctx, c, func(ctx context.Context, n *node) (map[duty.ValidatorIndex]bool, error) {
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
		if chain := c.chain.Load(); chain != nil && chain.EpochOf(head) > epoch {
			return live, nil
		}
		maps.DeleteFunc(live, func(_ duty.ValidatorIndex, isLive bool) bool { return !isLive })
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(seen, live)
		return nil, errNoLaterBlock
	})
	if err != nil && !errors.Is(err, errNoLaterBlock) {
		return nil, err
	}
	answer := make(map[duty.ValidatorIndex]bool, len(indices))
	maps.Copy(answer, live)
	mu.Lock()
	defer mu.Unlock()
	maps.Copy(answer, seen)
	return answer, nil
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
