// Package beacon is a client of the standard Beacon API, and an operator's only way to the chain.
// The client does not trust its nodes. Each node must prove its network.
// Every answer is bounded in size and time, and is checked against the request.
package beacon

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Client talks to one or more beacon nodes of one network. It is safe for concurrent use.
type Client struct {
	seams        Seams
	nodeList     atomic.Pointer[[]*node] // see nodes
	nodesChanged chan struct{}           // tells Follow of a new list
	backInSync   chan struct{}           // tells Follow of a node that has caught up

	wall atomic.Pointer[func() time.Time] // Follow's clock, once Follow runs

	validators atomic.Pointer[validatorSet]
	izarKeys   atomic.Pointer[IzarKeys] // from KnowIzarKeys
	changed    chan struct{}            // tells Follow of new validators

	blockBuilt  chan struct{} // tells Follow that a node has given us a block
	builtBefore atomic.Uint64 // the slot after the last such block

	preferences      keptPreferences
	builderKeys      atomic.Pointer[[]tbls.PublicKey] // of the active builders, as a node last listed them
	buildersListedIn atomic.Uint64                    // the slot of the last refreshBuilderKeys

	refused sync.Map // for each kind, the last duty for which Refused holds

	heldIzarKey atomic.Pointer[func(tbls.PublicKey) *xmss.PublicKey] // from UseHeldIzarKeys

	statuses atomic.Pointer[map[duty.ValidatorIndex]ValidatorStatus] // the unusual ones, as of Follow's last review
	// syncSeats has those of them that have ended, and still sit in a sync committee.
	syncSeats atomic.Pointer[map[duty.ValidatorIndex]bool]

	omissions       omissions
	payloadDeadline atomic.Pointer[payloadDeadline] // of the last slot that was asked about

	takesAnyFork bool // from TakeAnyNodesForks
	isPatient    bool // from AwaitExecution
	hasAwaited   atomic.Bool

	chain      atomic.Pointer[duty.Chain]
	mu         sync.Mutex
	nextNodeID int
	spec       duty.ChainSpec // from Require
	fellows    FellowsForks   // from HeedFellows
}

// New returns a client of the nodes at some http or https URLs, the first being preferred. It sends nothing yet.
// A URL that ends in #headers=/path/to/file has that file's headers sent to its node.
func New(addresses ...string) (*Client, error) { return NewWith(System, addresses...) }

// System is this machine's network and clock.
var System = Seams{Sockets: sockets.TCP, Monotonic: monotonic.Now}

// Seams are where the lab can replace a client's network and its clock. Both must be set.
type Seams struct {
	Sockets   sockets.Network
	Monotonic func() time.Duration
}

// NewWith is New on another network and clock.
func NewWith(seams Seams, addresses ...string) (*Client, error) {
	c := &Client{changed: make(chan struct{}, 1), nodesChanged: make(chan struct{}, 1)}
	c.seams, c.backInSync, c.blockBuilt = seams, make(chan struct{}, 1), make(chan struct{}, 1)
	c.wall.Store(new(time.Now))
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

// tell sends something to every node that is on our network.
func (c *Client) tell(ctx context.Context, send func(context.Context, *node) error) error {
	return c.each(ctx, func(ctx context.Context, n *node) error {
		if err := c.admit(ctx, n); err != nil {
			return err
		}
		return send(ctx, n)
	})
}

// submitConfirmed is tell for what has no second chance. A fallback may say yes and drop it.
// So while the node that we go by is healthy, we wait for its answer too, and its refusal counts.
func (c *Client) submitConfirmed(ctx context.Context, send func(context.Context, *node) error) error {
	preferred := c.preferred()
	verdict := make(chan error, 1)
	err := c.each(ctx, func(ctx context.Context, n *node) error {
		err := c.admit(ctx, n)
		if err == nil {
			err = send(ctx, n)
		}
		if n == preferred {
			verdict <- err
		}
		return err
	})
	if err != nil || preferred.snapshot().problem != nil {
		return err
	}
	select {
	case err = <-verdict:
	case <-time.After(c.patience(ctx)):
	case <-ctx.Done():
	}
	if err == nil || preferred.snapshot().problem != nil {
		return nil
	}
	return fmt.Errorf("%w; %w", err, errTakenElsewhere)
}

// These keep an error from being a refusal of all nodes: see IsRefusal.
var (
	errTakenElsewhere = errors.New("but a fallback says that it has taken it")
	errNotAwaited     = errors.New("a node that had a problem before has not answered yet")
)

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
				awaited--
				if awaited == 0 {
					impatient = time.After(c.hedgeDelay()) // the rest may hang, and the caller can try again
				}
			}
		case <-impatient:
			return errors.Join(append(errs, errNotAwaited)...)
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
