package execution

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// TryProof makes the requests by which a log is proved, for an empty lane. If no witness is heard, it has the node prove
// its own head. So ErrNoWitness says that the execution node has done its part.
func (c *Client) TryProof(ctx context.Context, head Block, witnesses []beacon.Witness, clock anchor.Clock, patience time.Duration) error {
	hearing, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	by, _, unheard := Hear(hearing, witnesses, true, patience)
	var err error
	if unheard == nil {
		head, _, err = c.Vouched(ctx, head, by, clock)
	} else if errors.Is(unheard, beacon.ErrNoGenesis) {
		unheard = nil
	}
	if err == nil {
		_, err = c.ProveTip(ctx, anchor.Lane{}, head)
	}
	return cmp.Or(err, unheard)
}

// ErrForksUntold says that a node lacks the method that tells its forks.
var ErrForksUntold = errors.New("it does not serve eth_config")

// ForksAt reports whether the node has dated a fork for a block time (EIP-7910). It names only its next and its last,
// so a time between those two counts.
func (c *Client) ForksAt(ctx context.Context, blockTime uint64) (bool, error) {
	const method, noSuchMethod = "eth_config", -32601
	var config struct {
		Next, Last struct{ ActivationTime uint64 }
	}
	err := c.call(ctx, &config, method)
	if refusal, refused := errors.AsType[*Refusal](err); refused && refusal.Code == noSuchMethod {
		err = c.failed(method, ErrForksUntold)
	}
	next := config.Next.ActivationTime
	return next > 0 && next <= blockTime && blockTime <= max(next, config.Last.ActivationTime), err
}
