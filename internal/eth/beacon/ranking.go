package beacon

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file decides whose word we go by. While the first node is healthy, that is its word alone,
// so a fallback cannot cost a duty by what it says. No claim of a fallback can make the first node count as unhealthy.

// maxHeadAge is how many slots old a healthy node's head may be. A node with an older head may be stuck.
// More empty slots in a row than this are rare.
const maxHeadAge = 3

func (h health) hasRecentHead(present duty.Slot) bool { return h.head+maxHeadAge >= present }

// stillAnswers reports whether the node has said, in this slot or the last, that it is in sync.
func (h health) stillAnswers(present duty.Slot) bool {
	return present > 0 && h.answeredBefore >= present && h.answeredBefore <= present+1
}

// ranked returns the nodes in the order in which they are asked. First come the healthy nodes, as they are listed.
// Then come the ailing ones, by their heads: those with an old head or no execution client, and those that fail some
// requests, such as the one for their events, and still say that they are in sync. Those lose a tie.
// Last come the others that fail, and those at another fork.
func (c *Client) ranked() []*node {
	var present duty.Slot
	chain := c.chain.Load()
	if chain != nil {
		present, _ = chain.SlotAt((*c.wall.Load())())
	}
	nodes := slices.Clone(c.nodes())
	merit := make(map[*node]int64, len(nodes))
	for _, n := range nodes {
		seen := n.snapshot()
		unheard := seen.inSyncBefore == 0
		switch {
		case seen.problem != nil && !seen.stillAnswers(present),
			(seen.admitted || seen.problem != nil) && len(nodes) > 1 && n.checkSameFork(chain, chain.EpochOf(present)) != nil:
			merit[n] = -1
		case seen.problem != nil:
			merit[n] = 2 * int64(seen.head)
		case seen.noExecution:
			merit[n] = 2*int64(seen.head) + 1
		case unheard || seen.hasRecentHead(present):
			merit[n] = math.MaxInt64
		default:
			merit[n] = 2*int64(seen.head) + 1
		}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(merit[b], merit[a]) })
	return nodes
}

// preferred returns the node whose word we go by now.
func (c *Client) preferred() *node { return c.ranked()[0] }

// HeadSlot returns the newest head of any node that says it is in sync, as even one with no peers does.
// No state is read from a node that is far behind that.
func (c *Client) HeadSlot() (newest duty.Slot) {
	for _, n := range c.nodes() {
		if seen := n.snapshot(); !seen.outOfSync {
			newest = max(newest, seen.head)
		}
	}
	return newest
}

// passedOver returns the first node that says it is in sync, if we go by a later node that has a newer head.
// Otherwise it returns nil. A node without its execution client does not count: it has said why it is stuck.
func (c *Client) passedOver() *node {
	preferred := c.preferred()
	for _, n := range c.nodes() {
		if n == preferred {
			break
		}
		if seen := n.snapshot(); seen.problem == nil && !seen.noExecution {
			return n
		}
	}
	return nil
}

// askForVote is ask for attestation data. A later node can give a newer head, but never another source or target.
//
// A node that rejects a bad chain shows only empty slots, and nothing tells it from a node that is stuck.
// A vote for the fallback's target could help to justify that chain, so the first node keeps the last word.
// It loses that only to a node with the very same software, which would reject the same blocks.
func askForVote(ctx context.Context, c *Client, q question[duty.Value]) (duty.Value, error) {
	first := c.passedOver()
	type vote struct {
		value duty.Value
		from  *node
	}
	best, err := ask(ctx, c, func(ctx context.Context, n *node) (vote, error) {
		value, err := q(ctx, n)
		return vote{value, n}, err
	})
	value := best.value
	if err != nil || first == nil {
		return value, err
	}
	bounded, cancel := context.WithTimeout(ctx, c.patience(ctx))
	defer cancel()
	firstValue, err := q(bounded, first)
	if err != nil {
		return value, nil //nolint:nilerr // the first node has failed, which is what a fallback is for
	}
	dissents := !sameCheckpoints(value, firstValue) && !runSameSoftware(bounded, first, best.from)
	first.update(func(h *health) { h.dissents = dissents })
	if dissents {
		return firstValue, nil
	}
	return value, nil
}

func sameCheckpoints(a, b duty.Value) bool {
	one, _ := a.(duty.Attestation)
	other, _ := b.(duty.Attestation)
	return one.Source == other.Source && one.Target == other.Target
}

// question puts one question to one node.
type question[T any] func(context.Context, *node) (T, error)

// ask returns the first good answer to a question that a healthy node answers at once.
func ask[T any](ctx context.Context, c *Client, q question[T]) (T, error) {
	return askWithPatience(ctx, c, 0, q)
}

// askPatiently is ask for a question that takes a healthy node a while, such as the request for a block.
// Later nodes are asked as soon as ask would, but their answers are kept back while an earlier node may still answer.
func askPatiently[T any](ctx context.Context, c *Client, q question[T]) (T, error) {
	return askWithPatience(ctx, c, c.patience(ctx), q)
}

// askOfState is askPatiently for a request that reads the chain's state.
// A node that is syncing or stuck has old states, so it stands in for no other, however slow that is.
func askOfState[T any](ctx context.Context, c *Client, r request, q question[T]) (T, error) {
	return askPatiently(ctx, c, func(ctx context.Context, n *node) (none T, _ error) {
		if n.snapshot().outOfSync && slices.ContainsFunc(c.nodes(), (*node).mayBeInSync) {
			return none, n.failed(r, errSyncing)
		}
		mayBeAhead := func(other *node) bool {
			seen := other.snapshot()
			isUnreached := seen.head == 0 && seen.problem != nil && !errors.Is(seen.problem, errOvertaken)
			return other.mayBeInSync() && !isUnreached && (!c.seemsStuck(other) || seen.head > n.snapshot().head)
		}
		if c.seemsStuck(n) && slices.ContainsFunc(c.nodes(), mayBeAhead) {
			return none, n.failed(r, errors.New("its head is over an epoch old"))
		}
		return q(ctx, n)
	})
}

// seemsStuck reports whether we have seen a node's head, and that is over an epoch old.
func (c *Client) seemsStuck(n *node) bool {
	seen, chain := n.snapshot(), c.chain.Load()
	if chain == nil || seen.head == 0 && seen.inSyncBefore == 0 {
		return false
	}
	present, _ := chain.SlotAt((*c.wall.Load())())
	return seen.head+duty.Slot(chain.SlotsPerEpoch) < present
}

// patience returns how long a healthy node may take over a slow answer, or zero until the chain is known.
// It leaves half of the time until ctx's deadline, since the answer that we then take must still be agreed on and signed.
func (c *Client) patience(ctx context.Context) time.Duration {
	chain := c.chain.Load()
	if chain == nil {
		return 0
	}
	patience := chain.Span(duty.SlowAnswer)
	if deadline, bounded := ctx.Deadline(); bounded {
		patience = min(patience, max(time.Until(deadline)/2, 0))
	}
	return patience
}

func askWithPatience[T any](ctx context.Context, c *Client, patience time.Duration, q question[T]) (T, error) {
	put := func(ctx context.Context, n *node) (T, error) {
		if err := c.admit(ctx, n); err != nil {
			var none T
			return none, err
		}
		return q(ctx, n)
	}
	if nodes := c.nodes(); len(nodes) == 1 {
		return put(ctx, nodes[0])
	}
	return hedgedUnless(ctx, c.ranked(), c.hedgeDelay(), patience, put, c.trails)
}

// trails reports whether a node has an old head or no execution client, and a healthy one has a newer head.
func (c *Client) trails(n, other *node) bool {
	seen, ahead, chain := n.snapshot(), other.snapshot(), c.chain.Load()
	if chain == nil || seen.head == 0 && seen.inSyncBefore == 0 || seen.head >= ahead.head {
		return false
	}
	present, _ := chain.SlotAt((*c.wall.Load())())
	return (seen.noExecution || !seen.hasRecentHead(present)) && ahead.problem == nil && !ahead.noExecution && ahead.hasRecentHead(present)
}

// hedged asks the first node, and brings in the next whenever one fails or all so far have been silent for a moment.
// While hedged waits for a silent node, it asks the nodes that failed again.
// It takes an answer once every node before that one has failed, or once its patience has run out.
func hedged[T any](ctx context.Context, nodes []*node, moment, patience time.Duration, put question[T]) (T, error) {
	return hedgedUnless(ctx, nodes, moment, patience, put, func(_, _ *node) bool { return false })
}

// hedgedUnless is hedged, but its patience does not run out for a node that the answering one trails.
func hedgedUnless[T any](
	ctx context.Context, nodes []*node, moment, patience time.Duration, put question[T], trails func(n, other *node) bool,
) (T, error) {
	type reply struct {
		rank  int
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(nodes))
	errs := make([]error, len(nodes))   // by rank
	pending := make([]bool, len(nodes)) // by rank
	begin := func(rank int) {
		pending[rank] = true
		go func() {
			value, err := put(ctx, nodes[rank])
			replies <- reply{rank, value, err}
		}()
	}

	var best *reply
	var patienceEnds <-chan time.Time // nil once it has
	if patience > 0 {
		patienceEnds = time.After(patience)
	}
	for asked := 0; slices.Contains(errs, nil); { // until each has failed
		if best == nil && asked < len(nodes) {
			begin(asked)
			asked++
		}
		select {
		case <-time.After(moment):
			for rank := range asked {
				if best == nil && !pending[rank] {
					begin(rank)
				}
			}
		case <-patienceEnds:
			patienceEnds = nil
		case r := <-replies:
			errs[r.rank] = r.err
			pending[r.rank] = false
			if r.err == nil && (best == nil || r.rank < best.rank) {
				best = &r
			}
		}
		if best == nil {
			continue
		}
		var silent []*node
		for rank, n := range nodes[:best.rank] {
			if errs[rank] == nil {
				silent = append(silent, n)
			}
		}
		if slices.ContainsFunc(silent, func(n *node) bool { return patienceEnds != nil || trails(nodes[best.rank], n) }) {
			continue
		}
		for _, n := range silent {
			n.markOvertaken()
		}
		return best.value, nil
	}
	var none T
	return none, errors.Join(errs...)
}
