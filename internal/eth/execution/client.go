// Package execution is the JSON-RPC client of one execution node: readings and proofs of a lane, its records, claims, what a
// wallet needs to send transactions, and whom a block has paid.
//
// An operator calls only eth_chainId, eth_getBlockByNumber, eth_getBlockByHash, eth_getProof, eth_call, and eth_getLogs
// for one block at a time. Describe also tries web3_clientVersion.
package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	maxAnswer      = 4 << 20          // a block lists the hash of each transaction
	maxLogs        = 64 << 20         // a block of 250 million gas that holds nothing but one lane's events
	requestTimeout = 30 * time.Second // a backstop: callers with a deadline bring their own
)

var (
	// ErrWrongChain means that the node's chain id is not the network's.
	ErrWrongChain = errors.New("it is on another chain")
	// ErrNoAPI means that a server answers at the URL, but not as an execution node does.
	ErrNoAPI = errors.New("it does not serve the execution API")
	// ErrNotDeployed means that a contract is not on the chain, as of the block that was asked for.
	ErrNotDeployed = errors.New("the contract is not deployed")

	errEmpty = errors.New("the answer is empty")
)

// Config says which chain a node must be on, and how to reach it.
type Config struct {
	Network duty.Network
	// ChainID is asked for the id of a network that is not built in. beacon.Client.ChainID fits.
	ChainID func(context.Context, duty.Network) (uint64, error)
	Sockets sockets.Network // nil is the system's
}

// Client talks to one execution node. It is safe for concurrent use.
type Client struct {
	cfg      Config
	endpoint beacon.Endpoint
	http     *http.Client

	wanted   atomic.Uint64 // the network's chain id, once known
	admitted atomic.Bool   // the node has shown that id since contact was last lost

	mu              sync.Mutex
	walked          map[duty.Root]Block // by a block's hash: an ancestor to which parent hashes have led
	software        string
	softwareAskedAt time.Time
}

// New returns a client of the node at a URL, which has the form of a beacon node's. It sends nothing yet.
func New(address string, cfg Config) (*Client, error) {
	endpoint, err := beacon.ParseEndpoint(address)
	if err != nil {
		return nil, fmt.Errorf("an execution node's address has the form of a beacon node's: %w", err)
	}
	return newClient(endpoint, cfg), nil
}

func newClient(endpoint beacon.Endpoint, cfg Config) *Client {
	if cfg.Sockets == nil {
		cfg.Sockets = sockets.TCP
	}
	transport := sockets.Transport(cfg.Sockets)
	transport.IdleConnTimeout, transport.MaxResponseHeaderBytes, transport.DisableCompression = time.Minute, 64<<10, true
	return &Client{cfg: cfg, endpoint: endpoint, http: &http.Client{
		Transport:     transport,
		Timeout:       requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Name returns the node's host and port, which are no secret.
func (c *Client) Name() string { return c.endpoint.Name }

// Anew returns a client of the same node, with the same headers, that has learnt nothing of it yet.
// It takes the chain id from one of some clients that has learnt that, and otherwise asks consensus.
func (c *Client) Anew(consensus *beacon.Client, knowing []*Client) *Client {
	cfg := c.cfg
	cfg.ChainID = consensus.ChainID
	fresh := newClient(c.endpoint, cfg)
	for _, other := range knowing {
		fresh.wanted.CompareAndSwap(0, other.wanted.Load())
	}
	return fresh
}

// IsSameAs reports whether two clients reach the same node in the same way.
func (c *Client) IsSameAs(other *Client) bool { return c.endpoint.Equal(other.endpoint) }

// Others returns those of some clients that reach another host or port.
func (c *Client) Others(nodes []*Client) []*Client {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *Client) bool { return c.endpoint.SharesServer(other.endpoint) })
}

// Close drops the connections that are not in use.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// ChainID returns the network's chain id, once the node has shown that it is on that chain.
func (c *Client) ChainID(ctx context.Context) (uint64, error) {
	if c.admitted.Load() {
		return c.wanted.Load(), nil
	}
	var theirs Quantity
	if err := c.post(ctx, &theirs, "eth_chainId"); err != nil {
		return 0, c.failed("eth_chainId", err)
	}
	wanted, err := c.wantedID(ctx)
	if err != nil {
		return 0, fmt.Errorf("execution node %s: %w", c.Name(), err)
	}
	if uint64(theirs) != wanted {
		return 0, fmt.Errorf("execution node %s: %w: its chain id is %d, and the network's is %d",
			c.Name(), ErrWrongChain, theirs, wanted)
	}
	c.wanted.Store(wanted)
	c.admitted.Store(true)
	return wanted, nil
}

func (c *Client) wantedID(ctx context.Context) (uint64, error) {
	if id, builtIn := anchor.ChainID(c.cfg.Network); builtIn {
		return id, nil
	}
	if id := c.wanted.Load(); id != 0 {
		return id, nil
	}
	if c.cfg.ChainID == nil {
		return 0, errors.New("this network's chain id is not built in, and there is no beacon node to ask")
	}
	return c.cfg.ChainID(ctx, c.cfg.Network)
}

// call makes a request of a node that is on our chain. A null result is errEmpty.
func (c *Client) call(ctx context.Context, result any, method string, params ...any) error {
	if _, err := c.ChainID(ctx); err != nil {
		return err
	}
	if err := c.post(ctx, result, method, params...); err != nil {
		return c.failed(method, err)
	}
	return nil
}

func (c *Client) failed(method string, err error) error {
	return fmt.Errorf("execution node %s: %s: %w", c.Name(), method, err)
}

// Refusal is an error that a node answered with.
type Refusal struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("error %d: %.200q", r.Code, r.Message) }

func (c *Client) post(ctx context.Context, result any, method string, params ...any) error {
	status, body, err := c.exchange(ctx, method, params)
	if err != nil {
		c.admitted.Store(false) // another node may come up at this address
		return err
	}
	var answer struct {
		Version string          `json:"jsonrpc"`
		Result  json.RawMessage `json:"result"`
		Error   *Refusal        `json:"error"`
	}
	switch err := json.Unmarshal(body, &answer); {
	case err != nil || answer.Version == "":
		c.admitted.Store(false)
		return c.strayAnswer(status, body)
	case answer.Error != nil:
		answer.Error.Message = string(c.endpoint.Mask([]byte(answer.Error.Message)))
		return answer.Error
	case len(answer.Result) == 0 || string(answer.Result) == "null":
		return errEmpty
	}
	if err := json.Unmarshal(answer.Result, result); err != nil {
		return fmt.Errorf("malformed answer: %.200s", c.endpoint.Mask([]byte(err.Error())))
	}
	return nil
}

// strayAnswer describes an answer that is no JSON-RPC. It comes from a proxy, or from another kind of server.
func (c *Client) strayAnswer(status int, body []byte) error {
	err := fmt.Errorf("status %d: %.200q", status, c.endpoint.Mask(body[:min(len(body), 32<<10)]))
	switch {
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return fmt.Errorf("%w; check the node's credentials, and give its JSON-RPC port (8545), not the engine's (8551)", err)
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
		return err
	}
	return fmt.Errorf("%w: %w", ErrNoAPI, err)
}

func (c *Client) exchange(ctx context.Context, method string, params []any) (status int, body []byte, _ error) {
	message, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	if err != nil {
		return 0, nil, err
	}
	limit := int64(maxAnswer)
	if method == "eth_getLogs" || method == "eth_getBlockReceipts" || method == "eth_getBlockByNumber" && params[1] == true {
		limit = maxLogs
	}
	return c.endpoint.Post(ctx, c.http, message, limit)
}
