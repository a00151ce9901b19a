package beacon

import (
	"context"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Finalized returns the epoch of the finalised checkpoint, from the best node that answers.
func (c *Client) Finalized(ctx context.Context) (duty.Epoch, error) {
	failure := errors.New("no beacon node names a finalised checkpoint")
	for _, past := range c.Pasts() {
		_, finalized, err := past.Extent(ctx)
		if err == nil {
			return finalized, nil
		}
		failure = errors.Join(failure, err)
	}
	return 0, failure
}
