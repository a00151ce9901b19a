package beacon

import (
	"context"
	"regexp"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A client that follows no events cannot tell what an optimistic node doubts: see verified.go. But a command has time.
// So it waits until the node has executed the slot's payload, and asks again. It never takes an optimistic answer.

// AwaitExecution is for a caller that signs no duty, and does not Follow. Call it before any request.
func (c *Client) AwaitExecution() { c.isPatient = true }

var saysOptimistic = regexp.MustCompile(`_optimistic"\s*:\s*true`)

// isWorthAskingAgain reports whether an answer was optimistic only while the node executed the present slot's payload.
// It leaves half of ctx's time to the caller. A node that has let it wait in vain gets no more time, until it is in sync.
func (n *node) isWorthAskingAgain(ctx context.Context, answer []byte) bool {
	if !n.owner.isPatient || n.snapshot().awaitedInVain || !saysOptimistic.Match(answer) {
		return false
	}
	chain := n.owner.chain.Load()
	if chain == nil {
		return false
	}
	slot, _ := chain.SlotAt(time.Now())
	if !chain.RulesAt(slot).SeparatePayload {
		return false
	}
	giveUp := chain.Start(slot + 1)
	if deadline, bounded := ctx.Deadline(); bounded && time.Until(deadline)/2 < time.Until(giveUp) {
		giveUp = time.Now().Add(time.Until(deadline) / 2)
	}
	for {
		body, _, err := n.callOnce(ctx, request{path: syncingPath})
		if err != nil {
			return false
		}
		status, err := parseData[SyncStatus](body)
		if err == nil && !status.Optimistic {
			return true
		}
		if err != nil || status.Syncing || status.Head < slot || time.Now().After(giveUp) {
			n.update(func(h *health) { h.awaitedInVain = true })
			return false
		}
		if !wait.Sleep(ctx, chain.Span(duty.HeadPause)) {
			return false
		}
	}
}
