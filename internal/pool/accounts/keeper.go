package accounts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// patience is how long one reading may take. A node may have to replay thousands of slots for an old epoch.
const patience = 10 * time.Minute

// Keeper keeps one pool's accounts in a folder, which other Keepers may use meanwhile.
// It needs a roll first, from Learn or SetRoll. Only one call of Run, CatchUp or Report may run at a time.
type Keeper struct {
	// Progress, if set, is told of each epoch that is about to be read.
	Progress func(step string, done, total int)
	// Owners, if set before Learn, can also take an account from the pool for the epochs in which its policy has named that.
	Owners Owners

	store    store
	chain    Chain
	register *register // nil until it is read

	drafted      time.Time
	draftProblem error

	roll        atomic.Pointer[Roll]
	rollProblem atomic.Pointer[error] // why a later roll could not be read
	notes       notes
	life        life
}

// NewKeeper returns a Keeper. It touches no file yet.
func NewKeeper(dir string, pool manifest.Digest, chain Chain) *Keeper {
	return &Keeper{store: store{dir, pool, map[int]Listing{}}, chain: chain}
}

// pass is one attempt to book what is missing, by one roll.
type pass struct {
	*Keeper
	roll         *Roll
	first, until duty.Epoch // the accounts begin with the one, and can be booked up to the epoch before the other
	unreachable  error      // why the chain cannot be read now

	isServing   bool // and not only reporting
	done, total int
}

var errNoRoll = errors.New("the pool's log has not been read yet")

func (k *Keeper) beginPass(ctx context.Context) (_ *pass, err error) {
	p := &pass{Keeper: k, roll: k.roll.Load()}
	if p.roll == nil {
		return nil, errNoRoll
	}
	if k.register == nil {
		if k.register, err = k.store.readRegister(); err != nil {
			return nil, err
		}
	}
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var made progress
	if made, p.unreachable = k.register.advance(limited, k.chain, p.roll); made.hasChanged {
		_ = k.store.saveRegister(k.register) // a folder that we may only read still gives reports
	}
	if made.hasLatecomer {
		k.life.checked = time.Time{}
	}
	p.first, p.until = k.register.first(p.roll), k.register.until
	return p, ctx.Err()
}

// fill books as much of some spans as it can, and returns the rest. The newest span goes first: that one is still there
// for certain, and nodes may be slow to refuse the others.
func (p *pass) fill(ctx context.Context, missing []Span) (gaps []Gap) {
	for _, span := range missing {
		p.total += int(span.Len())
	}
	drafted := income.DraftedIn(draftsIn(p.store.dir))
	for _, span := range slices.Backward(missing) {
		for next := span.From; next <= span.To; next++ {
			err := p.book(ctx, next)
			if err == nil {
				continue
			}
			gap := gapOf(Span{next, span.To}, err)
			if at, _ := slices.BinarySearch(drafted, next+1); at < len(drafted) { // a draft outlasts its neighbours' states
				gap.To = min(gap.To, drafted[at]-1)
			}
			gap.To = p.lastFailing(ctx, gap)
			gaps, next = appendGap(gaps, gap), gap.To
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.From, b.From) })
	return gaps
}

// appendGap joins a gap to the last, if it goes on for the same reason.
func appendGap(gaps []Gap, gap Gap) []Gap {
	if last := len(gaps) - 1; last >= 0 && gaps[last].To+1 == gap.From && gaps[last].Reason == gap.Reason {
		gaps[last].To = gap.To
		return gaps
	}
	return append(gaps, gap)
}

// lastFailing finds how far a gap's epochs fail for the reason of its first. A node's history has one lower edge, so it
// searches in growing steps and then by halves: a pruned year costs some 45 readings.
func (p *pass) lastFailing(ctx context.Context, gap Gap) duty.Epoch {
	span := gap.Span
	failed, beyond := span.From, span.To+1
	for failed+1 < beyond {
		next := failed + (beyond-failed)/2
		if beyond > span.To {
			next = min(failed+1+(failed-span.From)/2, span.To)
		}
		if err := p.book(ctx, next); err == nil || gapOf(span, err).Reason != gap.Reason {
			beyond = next
		} else {
			failed = next
		}
	}
	return failed
}

func gapOf(span Span, err error) Gap {
	gap := Gap{span, Unread, err.Error()}
	if errors.Is(err, income.ErrPruned) {
		gap.Reason = Pruned
	} else if errors.Is(err, income.ErrUnsettled) { // a bid may be paid an epoch late
		gap.Reason = NotFinal
	}
	return gap
}

var errLogBehind = errors.New("this folder's copy of the pool's log is behind the accounts: its execution node must catch up")

// book makes sure that an epoch has a sound sheet.
func (p *pass) book(ctx context.Context, epoch duty.Epoch) error {
	// Another process removes the causes once it has booked the epoch, so they are read before we look for its sheet.
	stopped, err := p.store.readCauses(epoch)
	if err != nil {
		return err
	}
	_, lost := p.store.read(Span{epoch, epoch})
	if !isLost(lost) {
		return lost
	}
	if isRestored, err := p.store.restore(ctx, epoch, p.first); isRestored || err != nil {
		return err
	}
	if err := cmp.Or(ctx.Err(), p.unreachable); err != nil {
		return err
	}
	if epoch >= p.roll.Until {
		return errLogBehind
	}
	if p.Progress != nil {
		p.Progress("booking epochs", p.done, p.total)
	}
	if p.isServing {
		if p.done >= mostInAPass {
			return errBacklog
		}
		p.draft(ctx)
	}
	fresh, err := p.readEpoch(ctx, epoch, stopped)
	if err != nil {
		if _, lacking := p.store.read(Span{epoch, epoch}); lacking == nil {
			return nil // another process has booked it meanwhile, and taken its draft away
		}
		if errors.Is(lost, errPartial) {
			return fmt.Errorf("%w; %w", lost, err)
		}
		return err
	}
	if err := p.store.write(fresh); err != nil {
		return err
	}
	p.done++
	p.chain.Forget(epoch)
	_ = os.Remove(p.store.causesPath(epoch)) // only to free the space
	return nil
}

// draft has the chain read the epochs that are over and not yet final, since some nodes drop them once they are.
// It does so at most once a slot while an epoch is young, since a stop must find the last one drafted. Later in the
// epoch only a reorganisation brings news, and once in each quarter will do.
func (p *pass) draft(ctx context.Context) {
	chain := p.roll.Chain
	pause := epochLength(chain) / 4
	if p.drafted.Before(chain.Start(chain.FirstSlot(p.roll.epochNow())).Add(pause)) {
		pause = min(pause, chain.SlotLength)
	}
	if p.unreachable != nil && !errors.Is(p.unreachable, income.ErrDisputed) || time.Since(p.drafted) < pause {
		return
	}
	lives := map[duty.ValidatorIndex]income.Life{}
	for position, v := range p.roll.Validators {
		for _, listings := range []map[int]Listing{p.register.listings, p.register.awaited} {
			if listing, isListed := listings[position]; isListed && len(v.Tenures) > 0 {
				lives[listing.Index] = income.Life{
					Activation: listing.Activation, WantedFrom: v.Tenures[0].From,
					FeeRecipient: func(epoch duty.Epoch) duty.Address { return p.roll.FeeRecipient(&p.roll.Validators[position], epoch) },
				}
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.drafted, p.draftProblem = time.Now(), p.chain.Draft(ctx, lives)
}
