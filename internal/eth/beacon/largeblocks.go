package beacon

import (
	"context"
	"errors"
	"net/http"
	"slices"
)

// LargeRequestsCure is what to do about ErrTooLarge.
const LargeRequestsCure = "raise the limit on a request's size in the node's proxy; " +
	"in nginx, set client_max_body_size 32m"

// ErrTooLarge says that a node, or a proxy before it, refuses a request for its size.
var ErrTooLarge = errors.New("status 413: the request is too large")

// LargeBlockSize is that of a full block with 48 blobs and their proofs, with room to spare.
const LargeBlockSize = 8 << 20

// proxyStatuses say nothing of a request's contents, so it may never have reached the node.
var proxyStatuses = []int{
	http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable,
	http.StatusGatewayTimeout,
}

// ProbeLargeBlock sends zeros of LargeBlockSize to where blocks are published, since a proxy may limit each path by
// itself. No node can decode them. So a refusal shows that they got through, unless it is one that proxies give.
func (c *Client) ProbeLargeBlock(ctx context.Context, fork string) error {
	r := request{path: "/eth/v2/beacon/blocks", fork: fork, contentType: contentSSZ, body: make([]byte, LargeBlockSize)}
	for _, n := range c.nodes() {
		err := n.post(ctx, r)
		if refusedWith(err, http.StatusRequestEntityTooLarge) {
			return ErrTooLarge
		}
		refused, answered := errors.AsType[*refusal](err)
		if err != nil && (!answered || slices.Contains(proxyStatuses, refused.status)) {
			return err
		}
	}
	return nil
}
