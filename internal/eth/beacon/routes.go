package beacon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The paths that the duties take, and that the doctor probes.
const (
	committeesPath          = "/eth/v1/beacon/states/head/committees"
	syncCommitteesPath      = "/eth/v1/beacon/states/head/sync_committees"
	attestationsPath        = "/eth/v2/beacon/pool/attestations"
	aggregatesPath          = "/eth/v2/validator/aggregate_and_proofs"
	syncMessagesPath        = "/eth/v1/beacon/pool/sync_committees"
	contributionsPath       = "/eth/v1/validator/contribution_and_proofs"
	payloadAttestationsPath = "/eth/v1/beacon/pool/payload_attestations"
	blindedBlocksPath       = "/eth/v2/beacon/blinded_blocks"
	blocksPath              = "/eth/v2/beacon/blocks"
	envelopesPath           = "/eth/v1/beacon/execution_payload_envelopes"
	subscriptionsPath       = "/eth/v1/validator/beacon_committee_subscriptions"
	syncSubscriptionsPath   = "/eth/v1/validator/sync_committee_subscriptions"
	preparationPath         = "/eth/v1/validator/prepare_beacon_proposer"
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
	http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
	http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable,
	http.StatusGatewayTimeout,
}

// probe sends what no node can decode. So a refusal shows that it got through, unless it is one that proxies give.
func (n *node) probe(ctx context.Context, r request) error {
	_, _, err := n.call(ctx, r)
	if refusedWith(err, http.StatusRequestEntityTooLarge) {
		return fmt.Errorf("%w for %s", ErrTooLarge, r.path)
	}
	if refused, answered := errors.AsType[*refusal](err); answered && !slices.Contains(proxyStatuses, refused.status) {
		return nil
	}
	return err
}

// ProbeLargeBlock sends zeros of LargeBlockSize to where a fork's payloads are published, since a proxy may limit each path
// by itself. A node may lack the route of a fork that is yet to come.
func (c *Client) ProbeLargeBlock(ctx context.Context, fork duty.Fork, isAhead bool) error {
	n, r := c.nodes()[0], request{path: blocksPath, fork: fork.Name, contentType: contentSSZ, body: []byte{0}}
	if fork.Rules().SeparatePayload {
		r.path = envelopesPath
	}
	if isAhead && refusedWith(n.probe(ctx, r), http.StatusNotFound) {
		return n.failed(r, ErrNoRouteYet)
	}
	r.body = make([]byte, LargeBlockSize)
	return n.probe(ctx, r)
}

// postsUnder returns the paths to which an operator posts under a fork, but for those of the rehearsal.
func postsUnder(rules *duty.Rules) []string {
	paths := []string{attestationsPath, blocksPath, subscriptionsPath}
	if !rules.HashBased {
		paths = append(paths, aggregatesPath, syncMessagesPath, contributionsPath, syncSubscriptionsPath)
	}
	if rules.Has(duty.KindPayloadAttestation) {
		paths = append(paths, payloadAttestationsPath)
	}
	if rules.SeparatePayload {
		return append(paths, envelopesPath, preferencesPath)
	}
	return append(paths, blindedBlocksPath, preparationPath, registrationsPath)
}

// ProbeRoutes fails unless each path that the rehearsal does not take leads to the first node.
func (c *Client) ProbeRoutes(ctx context.Context, fork duty.Fork) error {
	var probes []request
	for _, path := range postsUnder(fork.Rules()) {
		probes = append(probes, request{path: path, fork: fork.Name, body: []byte("0")})
	}
	if !fork.Rules().HashBased { // for the check of a fellow's aggregate
		probes = append(probes, request{path: committeesPath + "?slot=x"}, request{path: syncCommitteesPath + "?epoch=x"})
	}
	if fork.Rules().SeparatePayload {
		probes = append(probes, request{path: fmt.Sprint(envelopesPath, "/", duty.Root{})})
	}
	errs := make([]error, len(probes))
	fanout.Over(len(probes), len(probes), func(i int) {
		if err := c.nodes()[0].probe(ctx, probes[i]); probes[i].body != nil || !refusedWith(err, http.StatusNotFound) {
			errs[i] = err // what we ask for need not exist
		}
	})
	return errors.Join(errs...)
}
