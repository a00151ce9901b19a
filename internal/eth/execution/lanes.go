package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const claimsPerRead = 1000

// Reading is a block, and a tip that shows the lane as of that block.
//
// The tip is read at the block's hash or, if the node lacks that state, at a descendant's. So the lane as of the block
// is the records that hash to Tip, cut off after Block.Time: see lane.List.Through.
type Reading struct {
	Block Block
	Tip   anchor.Tip
}

// Read returns a reading of a lane at a block, such as Head's or Finalized's.
func (c *Client) Read(ctx context.Context, lane anchor.Lane, at Block) (Reading, error) {
	tip, err := c.tip(ctx, lane, at)
	if MayLackState(err) {
		tip, err = c.laterTip(ctx, lane, at, err)
	}
	if err != nil {
		return Reading{}, err
	}
	return Reading{at, tip}, nil
}

// MayLackState reports whether a call at a block may have failed only because the node has dropped that block's state.
// Clients word that in many ways, and one answers as it does for a block from before the contract.
func MayLackState(err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	return refused || errors.Is(err, ErrNotDeployed)
}

// HasLatestTip reports whether a lane ends in a tip as of the node's latest block. It takes one small request.
// A failure counts as a no, since the Read that follows a no says what is wrong.
func (c *Client) HasLatestTip(ctx context.Context, lane anchor.Lane, tip anchor.Tip) bool {
	latest, err := c.LatestTip(ctx, lane)
	return err == nil && latest == tip
}

// LatestTip returns a lane's tip as of the node's latest block.
func (c *Client) LatestTip(ctx context.Context, lane anchor.Lane) (anchor.Tip, error) {
	var answer Data
	if err := c.call(ctx, &answer, "eth_call", NewMessage(anchor.TipCall(lane)), "latest"); err != nil {
		return anchor.Tip{}, err
	}
	return anchor.DecodeTip(answer)
}

func (c *Client) laterTip(ctx context.Context, lane anchor.Lane, at Block, refusal error) (anchor.Tip, error) {
	head, err := c.Head(ctx)
	if err != nil || head.Hash == at.Hash {
		return anchor.Tip{}, refusal
	}
	tip, err := c.tip(ctx, lane, head) // before the walk, which may outlast the head's state
	if err != nil {
		return anchor.Tip{}, err
	}
	return tip, c.checkDescent(ctx, head, at)
}

func (c *Client) tip(ctx context.Context, lane anchor.Lane, at Block) (anchor.Tip, error) {
	return view(ctx, c, anchor.TipCall(lane), at, anchor.DecodeTip)
}

// Claims returns the claims of some claim keys, as of a block whose state the node has.
func (c *Client) Claims(ctx context.Context, keys []duty.Address, at Block) (claims []anchor.Claim, _ error) {
	for batch := range slices.Chunk(keys, claimsPerRead) {
		some, err := view(ctx, c, anchor.ClaimsOfCall(batch), at, anchor.DecodeClaims)
		if err != nil {
			return nil, err
		}
		if len(some) != len(batch) {
			return nil, c.failed("eth_call", fmt.Errorf("it gave %d claims for %d keys", len(some), len(batch)))
		}
		claims = append(claims, some...)
	}
	return claims, nil
}

// view runs a call on the state at a block's hash. A call to an address with no code succeeds, and returns nothing.
func view[T any](ctx context.Context, c *Client, call anchor.Call, at Block, decode func([]byte) (T, error)) (none T, _ error) {
	answer, err := c.callAt(ctx, call, at)
	if err != nil {
		return none, err
	}
	err = c.confirm(ctx, call, at, answer)
	if len(answer) == 0 && (err == nil || errors.Is(err, ErrUncheckedState)) { // a chain gets the factory first
		return none, c.failed("eth_call", fmt.Errorf("%w at %v, as of block %d", ErrNotDeployed, call.To, at.Number))
	}
	if err != nil {
		return none, err
	}
	value, err := decode(answer)
	if err != nil {
		return none, c.failed("eth_call", err)
	}
	return value, nil
}

// Headers returns a lane's headers in the block of a tip's last record, up to that tip. With Body, it makes the
// client a lane.Source.
func (c *Client) Headers(ctx context.Context, lane anchor.Lane, end anchor.Tip, _ uint64) (anchor.Run, error) {
	events, err := c.events(ctx, end.LastBlock, anchor.HeaderTopic, duty.Root(lane))
	if err != nil {
		return anchor.Run{}, err
	}
	var run anchor.Run
	for i, data := range events {
		before, h, err := anchor.DecodeHeader(data)
		if err != nil {
			return anchor.Run{}, c.failed("eth_getLogs", err)
		}
		if i == 0 {
			run.Before = before
		}
		h.Block = end.LastBlock
		run.Headers = append(run.Headers, h)
		if before.Word.Next(h) == end.Word {
			run.Before.Count = end.Count - uint64(len(run.Headers))
			return run, nil
		}
	}
	return anchor.Run{}, c.failed("eth_getLogs", fmt.Errorf("block %d lacks record %d", end.LastBlock, end.Count))
}

// Body returns a record's body.
func (c *Client) Body(ctx context.Context, _ anchor.Lane, h anchor.Header) ([]byte, error) {
	events, err := c.events(ctx, h.Block, anchor.BodyTopic, h.BodyHash)
	if err != nil {
		return nil, err
	}
	if len(events) == 0 {
		return nil, c.failed("eth_getLogs", fmt.Errorf("block %d lacks the record's body", h.Block))
	}
	body, err := anchor.DecodeBody(events[0])
	if err != nil {
		return nil, c.failed("eth_getLogs", err)
	}
	return body, nil
}

// ProbeEvents returns why the node does not serve the events of a block.
func (c *Client) ProbeEvents(ctx context.Context, at Block) error {
	_, err := c.events(ctx, at.Number, anchor.HeaderTopic, duty.Root{})
	return err
}

// event is a log. It refuses to be without data, so that a long list costs no more memory than its text justifies.
type event struct{ Data Data }

func (e *event) UnmarshalJSON(text []byte) error {
	type plain event
	if err := json.Unmarshal(text, (*plain)(e)); err != nil || len(e.Data) >= 32 {
		return err
	}
	return errors.New("an event has no data")
}

// events returns the data of the contract's events in one block.
func (c *Client) events(ctx context.Context, block uint64, topics ...duty.Root) (data []Data, _ error) {
	var logs []event
	filter := map[string]any{"address": anchor.Anchor.Address, "fromBlock": Quantity(block), "toBlock": Quantity(block), "topics": topics}
	err := c.call(ctx, &logs, "eth_getLogs", filter)
	for _, log := range logs {
		data = append(data, log.Data)
	}
	return data, err
}
