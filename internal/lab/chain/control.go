package chain

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Stats is what the chain has seen so far.
type Stats struct {
	Slots       []SlotStats           `json:"slots"` // the measured slots whose deadline has passed, in order
	BaitsServed int64                 `json:"baits_served"`
	Slashed     []duty.ValidatorIndex `json:"slashed"` // sorted
}

// SlotStats tells how one slot's duties fared, whether or not they were eligible.
type SlotStats struct {
	Number       int   `json:"number"` // measured slots count from 0
	Attestations Tally `json:"attestations"`
	Proposals    Tally `json:"proposals"`
	SyncMessages Tally `json:"sync_messages,omitzero"`

	// Aggregates and contributions of the slot before. The chain cannot know how many were owed.
	EarlierAggregates int `json:"earlier_aggregates,omitzero"`

	// From opening to arrival, over the duties that landed.
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
}

// Tally counts the duties that were owed, and those that had a valid signature by the deadline.
type Tally struct {
	Owed   int `json:"owed"`
	Landed int `json:"landed"`
}

// startTime is the moment at which measured slot 0 begins, or zero while that is open.
type startTime struct {
	UnixMS int64 `json:"start_ms"`
}

// Client drives a running chain through its /lab/ endpoints.
type Client struct {
	url  string
	http *http.Client
}

// NewClient returns a client of the chain that listens on address (host:port).
func NewClient(address string) *Client { return &Client{"http://" + address, http.DefaultClient} }

// Over returns a client of the same chain that dials over another network.
func (c *Client) Over(network sockets.Network) *Client {
	return &Client{c.url, &http.Client{Transport: sockets.Transport(network)}}
}

// BeaconURL returns the address of one operator's beacon node.
func (c *Client) BeaconURL(operator uint32) string {
	return fmt.Sprintf("%s/operators/%d", c.url, operator)
}

// Ready reports that a host is ready. The report goes, as JSON, to Config.Ready, which decides when the chain starts.
func (c *Client) Ready(ctx context.Context, word any) error {
	return c.call(ctx, http.MethodPost, "ready", word, &struct{}{})
}

// Start fixes genesis, and returns the moment at which measured slot 0 begins. That is up to a second
// after at, since the Beacon API gives genesis in whole seconds. Later calls return the same moment.
func (c *Client) Start(ctx context.Context, at time.Time) (time.Time, error) {
	var start startTime
	err := c.call(ctx, http.MethodPost, "start", startTime{at.UnixMilli()}, &start)
	return time.UnixMilli(start.UnixMS), err
}

// StartTime returns the moment at which measured slot 0 begins. known is false until Start was called.
func (c *Client) StartTime(ctx context.Context) (at time.Time, known bool, err error) {
	var start startTime
	err = c.call(ctx, http.MethodGet, "start", nil, &start)
	return time.UnixMilli(start.UnixMS), start.UnixMS != 0, err
}

// Stats returns the results so far. A slot appears shortly after its deadline.
func (c *Client) Stats(ctx context.Context) (Stats, error) {
	var stats Stats
	err := c.call(ctx, http.MethodGet, "stats", nil, &stats)
	return stats, err
}

// Finish judges what is still waiting, completes the chain's files of the record, and returns the
// final results. The chain takes no submission afterwards.
func (c *Client) Finish(ctx context.Context) (Stats, error) {
	var stats Stats
	err := c.call(ctx, http.MethodPost, "finish", nil, &stats)
	return stats, err
}

func (c *Client) call(ctx context.Context, method, endpoint string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, c.url+"/lab/"+endpoint, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("simulated chain: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err != nil {
		return fmt.Errorf("simulated chain: %s: %w", endpoint, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("simulated chain: %s: %s: %s", endpoint, response.Status, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, out)
}
