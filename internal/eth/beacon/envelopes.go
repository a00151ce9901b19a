package beacon

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A node is sent an envelope only once it has imported the block. One that gets it sooner may keep the envelope, drop the
// blobs, and take no second copy. Teku does, and passes the bare envelope on, so that other nodes take no copy either.

var errLacksBlock = errors.New("it has not imported the block, so the envelope is kept back")

// handover is how far a node has got with a block that we have sent it. The zero value is for one that we have not.
type handover uint8

const (
	blockUnderWay handover = iota + 1 // the node has yet to answer
	blockRefused
	blockClaimed // it has passed the block on, or says that it knows it. It may still be importing that
	blockImported
)

func handoverOf(status int, err error) handover {
	switch {
	case status == http.StatusOK:
		return blockImported
	case status == http.StatusAccepted, saysItHas(err):
		return blockClaimed
	}
	return blockRefused
}

// noteHandover passes over all but blocks with a bid.
func (n *node) noteHandover(s duty.Signed, reached handover) {
	if block, hasBid := s.Value.(*duty.BidBlock); hasBid {
		n.arrivals.note(block.Message().Root(), func(a *arrival) {
			if a.handover != blockImported {
				a.handover = reached
			}
		})
	}
}

// awaitBlock returns nil once a node has imported a block, by its answer to us, its events or its headers.
// A node that claims the block and never shows it gets the benefit of the doubt in the end.
func (c *Client) awaitBlock(ctx context.Context, n *node, block duty.Root) error {
	for patientUntil := time.Now().Add(c.patience(ctx)); ; {
		a, changed := n.arrivals.watch(block)
		switch isOverdue := time.Now().After(patientUntil); {
		case a.handover == blockImported, !a.announced.IsZero():
			return nil
		case a.handover == blockUnderWay:
		case c.holdsBlock(ctx, n, block), isOverdue && a.handover == blockClaimed:
			return nil
		case isOverdue, a.handover == blockRefused:
			return errLacksBlock
		}
		select {
		case <-changed:
		case <-time.After(headPause(c.chain.Load())):
		case <-ctx.Done():
			return errors.Join(errLacksBlock, ctx.Err())
		}
	}
}
