package coordinator

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/logwriter"
)

// longestWait is the most of the delay that a command waits out by itself.
const longestWait = time.Minute

// WaitingMandate is a mandate that waits for the delay, as the operators tell it.
type WaitingMandate struct {
	ID      string          `json:"id"` // the beginning of its digest, by which Cancel takes it
	Order   string          `json:"order"`
	Mandate poollog.Mandate `json:"-"`
	// Left is how long it will be until 2f+1 of those who vote on it have held it for the whole delay.
	Left time.Duration `json:"left_ns"`
	// Soonest is how long it takes if a thief's own witnesses do not wait at all.
	Soonest time.Duration `json:"soonest_ns"`
	// Elsewhere is set if this folder's log would never carry the mandate out. It lists the operators whose logs would.
	Elsewhere []cluster.OperatorID `json:"waits_only_at,omitempty"`
	// Doubtful is set if the guardian has cancelled the mandate. It lists the witnesses that could still vote for it.
	Doubtful []cluster.OperatorID `json:"cancelled_but_at,omitempty"`
}

func describeWaiting(w logwriter.Waiting) WaitingMandate {
	return WaitingMandate{
		ID:        fmt.Sprintf("%x", w.Digest[:6]),
		Order:     w.Mandate.Summary(),
		Mandate:   *w.Mandate,
		Left:      w.Left,
		Soonest:   w.Soonest,
		Elsewhere: w.Elsewhere,
		Doubtful:  w.Doubtful,
	}
}

// cancellable returns what waited for the delay when the operators were last asked, and was not cancelled for good.
func (p *Pool) cancellable() (all []WaitingMandate) {
	for _, w := range p.report.Waiting {
		all = append(all, describeWaiting(w))
	}
	return all
}

// Waiting returns what waited in our own log when the operators were last asked, and was not cancelled.
func (p *Pool) Waiting() []WaitingMandate {
	return filter(p.cancellable(), func(w WaitingMandate) bool { return len(w.Doubtful)+len(w.Elsewhere) == 0 })
}

// Voided returns the mandates that waited when this Pool's commands began, and that now never take effect.
// New witnesses, a new guardian and a takeover each end all that waits.
func (p *Pool) Voided() (all []WaitingMandate) {
	for _, w := range p.waitedFirst {
		stillWaits := slices.ContainsFunc(p.log.Waiting(), func(now poollog.Waiting) bool {
			return now.Digest == w.Digest
		})
		wasOurs := w.Mandate.IsChained() && !w.Cancelled && len(w.Elsewhere) == 0
		if wasOurs && !stillWaits && !p.log.Confirms(w.Digest) {
			all = append(all, describeWaiting(w))
		}
	}
	return all
}

// confirmSoon waits for the mandates whose delay is about to end, and appends their second entries.
func (p *Pool) confirmSoon(ctx context.Context) error {
	if err := p.catchUp(ctx); err != nil {
		return err
	}
	soon := filter(p.Waiting(), func(w WaitingMandate) bool {
		return w.Mandate.IsChained() && w.Left <= longestWait
	})
	if len(soon) == 0 {
		return nil
	}
	if err := p.waitOut(ctx, soon); err != nil {
		return err
	}
	if err := p.writer.ConfirmRipe(ctx); err != nil {
		return err
	}
	p.writer.Spread(ctx)
	return p.catchUp(ctx)
}

func (p *Pool) waitOut(ctx context.Context, mandates []WaitingMandate) error {
	var longest time.Duration
	for _, w := range mandates {
		longest = max(longest, w.Left)
	}
	p.Progress("waiting for the pool's delay", 0, len(mandates))
	wait.Sleep(ctx, longest)
	return p.catchUp(ctx)
}

// SetGuardian names a new guardian, which takes over after the delay.
func (p *Pool) SetGuardian(ctx context.Context, guardian manifest.Guardian) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	if reflect.DeepEqual(guardian, p.State().Guardian) {
		return nil
	}
	return p.orderDelayed(ctx, poollog.Order{Guardian: &guardian})
}

// SetDelay changes the pool's delay. A longer one holds at once, and a shorter one after the present delay.
func (p *Pool) SetDelay(ctx context.Context, delay time.Duration) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	if delay == p.State().Delay {
		return nil
	}
	return p.orderDelayed(ctx, poollog.Order{Delay: &delay})
}

// orderDelayed gives an order that may have to wait for the delay, unless the same order waits already.
func (p *Pool) orderDelayed(ctx context.Context, order poollog.Order) error {
	same := func(w WaitingMandate) bool { return reflect.DeepEqual(w.Mandate.Order, order) }
	if !slices.ContainsFunc(p.Waiting(), same) {
		if err := p.order(ctx, order); err != nil {
			return err
		}
	}
	return p.confirmSoon(ctx)
}

// Cancel cancels the waiting mandates with these ids, or all if none is given. It takes no vote and no hot key.
// It returns those that it cancelled, each with the witnesses that still leave it in doubt.
func (p *Pool) Cancel(ctx context.Context, ids []string) ([]WaitingMandate, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, err
	}
	cancellable, unread := p.cancellable(), p.report.Unread
	var chosen []WaitingMandate
	for _, id := range ids {
		at := slices.IndexFunc(cancellable, func(w WaitingMandate) bool { return strings.EqualFold(w.ID, id) })
		if at < 0 {
			return nil, fmt.Errorf("no mandate %.20q waits; `splitkey pool status` lists those that do", id)
		}
		chosen = append(chosen, cancellable[at])
	}
	if len(ids) == 0 {
		chosen = cancellable
	}
	// Each gets a notice of its own, so that one which comes too late does not spoil the rest.
	var orders []poollog.Order
	for _, w := range chosen {
		orders = append(orders, poollog.Order{Cancel: []manifest.Digest{w.Mandate.Digest()}})
	}
	notices, err := p.draft(orders...)
	if err != nil {
		return nil, err
	}
	if err := p.enact(ctx, notices); err != nil {
		return nil, err
	}
	if err := p.catchUp(ctx); err != nil {
		return nil, err
	}
	for i, w := range chosen {
		chosen[i].Doubtful = nil
		for _, now := range p.cancellable() {
			if now.ID == w.ID {
				chosen[i] = now
			}
		}
	}
	if len(ids) == 0 && len(unread) > 0 {
		return chosen, fmt.Errorf("%d mandates were cancelled, but more may wait at %s, which was too slow to show "+
			"them all: run this again, or raise --timeout", len(chosen), p.record(unread[0]).Name)
	}
	return chosen, nil
}
