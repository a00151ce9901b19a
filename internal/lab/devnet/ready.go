package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	requestTimeout   = 5 * time.Second
	progressInterval = 3 * time.Second
)

// runWhenAllUp waits until every operator answers, and then calls the hook, if there is one.
func (h *host) runWhenAllUp(ctx context.Context) error {
	if h.whenAllUp == nil {
		return nil
	}
	up := make([]bool, h.Operators.Last+1)
	for began := time.Now(); h.countLinks(ctx, up).ready < len(h.members); {
		if time.Since(began) > h.Timeout {
			return fmt.Errorf("not all operators have started after %v. See %s", h.Timeout, h.path(logsDir))
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(heartbeat)); err != nil {
			return err
		}
	}
	return h.whenAllUp(ctx, h)
}

// awaitStart tells the chain once every link of the host's operators is up, and returns when slot 0 begins.
func (h *host) awaitStart(ctx context.Context) (time.Time, error) {
	client := chain.NewClient(h.setup.Chain)
	linked := make([]bool, h.Operators.Last+1)
	var best linkCount
	moved, shown := time.Now(), time.Now()
	for {
		count := h.countLinks(ctx, linked)
		if count.ready > best.ready || count.links > best.links {
			best, moved = count, time.Now()
		}
		zero, known, err := h.askChain(ctx, client, count.ready == len(h.members))
		if known {
			return zero, nil
		}
		state := fmt.Sprintf("%d of %d operators have all their links", count.ready, len(h.members))
		if err != nil {
			state += fmt.Sprintf("; %v", err)
		}
		if time.Since(moved) > h.Timeout {
			return zero, fmt.Errorf("the chain has not started, and nothing has moved for %v: %s. See %s", h.Timeout, state, h.path(logsDir))
		}
		if time.Since(shown) > progressInterval {
			say(h.Out, "Waiting: %s", state)
			shown = time.Now()
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return zero, err
		}
	}
}

// askChain asks when slot 0 begins, and first reports the host as ready if it is.
func (h *host) askChain(ctx context.Context, client *chain.Client, ready bool) (zero time.Time, known bool, err error) {
	if ready {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := client.Ready(ctx, h.identity()); err != nil {
			return zero, false, err
		}
	}
	return startTime(ctx, client)
}

func startTime(ctx context.Context, client *chain.Client) (zero time.Time, known bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return client.StartTime(ctx)
}

type linkCount struct {
	ready int   // operators with all their links
	links int64 // of the others
}

// countLinks asks the operators that are not yet marked as linked, and marks those that now are.
func (h *host) countLinks(ctx context.Context, linked []bool) (count linkCount) {
	var links atomic.Int64
	_ = inParallel(ctx, h.Operators, func(id uint32) error {
		if !linked[id] {
			its, err := h.members[id].status(ctx)
			links.Add(int64(its.Links.Linked))
			linked[id] = err == nil && its.Links.Linked == its.Links.Peers // an error is one that is not up yet
		}
		return nil
	})
	for _, all := range linked {
		if all {
			count.ready++
		}
	}
	count.links = links.Load()
	return count
}

// status asks the operator how it is doing.
func (m *member) status(ctx context.Context) (monitor.Status, error) {
	client, err := monitor.FindOver(m.host.fabric.socketsOf(m.id), filepath.Join(m.dir(), operator.StatusFile))
	if err != nil {
		return monitor.Status{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return client.Status(ctx)
}
