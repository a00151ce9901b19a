package accounts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// betweenChecks is how often every file is read again. Damage that is found early can still be undone.
const betweenChecks = 24 * time.Hour

// mostInAPass is how many epochs are booked before the newest get their turn again, however long the backlog.
const mostInAPass = 64

var errBacklog = errors.New("they are being read")

// Run keeps the accounts up to date until ctx ends. No failure ends it: the Overview and the log name each.
func (k *Keeper) Run(ctx context.Context, log *slog.Logger) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		complain := complainer(log, "the causes of misses cannot be saved; we keep them in memory, and try again")
		for isRunning := true; isRunning; {
			isRunning = wait.Sleep(ctx, k.slot())
			complain(k.notes.save(k.store))
		}
	})
	complain := complainer(log, "the accounts are incomplete; we try again")
	complainOfDraft := complainer(log, "the latest epochs cannot be read ahead of finality, so a node that prunes early will leave a gap")
	for ctx.Err() == nil {
		if err := k.CatchUp(ctx); ctx.Err() == nil && !errors.Is(err, errNoRoll) {
			complain(err)
			complainOfDraft(k.draftProblem)
		}
		wait.Sleep(ctx, k.slot())
	}
}

// complainer returns a function that logs an error, unless it is the same as the one before.
func complainer(log *slog.Logger, message string) func(error) {
	last := ""
	return func(err error) {
		text := fmt.Sprint(err)
		if err != nil && text != last {
			log.Warn(message, "error", err)
		}
		last = text
	}
}

func (k *Keeper) slot() time.Duration {
	if roll := k.roll.Load(); roll != nil {
		return roll.Chain.SlotLength
	}
	return time.Second
}

// CatchUp books each final epoch of the pool's life that is not booked, and fails if some are left.
func (k *Keeper) CatchUp(ctx context.Context) error {
	p, err := k.beginPass(ctx)
	for err == nil {
		if err = cmp.Or(p.catchUp(ctx), p.cannotTell()); err != nil || p.done < mostInAPass {
			break
		}
		p, err = k.beginPass(ctx)
	}
	if err == nil {
		err = p.checkNamed(Span{0, p.until})
	}
	if unread := k.rollProblem.Load(); unread != nil {
		err = *unread
	}
	k.life.setProblem(err)
	gaps := slices.DeleteFunc(slices.Clone(k.life.gaps), func(g Gap) bool { return g.Reason == NotFinal })
	if err == nil && len(gaps) > 0 {
		return fmt.Errorf("%d epochs are not booked, the latest being %v", Missing(gaps), gaps[len(gaps)-1])
	}
	return err
}

func (p *pass) catchUp(ctx context.Context) error {
	l := &p.life
	p.isServing = true
	p.draft(ctx)
	if p.first >= p.until {
		return nil
	}
	span := Span{p.first, p.until - 1}
	isCheckDue := time.Since(l.checked) >= betweenChecks
	// Pruned epochs come back only with another node, so they are tried just once in each epoch.
	mayGain := slices.ContainsFunc(l.gaps, func(g Gap) bool { return g.Reason != Pruned })
	if l.span != nil && *l.span == span && !mayGain && !isCheckDue {
		return nil
	}
	tally := l.tally
	if isCheckDue {
		tally = newTally()
	}
	missing, err := p.count(ctx, tally, span)
	if err != nil {
		return err
	}
	if l.span == nil { // the page need not wait for a long backlog
		var backlog []Gap
		for _, span := range missing {
			backlog = append(backlog, Gap{span, Unread, errBacklog.Error()})
		}
		l.publish(span, tally, backlog)
	}
	gaps := p.fill(ctx, missing)
	if _, err := p.count(ctx, tally, span); err != nil {
		return err
	}
	if l.publish(span, tally, gaps); isCheckDue {
		l.checked = time.Now()
	}
	terms := p.roll.terms()
	for _, over := range sealable(span) {
		if tally.sealed[over] || hasGapIn(gaps, over) {
			continue
		}
		if err := cmp.Or(ctx.Err(), p.store.seal(ctx, over)); err != nil {
			return err
		}
		if whole, err := p.store.read(over); err == nil && isShort(over) {
			_, _ = p.store.split(whole, terms) // so that no report has to wait for it
		}
		tally.sealed[over] = true
	}
	return nil
}

func hasGapIn(gaps []Gap, span Span) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.overlaps(span) })
}

// count reads each epoch of a span that a tally lacks, and returns those that have no sound sheet.
func (p *pass) count(ctx context.Context, t *tally, span Span) (missing []Span, _ error) {
	for epoch := span.From; epoch <= span.To && ctx.Err() == nil; epoch++ {
		if _, isCounted := t.epochs[epoch]; isCounted {
			continue
		}
		total, err := p.store.totalOf(epoch)
		switch {
		case isLost(err):
			missing = append(missing, Span{epoch, epoch})
		case err != nil:
			return nil, err
		default:
			p.life.add(t, epoch, &total)
		}
	}
	return joined(missing), ctx.Err()
}

func (s store) totalOf(epoch duty.Epoch) (Row, error) {
	found, err := s.read(Span{epoch, epoch})
	if err != nil {
		return Row{}, err
	}
	return found.total()
}
