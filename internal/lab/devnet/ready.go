package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	requestTimeout   = 5 * time.Second
	progressInterval = 3 * time.Second
	// A count of the links is followed by a pause of so many times its length: a status goes through all of an operator's peers.
	restPerCount = 4
	// A run need not wait for every link: operators dial those first that their duties need. But the links that are left
	// come up during the measured slots, so a host waits while they come quickly: a tenth of them in linkPatience.
	linkPatience = 20 * time.Second
)

// runWhenAllUp waits until every operator answers, and then calls the hook, if there is one.
func (h *host) runWhenAllUp(ctx context.Context) error {
	if h.whenAllUp == nil {
		return nil
	}
	up := make([]int, h.Operators.Last+1)
	for began := time.Now(); h.countLinks(ctx, up).up < len(h.members); {
		if time.Since(began) > h.Timeout {
			return fmt.Errorf("not all operators have started after %v. See %s", h.Timeout, h.path(logsDir))
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(heartbeat)); err != nil {
			return err
		}
	}
	return h.whenAllUp(ctx, h)
}

// awaitStart tells the chain once the host's operators are up and have had time to link, and returns when slot 0 begins.
func (h *host) awaitStart(ctx context.Context) (time.Time, error) {
	client := chain.NewClient(h.setup.Chain)
	linked := make([]int, h.Operators.Last+1)
	var count, best linkCount
	var countAt time.Time
	var patience patience
	moved, shown := time.Now(), time.Now()
	for {
		if began := time.Now(); !began.Before(countAt) {
			count = h.countLinks(ctx, linked)
			countAt = time.Now().Add(min(restPerCount*time.Since(began), linkPatience/2))
		}
		if count.up > best.up || count.up == best.up && count.lacking < best.lacking {
			best, moved = count, time.Now()
		}
		ready := count.up == len(h.members) && patience.hasEnded(count, time.Now())
		zero, known, err := h.askChain(ctx, client, ready)
		if known {
			return zero, nil
		}
		state := fmt.Sprintf("%d of %d operators are up, with %d of %d links", count.up, len(h.members), count.links-count.lacking, count.links)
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
	up             int // operators
	links, lacking int // of those, each link once for each end
}

// patience is a host's wait for links.
type patience struct {
	lacking int // at the last moment of progress
	since   time.Time
	ended   bool
}

func (p *patience) hasEnded(count linkCount, now time.Time) bool {
	if p.since.IsZero() || p.lacking-count.lacking >= max(count.links/10, 1) {
		p.lacking, p.since = count.lacking, now
	}
	p.ended = p.ended || count.lacking == 0 || now.Sub(p.since) >= linkPatience
	return p.ended
}

// countLinks does not ask an operator again that has had all its links. linked has one more than their number, by its id.
func (h *host) countLinks(ctx context.Context, linked []int) (count linkCount) {
	var mu sync.Mutex
	_ = inParallel(ctx, h.Operators, func(id uint32) error {
		links, lacking := linked[id]-1, 0
		if links < 0 {
			its, err := h.members[id].status(ctx)
			if err != nil {
				return nil //nolint:nilerr // it is not up yet
			}
			if links, lacking = its.Links.Peers, its.Links.Peers-its.Links.Linked; lacking == 0 {
				linked[id] = links + 1
			}
		}
		mu.Lock()
		defer mu.Unlock()
		count = linkCount{count.up + 1, count.links + links, count.lacking + lacking}
		return nil
	})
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
