package coordinator

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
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
}

// Waiting returns what waited for the delay when the operators were last asked.
func (p *Pool) Waiting() (all []WaitingMandate) {
	for _, w := range p.report.Waiting {
		id := fmt.Sprintf("%x", w.Digest[:6])
		all = append(all, WaitingMandate{ID: id, Order: w.Mandate.Summary(), Mandate: *w.Mandate, Left: w.Left})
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

// Cancel cancels the waiting mandates with these ids, or all if none is given. It returns those that it cancelled.
// It takes no vote and no hot key.
func (p *Pool) Cancel(ctx context.Context, ids []string) ([]WaitingMandate, error) {
	if err := p.readLog(ctx); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if !slices.ContainsFunc(p.Waiting(), func(w WaitingMandate) bool { return w.ID == strings.ToLower(id) }) {
			return nil, fmt.Errorf("no mandate %.20q waits; `splitkey pool status` lists those that do", id)
		}
	}
	chosen := filter(p.Waiting(), func(w WaitingMandate) bool {
		named := slices.ContainsFunc(ids, func(id string) bool { return strings.EqualFold(id, w.ID) })
		return named || len(ids) == 0
	})
	var digests []manifest.Digest
	for _, w := range chosen {
		digests = append(digests, w.Mandate.Digest())
	}
	if err := p.order(ctx, poollog.Order{Cancel: digests}); err != nil {
		return nil, err
	}
	return chosen, nil
}

// TakeoverOptions say how the log goes on after a takeover.
type TakeoverOptions struct {
	Keep      *uint64              // the height of the last entry to keep; nil keeps all that our copy has
	Witnesses []cluster.OperatorID // nil for as many as possible of the operators that answer
	Cost      vault.Cost           // for a new hot key, if this folder does not have the present one
	// Confirm is called before the guardian signs. It gets the decided entries that the takeover would drop, of our
	// copy and of every other that was in reach. An error stops the takeover.
	Confirm func(dropped []poollog.Decided) error
}

// TakeOver begins a takeover, unless one of this folder's waits already. It finishes the takeover if its delay has
// passed or is about to, and reports whether it did.
func (p *Pool) TakeOver(ctx context.Context, options TakeoverOptions) (finished bool, _ error) {
	if err := p.readLog(ctx); err != nil {
		return false, err
	}
	if p.ownTakeover() == nil || options.Keep != nil || options.Witnesses != nil {
		takeover, err := p.draftTakeover(options)
		if err != nil {
			return false, err
		}
		dropped := slices.Concat(p.log.Entries()[takeover.KeptHeight:], p.writer.Rivals(ctx, p.report))
		if err := options.Confirm(dropped); err != nil {
			return false, err
		}
		if err := p.order(ctx, poollog.Order{Takeover: takeover}); err != nil {
			return false, err
		}
		if err := p.catchUp(ctx); err != nil {
			return false, err
		}
	}
	return p.finishTakeover(ctx)
}

// ownTakeover returns the takeover that waits, if it names a key of this folder's.
func (p *Pool) ownTakeover() *poollog.Mandate {
	notice := p.log.WaitingTakeover()
	if notice == nil || !isKey(p.key, notice.Takeover.HotKey) && !isKey(p.nextKey, notice.Takeover.HotKey) {
		return nil
	}
	return notice
}

func (p *Pool) draftTakeover(options TakeoverOptions) (_ *poollog.Takeover, err error) {
	state := p.State()
	takeover := &poollog.Takeover{
		Number:     p.writer.NextNumber(),
		KeptHeight: state.Height,
		Kept:       state.Pool,
		Witnesses:  slices.Sorted(slices.Values(options.Witnesses)),
	}
	if options.Keep != nil {
		takeover.KeptHeight = *options.Keep
	}
	if takeover.KeptHeight > state.Height {
		return nil, fmt.Errorf("the log has no entry %d to keep: its last is %d", takeover.KeptHeight, state.Height)
	}
	kept, err := poollog.Fold(p.Definition(), p.log.Entries()[:takeover.KeptHeight])
	if err != nil {
		return nil, err
	}
	takeover.Kept = kept.Entry
	if len(takeover.Witnesses) == 0 {
		eligible := filter(p.answering(), func(r manifest.OperatorRecord) bool { return kept.Admitted(r.ID) })
		takeover.Witnesses, err = chooseWitnesses(eligible, nil)
		if err != nil {
			return nil, err
		}
	}
	for _, id := range takeover.Witnesses {
		if !kept.Admitted(id) {
			return nil, fmt.Errorf("operator %d is not admitted at entry %d, so it cannot be a witness", id, kept.Height)
		}
	}
	if err := p.checkCouldVote(takeover.Witnesses); err != nil {
		return nil, err
	}
	takeover.HotKey = p.log.HotKey().Key
	if p.CheckHotKey() != nil {
		takeover.HotKey, err = p.makeNextKey(options.Cost)
	}
	return takeover, err
}

// finishTakeover finishes this folder's takeover, if its delay has passed or is about to. It reports whether it did.
func (p *Pool) finishTakeover(ctx context.Context) (finished bool, _ error) {
	notice := p.ownTakeover()
	if notice == nil {
		return false, nil
	}
	soon := filter(p.Waiting(), func(w WaitingMandate) bool {
		return w.Mandate.Digest() == notice.Digest() && w.Left <= longestWait
	})
	if len(soon) == 0 {
		return false, nil
	}
	if err := p.waitOut(ctx, soon); err != nil {
		return false, err
	}
	// The store keeps the entries that our own copy drops.
	if err := p.store.AddDropped(p.writer.Rivals(ctx, p.report)); err != nil {
		return false, err
	}
	if _, err := p.writer.TakeOver(ctx); err != nil {
		return false, err
	}
	return true, p.catchUp(ctx)
}

// Dropped returns the entries that takeovers have dropped, but for mandates that are in the log again.
func (p *Pool) Dropped() ([]poollog.Decided, error) {
	dropped, err := p.store.Dropped()
	stillOut := func(d poollog.Decided) bool { return d.Mandate == nil || !p.log.HasMandate(d.Mandate.Digest()) }
	return filter(dropped, stillOut), err
}

// DroppedMandates returns the dropped mandates that can still be appended, in their order. Those are the ones that
// continue the log's chain of mandates.
func (p *Pool) DroppedMandates() (chain []poollog.Mandate, _ error) {
	dropped, err := p.Dropped()
	last := p.State().LastMandate
	for _, entry := range dropped {
		if entry.Mandate != nil && entry.Mandate.Previous == last {
			chain = append(chain, *entry.Mandate)
			last = entry.Mandate.Digest()
		}
	}
	return chain, err
}
