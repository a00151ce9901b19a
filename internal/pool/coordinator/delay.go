package coordinator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// longestWait is the most of the delay that a command waits out by itself.
const longestWait = time.Minute

func describeWaiting(state *poolstate.State, w poolstate.Waiting) report.WaitingMandate {
	return report.WaitingMandate{
		ID: fmt.Sprintf("%x", w.Digest[:6]), Order: w.Mandate.Summary(), Mandate: *w.Mandate,
		Left: max(0, time.Until(state.RipeAt(w))),
	}
}

// Waiting returns the mandates that waited for the delay when the log was last read.
func (p *Pool) Waiting() (all []report.WaitingMandate) {
	for _, w := range p.State().Waiting {
		all = append(all, describeWaiting(p.State(), w))
	}
	return all
}

// ReadAndConfirm is ReadLog, and then confirms the mandates that have waited out the delay, if we have the hot key.
func (p *Pool) ReadAndConfirm(ctx context.Context) error {
	c, err := p.begin(ctx)
	if errors.Is(err, ErrNotHot) {
		return nil
	}
	if err != nil {
		return err
	}
	return c.sender.Settle(ctx)
}

// confirmRipe sends the second record of each mandate whose delay has passed by the head's block, and so by any later one.
func (c *command) confirmRipe() error {
	trial := c.State()
	var entries []poolstate.Entry
	for _, w := range trial.Waiting {
		entry := poolstate.Entry{Expiry: trial.Expiry(time.Now()), Confirm: &w.Digest}
		if c.log.HeadTime().Before(c.State().RipeAt(w)) {
			continue
		}
		// One mandate can end another, as a new guardian does.
		if next, void := trial.Try(&entry, time.Now()); void == nil {
			trial, entries = next, append(entries, entry)
		}
	}
	if len(entries) == 0 || c.folder.ReadOnly() {
		return nil
	}
	records, err := c.sender.Send(c.ctx, c.folder.HotKey(), entries...)
	if err == nil {
		err = c.sender.Land(c.ctx)
	}
	if void := sender.Failure(records); err == nil && !errors.Is(void, poolstate.ErrNotWaiting) { // or a rival has confirmed it
		return void
	}
	return err
}

// confirmSoon waits for the mandates whose delay is about to end, confirms them, and waits for finality.
func (c *command) confirmSoon() error {
	var ripe time.Time
	for _, w := range c.State().Waiting {
		if at := c.State().RipeAt(w); at.After(ripe) && time.Until(at) <= longestWait && c.log.HeadTime().Unix() > 0 {
			ripe = at
		}
	}
	err := c.sender.Until(c.ctx, func() (step string, done, total int) {
		if !c.log.HeadTime().Before(ripe) {
			done = 1
		}
		return "waiting for the pool's delay", done, 1
	})
	if err != nil {
		return err
	}
	if err := c.confirmRipe(); err != nil {
		return err
	}
	return c.settle()
}

// orderDelayed gives an order that may have to wait for the delay, unless it is in force, or waits already.
func (p *Pool) orderDelayed(ctx context.Context, order mandate.Order, inForce func(*poolstate.State) bool) error {
	c, err := p.begin(ctx)
	if err != nil {
		return err
	}
	err = c.order(func() ([]mandate.Order, error) {
		same := func(w poolstate.Waiting) bool { return reflect.DeepEqual(w.Mandate.Order, order) }
		if inForce(c.State()) || slices.ContainsFunc(c.State().Waiting, same) {
			return nil, nil
		}
		return []mandate.Order{order}, nil
	})
	if err != nil {
		return err
	}
	return c.confirmSoon()
}

// SetGuardian names a new guardian, which takes over after the delay.
func (p *Pool) SetGuardian(ctx context.Context, guardian manifest.Guardian) error {
	return p.orderDelayed(ctx, mandate.Order{Guardian: mandate.GuardianOf(guardian)}, func(s *poolstate.State) bool {
		return reflect.DeepEqual(guardian, s.Guardian)
	})
}

// SetDelay changes the pool's delay. A longer one holds at once, and a shorter one after the present delay.
func (p *Pool) SetDelay(ctx context.Context, delay time.Duration) error {
	return p.orderDelayed(ctx, mandate.Order{Delay: &delay}, func(s *poolstate.State) bool { return s.Delay == delay })
}

// AddWithdrawalAddress lets new validators pay out to a further address, after the pool's delay.
func (p *Pool) AddWithdrawalAddress(ctx context.Context, address duty.Address) error {
	return p.orderDelayed(ctx, mandate.Order{WithdrawalAddress: &address}, func(s *poolstate.State) bool {
		return slices.Contains(s.WithdrawalAddresses(), address)
	})
}

// Cancel cancels the waiting mandates with these ids, or all if none is given, and returns them. It takes no hot key.
// It fails if one of them was put in force before the cancellation had its block.
func (p *Pool) Cancel(ctx context.Context, ids []string) ([]report.WaitingMandate, error) {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return nil, err
	}
	waiting := p.Waiting()
	for _, id := range ids {
		if !slices.ContainsFunc(waiting, func(w report.WaitingMandate) bool { return strings.EqualFold(w.ID, id) }) && !p.wasCancelled(id) {
			return nil, fmt.Errorf("no mandate %.20q waits; `splitkey pool status` lists those that do", id)
		}
	}
	chosen := filter(waiting, func(w report.WaitingMandate) bool {
		return len(ids) == 0 || slices.ContainsFunc(ids, func(id string) bool { return strings.EqualFold(w.ID, id) })
	})
	var order mandate.Order
	for _, w := range chosen {
		order.Cancel = append(order.Cancel, w.Mandate.Digest())
	}
	err := c.orderForGood(just(order))
	state := c.FinalState()
	if err != nil { // as under a new guardian, which makes the cancellation void
		state = c.State()
	}
	for _, w := range chosen {
		if !isWaiting(state, w.Mandate.Digest()) && isInForce(state, &w.Mandate.Order) {
			return nil, fmt.Errorf("THE CANCELLATION CAME TOO LATE: mandate %s, to %s, is in force", w.ID, w.Order)
		}
	}
	if err != nil {
		return nil, err
	}
	return chosen, nil
}

// wasCancelled is false for a mandate that was put in force before its cancellation.
func (p *Pool) wasCancelled(id string) bool {
	chain, _ := p.log.Mandates() // the caller fails without them
	return slices.ContainsFunc(chain, func(m *mandate.Mandate) bool {
		digest := m.Digest()
		return strings.EqualFold(fmt.Sprintf("%x", digest[:6]), id) && p.State().Cancelled(digest) && !isInForce(p.State(), &m.Order)
	})
}

func isWaiting(state *poolstate.State, digest manifest.Digest) bool {
	return slices.ContainsFunc(state.Waiting, func(w poolstate.Waiting) bool { return w.Digest == digest })
}

// isInForce reports whether a state has what an order that waits for the delay asks for.
func isInForce(state *poolstate.State, order *mandate.Order) bool {
	switch {
	case order.Guardian != nil:
		return reflect.DeepEqual(order.Guardian.Plain(), state.Guardian)
	case order.Delay != nil:
		return state.Delay == *order.Delay
	case order.WithdrawalAddress != nil:
		return slices.Contains(state.WithdrawalAddresses(), *order.WithdrawalAddress)
	case order.Version != nil:
		return state.Version >= *order.Version
	}
	return !slices.ContainsFunc(order.Admit, func(r manifest.OperatorRecord) bool { return !state.Admitted(r.ID) })
}

// IsVoided reports whether a mandate that has waited has ended with its guardian: it neither waits, nor is in force, nor
// was cancelled.
func (p *Pool) IsVoided(earlier report.WaitingMandate) bool {
	state, digest := p.State(), earlier.Mandate.Digest()
	return !isWaiting(state, digest) && !state.Cancelled(digest) && !isInForce(state, &earlier.Mandate.Order) &&
		earlier.Mandate.Verify(state.Pool, state.Guardian) != nil
}
