package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Land waits until the head has each record that was sent, or that record is given up.
func (s *Sender) Land(ctx context.Context) error {
	return s.Until(ctx, func() (string, int, int) { return s.count("waiting for a block", s.Log.Head()) })
}

// Settle waits until each record that was sent is final, or is given up.
func (s *Sender) Settle(ctx context.Context) error {
	return s.Until(ctx, func() (string, int, int) { return s.count(s.FinalityStep(), s.Log.Final()) })
}

// FinalityStep is the progress of a wait for finality.
func (s *Sender) FinalityStep() string {
	head := s.Log.Head()
	return fmt.Sprintf("waiting for finality, which is at epoch %d and must pass %d", s.Log.FinalEpoch(), head.EpochAt(head.Time.Time()))
}

// open returns the records after those that count for good. It frees the memory of these.
func (s *Sender) open() []*Record {
	for ; s.settled < len(s.records); s.settled++ {
		r := s.records[s.settled]
		if v := s.Log.VerdictOn(r.body, r.seal, r.after); v.Number == 0 || v.Void != nil || v.Number > s.Log.Final().Records {
			break
		}
		*r = Record{Err: r.Err, entry: &poolstate.Entry{Confirm: r.entry.Confirm}}
	}
	return s.records[s.settled:]
}

// count returns how many records have come to an end in a state, and how many there are.
func (s *Sender) count(step string, state *poolstate.State) (_ string, done, total int) {
	open := s.open()
	done = len(s.records) - len(open)
	for _, r := range open {
		verdict := s.Log.VerdictOn(r.body, r.seal, r.after)
		if r.Err != nil || verdict.Number != 0 && verdict.Void == nil && verdict.Number <= state.Records {
			done++
		}
	}
	return step, done, len(s.records)
}

// Until follows the log until a condition says that all of its subjects are done. Meanwhile it shows the condition's
// progress, and sends again each record that a reorg has dropped.
func (s *Sender) Until(ctx context.Context, condition func() (step string, done, total int)) error {
	for lastGood := time.Now(); ; {
		step, done, total := condition()
		if done == total {
			return nil
		}
		s.Progress(step, done, total)
		err := s.withFallback(ctx, func() error { return s.repair(ctx) })
		if err == nil {
			err = s.Sync(ctx)
		}
		if err == nil {
			lastGood = time.Now()
			if _, done, total := condition(); done == total {
				return nil
			}
		}
		hasFailed := err != nil && (time.Since(lastGood) > patience || errors.Is(err, poolstate.ErrVersion) || s.Log.StoreFailed())
		if hasFailed || !wait.Sleep(ctx, s.Poll()) {
			return fmt.Errorf("%s: %w", step, cmp.Or(ctx.Err(), err))
		}
	}
}

// repair looks after the first record that does not count at the head. Later ones may be void only for want of it.
func (s *Sender) repair(ctx context.Context) error {
	head := s.Log.Head()
	for _, r := range s.open() {
		verdict := s.Log.VerdictOn(r.body, r.seal, r.after)
		switch {
		case r.Err != nil, verdict.Number != 0 && verdict.Void == nil:
		case verdict.Number == 0 || verdict.Number == r.voidAt:
			if r.entry.Expiry == 0 || head.EpochAt(s.Log.HeadTime()) <= r.entry.Expiry {
				return s.await(ctx, r)
			}
			r.Err = fmt.Errorf("no block has taken %s, and %w: run the command again", r.entry.Summary(), poolstate.ErrExpired)
		default:
			_, void := head.Try(s.unexpired(r.entry), time.Now())
			if void != nil || !head.Wants(verdict.Header) || r.sends == mostSends {
				r.Err = fmt.Errorf("the log has not taken %s: %w", r.entry.Summary(), verdict.Void)
				continue
			}
			if err := s.broadcast(ctx, r); err != nil {
				return err
			}
			r.voidAt = verdict.Number
			return nil
		}
	}
	return nil
}

// Failure returns why the first of some records was given up, or nil.
func Failure(records []*Record) error {
	for _, r := range records {
		if r.Err != nil {
			return r.Err
		}
	}
	return nil
}

// Deploy sends the calls that deploy the contracts which the chain lacks, and again after a reorg, until a final block
// has both. It returns how many the chain lacked at first.
func (s *Sender) Deploy(ctx context.Context) (deployed int, _ error) {
	var sighting execution.Block
	for {
		calls, err := wallet.DeployCalls(ctx, s.Node)
		if err != nil {
			return deployed, err
		}
		if len(calls) > 0 {
			deployed, sighting = max(deployed, len(calls)), execution.Block{}
			if err := s.deploy(ctx, calls); err != nil {
				return deployed, err
			}
		}
		if s.isDeployedForGood(ctx, &sighting) {
			return deployed, nil
		}
		s.Progress("waiting for finality", 0, 1)
		if !wait.Sleep(ctx, s.Poll()) {
			return deployed, fmt.Errorf("waiting for finality: %w", ctx.Err())
		}
	}
}

func (s *Sender) deploy(ctx context.Context, calls []anchor.Call) error {
	if err := s.Quote(ctx, calls...); err != nil {
		return err
	}
	if s.ExportTo != "" {
		return s.Export(ctx, 0, calls...)
	}
	s.Progress("waiting for a block", 0, len(calls))
	_, err := s.wallet.Deploy(ctx)
	return err
}

// isDeployedForGood asks the finalised block. If the node lacks that state, the block of a sighting must be final.
func (s *Sender) isDeployedForGood(ctx context.Context, sighting *execution.Block) bool {
	final, err := s.Node.Finalized(ctx)
	if err != nil || s.hasContracts(ctx, final) {
		return err == nil
	}
	if *sighting == (execution.Block{}) {
		if head, err := s.Node.Head(ctx); err == nil && s.hasContracts(ctx, head) {
			*sighting = head
		}
		return false
	}
	onChain, err := s.Node.BlockAt(ctx, sighting.Number)
	if err == nil && onChain != *sighting {
		*sighting = execution.Block{}
		return false
	}
	return err == nil && sighting.Number <= final.Number
}

func (s *Sender) hasContracts(ctx context.Context, at execution.Block) bool {
	_, err := s.Node.Claims(ctx, []duty.Address{{}}, at) // first, since Read makes do with a later block's state
	if err == nil {
		_, err = s.Node.Read(ctx, anchor.Lane{}, at)
	}
	return err == nil
}
