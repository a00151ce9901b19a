package coordinator

import (
	"cmp"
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

// ripeChoice says which of the mandates that have waited out the delay a command confirms.
type ripeChoice func(poolstate.Waiting) bool

func allRipe(poolstate.Waiting) bool { return true }

// forNewSeats chooses what an order for new seats may name, so that even its draft needs them in force.
func forNewSeats(w poolstate.Waiting) bool {
	return len(w.Mandate.Admit) > 0 || w.Mandate.WithdrawalAddress != nil
}

// isBackedByKeys chooses what any writing command confirms. Without the guardian that is nothing, since such a command
// only drafts. A new guardian can no longer be cancelled once it is confirmed, so that takes one of its own keys.
func (p *Pool) isBackedByKeys(w poolstate.Waiting) bool {
	if w.Mandate.Guardian == nil {
		return p.HasQuorum()
	}
	next := w.Mandate.Guardian.Plain()
	added := filter(next.Keys, func(key manifest.Key) bool { return !slices.Contains(p.State().Guardian.Keys, key) })
	return p.missingKeys(next) <= 0 || p.missingKeys(manifest.Guardian{Keys: added, Threshold: 1}) <= 0
}

// Confirmed returns the mandates that have been put in force since the pool was opened, by its own commands.
func (p *Pool) Confirmed() []report.WaitingMandate { return p.confirmed }

// ReadAndConfirm is ReadLog, and then confirms the mandates that have waited out the delay, if we have the hot key.
func (p *Pool) ReadAndConfirm(ctx context.Context) error { return p.readAndConfirm(ctx, allRipe) }

// ReadForNewSeats is ReadAndConfirm for admissions and withdrawal addresses only.
func (p *Pool) ReadForNewSeats(ctx context.Context) error { return p.readAndConfirm(ctx, forNewSeats) }

// ReadOperators reads the log if one of some names is no operator's in our copy. If that operator's admission has waited
// out the delay, it is confirmed.
func (p *Pool) ReadOperators(ctx context.Context, names []string) error {
	if _, unknown := p.OperatorIDs(names); unknown == nil {
		return nil
	}
	isNamed := func(r manifest.OperatorRecord) bool {
		return slices.Contains(names, r.Name) || slices.Contains(names, fmt.Sprint(r.ID))
	}
	if err := p.ReadLog(ctx); err != nil || !slices.ContainsFunc(p.waitingForAdmission(), isNamed) {
		return cmp.Or(err, p.CheckCurrent())
	}
	return p.readAndConfirm(ctx, func(w poolstate.Waiting) bool { return slices.ContainsFunc(w.Mandate.Admit, isNamed) })
}

func (p *Pool) readAndConfirm(ctx context.Context, chosen ripeChoice) error {
	c, err := p.begin(ctx, chosen)
	if errors.Is(err, ErrNotHot) {
		return nil
	}
	if err != nil {
		return err
	}
	return c.sender.Settle(ctx)
}

// confirmRipe sends the second record of each chosen mandate whose delay has passed by the head's block, and so by any later one.
func (c *command) confirmRipe(choices ...ripeChoice) error {
	if c.folder.OnlyReads() {
		return nil
	}
	var ripe []report.WaitingMandate
	trial := c.State()
	var entries []poolstate.Entry
	for _, w := range trial.Waiting {
		entry := poolstate.Entry{Expiry: trial.Expiry(time.Now()), Confirm: &w.Digest}
		if c.log.HeadTime().Before(c.State().RipeAt(w)) || !slices.ContainsFunc(choices, func(chosen ripeChoice) bool { return chosen(w) }) {
			continue
		}
		if w.Mandate.Version != nil { // operators may have come, or gone back, during the delay
			if err := c.checkAllUpgraded(); err != nil {
				c.unconfirmed = fmt.Errorf("the log's new version still waits: %w", err)
				continue
			}
		}
		// One mandate can end another, as a new guardian does.
		if next, void := trial.Try(&entry, time.Now()); void == nil {
			trial, entries, ripe = next, append(entries, entry), append(ripe, describeWaiting(c.State(), w))
		}
	}
	if len(entries) == 0 {
		return c.shutOutOldReaders()
	}
	records, err := c.sender.Send(c.ctx, c.folder.HotKey(), entries...)
	if err == nil {
		err = c.sender.Land(c.ctx)
	}
	for i, record := range records {
		if err == nil && record.Err == nil {
			c.confirmed = append(c.confirmed, ripe[i])
		}
	}
	if err != nil {
		return err
	}
	if void := sender.Failure(records); void != nil && !errors.Is(void, poolstate.ErrNotWaiting) { // or a rival has confirmed it
		return void
	}
	return c.shutOutOldReaders()
}

// confirmSoon waits for the chosen mandates whose delay is about to end, confirms them, and waits for finality.
func (c *command) confirmSoon(chosen ripeChoice) error {
	var ripe time.Time
	awaited := filter(c.State().Waiting, chosen)
	for _, w := range awaited {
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
	if err := c.confirmRipe(chosen); err != nil {
		return err
	}
	if err := c.settle(); err != nil {
		return err
	}
	if err := c.awaitShutOut(); err != nil {
		return err
	}
	logged, err := c.loggedMandates()
	if err == nil && slices.ContainsFunc(awaited, func(w poolstate.Waiting) bool { return !logged[w.Digest] }) {
		return errReorg // of an earlier run's record, during the wait
	}
	return err
}

// orderDelayed gives an order that may have to wait for the delay, unless it is in force, or waits already.
func (p *Pool) orderDelayed(ctx context.Context, plan func() (mandate.Order, error)) error {
	c, err := p.begin(ctx)
	if err != nil {
		return err
	}
	var order mandate.Order
	same := func(w poolstate.Waiting) bool { return reflect.DeepEqual(w.Mandate.Order, order) }
	err = c.order(func() (_ []mandate.Order, err error) {
		if order, err = plan(); err != nil || isInForce(c.State(), &order) || slices.ContainsFunc(c.State().Waiting, same) {
			return nil, err
		}
		return []mandate.Order{order}, nil
	})
	if err != nil {
		return err
	}
	return c.confirmSoon(same)
}

// SetGuardian names a new guardian, which takes over after the delay.
func (p *Pool) SetGuardian(ctx context.Context, guardian manifest.Guardian) error {
	return p.orderDelayed(ctx, func() (mandate.Order, error) { return mandate.Order{Guardian: mandate.GuardianOf(guardian)}, nil })
}

// SetGuardianKeys is SetGuardian with the present threshold, or for another number of keys with just over half.
// It lets no default replace a threshold that somebody has chosen.
func (p *Pool) SetGuardianKeys(ctx context.Context, keys []manifest.Key) error {
	return p.orderDelayed(ctx, func() (mandate.Order, error) {
		next := manifest.Guardian{Keys: keys, Threshold: len(keys)/2 + 1}
		switch present := p.State().Guardian; {
		case len(present.Keys) == len(keys):
			next.Threshold = present.Threshold
		case present.Threshold != len(present.Keys)/2+1:
			return mandate.Order{}, fmt.Errorf("the present guardian is %d of %d keys, so give --threshold for the %d new ones",
				present.Threshold, len(present.Keys), len(keys))
		}
		return mandate.Order{Guardian: mandate.GuardianOf(next)}, nil
	})
}

// SetDelay changes the pool's delay. A longer one holds at once, and a shorter one after the present delay.
func (p *Pool) SetDelay(ctx context.Context, delay time.Duration) error {
	return p.orderDelayed(ctx, func() (mandate.Order, error) { return mandate.Order{Delay: &delay}, nil })
}

// AddWithdrawalAddress lets new validators pay out to a further address, after the pool's delay.
func (p *Pool) AddWithdrawalAddress(ctx context.Context, address duty.Address) error {
	return p.orderDelayed(ctx, func() (mandate.Order, error) { return mandate.Order{WithdrawalAddress: &address}, nil })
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
	isChosen := func(w report.WaitingMandate) bool {
		return len(ids) == 0 || slices.ContainsFunc(ids, func(id string) bool { return strings.EqualFold(w.ID, id) })
	}
	chosen := filter(waiting, isChosen)
	var wanted mandate.Mandate
	for _, w := range chosen {
		wanted.Cancel = append(wanted.Cancel, w.Mandate.Digest())
	}
	chain, err := p.log.Mandates()
	if err != nil {
		return nil, err
	}
	for _, m := range chain { // an earlier run's cancellation may not be final yet
		digest := m.Digest()
		if p.State().Cancelled(digest) && !p.FinalState().Cancelled(digest) && isChosen(report.WaitingMandate{ID: fmt.Sprintf("%x", digest[:6])}) {
			wanted.Cancel = append(wanted.Cancel, digest)
		}
	}
	err = c.order(func() ([]mandate.Order, error) {
		return []mandate.Order{{Cancel: slices.DeleteFunc(slices.Clone(wanted.Cancel), p.State().Cancelled)}}, nil
	})
	if err := c.complete([]mandate.Mandate{wanted}, err); err != nil {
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
