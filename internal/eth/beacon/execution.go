package beacon

import (
	"context"
	"errors"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has what the client of an execution node takes from this package.

// Endpoint is a node's URL, read as a beacon node's is. All of it but the name may be secret.
type Endpoint struct {
	Name string // the host and port
	Host string // as in a Description
	at   address
}

// ParseEndpoint reads a node's URL, and the file of headers that the URL may name. No error quotes either.
func ParseEndpoint(text string) (Endpoint, error) {
	a, err := parseAddress(text)
	return Endpoint{a.name, hostOf(a.name), a}, err
}

// Post sends JSON to the URL as it was typed, and returns an answer of at most limit bytes. No error has a secret.
func (e Endpoint) Post(ctx context.Context, client *http.Client, message []byte, limit int64) (status int, body []byte, _ error) {
	answer, err := e.at.send(ctx, client, e.at.typed, request{body: message})
	if err != nil {
		return 0, nil, e.at.conceal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if err = decodeBody(answer, limit); err == nil {
		body, err = readAtMost(answer.Body, limit)
	}
	if err != nil {
		return 0, nil, e.at.conceal(err)
	}
	return answer.StatusCode, body, nil
}

// Equal also compares the headers, as their files were when each endpoint was parsed.
func (e Endpoint) Equal(other Endpoint) bool {
	return e.at.typed == other.at.typed && e.at.equal(other.at)
}

// Mask blots out the secrets that an answer repeats.
func (e Endpoint) Mask(answer []byte) []byte { return e.at.mask(answer) }

// ChainID returns the id of a network's execution chain, from the first node that is not on another network.
// It needs no Require, and a node answers it before genesis too.
func (c *Client) ChainID(ctx context.Context, network duty.Network) (uint64, error) {
	patience := 4 * c.hedgeDelay() // the first node's word goes first, unless that node hangs
	id, err := hedged(ctx, c.nodes(), c.hedgeDelay(), patience, func(ctx context.Context, n *node) (uint64, error) {
		return n.chainID(ctx, network)
	})
	if err != nil {
		return 0, errors.Join(errors.New("no beacon node gave the chain id"), err)
	}
	return id, nil
}

func (n *node) chainID(ctx context.Context, network duty.Network) (uint64, error) {
	r := request{path: "/eth/v1/beacon/genesis"}
	switch g, err := callForData[genesis](ctx, n, r); {
	case err == nil && g.ValidatorsRoot != network.GenesisValidatorsRoot:
		return 0, n.failed(r, errOtherNetwork)
	case err != nil && !refusedWith(err, http.StatusNotFound):
		return 0, err
	}
	r = request{path: "/eth/v1/config/deposit_contract"}
	contract, err := callForData[struct {
		ChainID uint64 `json:"chain_id,string"`
	}](ctx, n, r)
	if err == nil && contract.ChainID == 0 {
		err = n.failed(r, errNoData)
	}
	return contract.ChainID, err
}
