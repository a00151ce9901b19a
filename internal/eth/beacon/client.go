// Package beacon is a client of the standard Beacon API, and an operator's only way to the chain.
// The client does not trust its nodes. Each node must prove its network.
// Every answer is bounded in size and time, and is checked against the request.
package beacon

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Client talks to one or more beacon nodes of one network. It is safe for concurrent use.
type Client struct {
	seams        Seams
	nodeList     atomic.Pointer[[]*node] // see nodes
	nodesChanged chan struct{}           // tells Follow of a new list

	validators atomic.Pointer[validatorSet]
	changed    chan struct{} // tells Follow of new validators

	chain      atomic.Pointer[duty.Chain]
	mu         sync.Mutex
	nextNodeID int
	spec       duty.ChainSpec // from Require
}

// New returns a client of the nodes at some http or https URLs, the first being preferred. It sends nothing yet.
// A URL that ends in #headers=/path/to/file has that file's headers sent to its node.
func New(addresses ...string) (*Client, error) {
	return NewWith(Seams{Sockets: sockets.TCP, Monotonic: monotonic.Now}, addresses...)
}

// Seams are where the lab can replace a client's network and its clock. Both must be set.
type Seams struct {
	Sockets   sockets.Network
	Monotonic func() time.Duration
}

// NewWith is New on another network and clock.
func NewWith(seams Seams, addresses ...string) (*Client, error) {
	c := &Client{changed: make(chan struct{}, 1), nodesChanged: make(chan struct{}, 1)}
	c.seams = seams
	c.nodeList.Store(new([]*node))
	if err := c.listNodes(addresses); err != nil {
		return nil, err
	}
	c.validators.Store(newValidatorSet(nil))
	return c, nil
}

// hedgeDelay is how long one node's silence may hold us up: 250 ms on Ethereum.
func (c *Client) hedgeDelay() time.Duration {
	if chain := c.chain.Load(); chain != nil {
		return max(chain.Span(duty.HedgeDelay), 50*time.Millisecond)
	}
	return 250 * time.Millisecond
}

// ranked returns the nodes that answer before those that do not, and then by their heads:
// one node's head opens a slot's duties, and another may not have that block yet.
func ranked(nodes []*node) []*node {
	seen := make(map[*node]health, len(nodes))
	var answering, failing []*node
	for _, n := range nodes {
		seen[n] = n.snapshot()
		if seen[n].problem == nil {
			answering = append(answering, n)
		} else {
			failing = append(failing, n)
		}
	}
	slices.SortStableFunc(answering, func(a, b *node) int { return cmp.Compare(seen[b].head, seen[a].head) })
	return append(answering, failing...)
}

// ask returns the first good answer. Only the best node is asked, as long as that node answers promptly.
func ask[T any](ctx context.Context, c *Client, question func(context.Context, *node) (T, error)) (T, error) {
	put := func(ctx context.Context, n *node) (T, error) {
		if err := c.admit(ctx, n); err != nil {
			var none T
			return none, err
		}
		return question(ctx, n)
	}
	nodes := c.nodes()
	if len(nodes) == 1 {
		return put(ctx, nodes[0])
	}
	return hedged(ctx, ranked(nodes), c.hedgeDelay(), put)
}

// hedged asks the first node, and brings in the next whenever one fails or all so far have been silent for a moment.
// While hedged waits for a silent node, it asks the nodes that failed again.
func hedged[T any](ctx context.Context, nodes []*node, moment time.Duration, put func(context.Context, *node) (T, error)) (none T, _ error) {
	type reply struct {
		rank  int
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(nodes))
	errs, pending := make([]error, len(nodes)), make([]bool, len(nodes)) // by rank
	begin := func(rank int) {
		pending[rank] = true
		go func() {
			value, err := put(ctx, nodes[rank])
			replies <- reply{rank, value, err}
		}()
	}
	for asked := 0; slices.Contains(errs, nil); { // until each has failed
		if asked < len(nodes) {
			begin(asked)
			asked++
		}
		select {
		case <-time.After(moment):
			for rank := range asked {
				if !pending[rank] {
					begin(rank)
				}
			}
		case r := <-replies:
			errs[r.rank], pending[r.rank] = r.err, false
			if r.err != nil {
				continue
			}
			for rank, n := range nodes[:r.rank] {
				if errs[rank] == nil {
					n.markOvertaken()
				}
			}
			return r.value, nil
		}
	}
	return none, errors.Join(errs...)
}

// tell sends something to every node that is on our network.
func (c *Client) tell(ctx context.Context, send func(context.Context, *node) error) error {
	return c.each(ctx, func(ctx context.Context, n *node) error {
		if err := c.admit(ctx, n); err != nil {
			return err
		}
		return send(ctx, n)
	})
}

// each calls put for all nodes at once, and returns when one succeeds. The others get until ctx's deadline.
// Once every healthy node has failed, those that had a problem before get only a moment more.
func (c *Client) each(ctx context.Context, put func(context.Context, *node) error) error {
	nodes := c.nodes()
	if len(nodes) == 1 {
		return put(ctx, nodes[0])
	}
	type reply struct {
		err     error
		awaited bool
	}
	replies, awaited := make(chan reply, len(nodes)), 0
	for _, n := range nodes {
		healthy := n.snapshot().problem == nil
		if healthy {
			awaited++
		}
		go func() {
			ctx, cancel := outliving(ctx)
			defer cancel()
			replies <- reply{put(ctx, n), healthy}
		}()
	}
	var errs []error
	var impatient <-chan time.Time
	for range nodes {
		select {
		case r := <-replies:
			if r.err == nil {
				return nil
			}
			errs = append(errs, r.err)
			if r.awaited {
				if awaited--; awaited == 0 {
					impatient = time.After(c.hedgeDelay()) // the rest may hang, and the caller can try again
				}
			}
		case <-impatient:
			return errors.Join(errs...)
		case <-ctx.Done():
			return errors.Join(append(errs, ctx.Err())...)
		}
	}
	return errors.Join(errs...)
}

// post tells every node the same.
func (c *Client) post(ctx context.Context, r request) error {
	return c.tell(ctx, func(ctx context.Context, n *node) error { return n.post(ctx, r) })
}

// outliving returns a context with ctx's deadline, which goes on when the caller has heard enough.
func outliving(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, bounded := ctx.Deadline()
	if !bounded {
		deadline = time.Now().Add(requestTimeout)
	}
	return context.WithDeadline(context.WithoutCancel(ctx), deadline)
}
