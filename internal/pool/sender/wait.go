package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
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
		if v := s.verdict(r); v.Number == 0 || v.Void != nil || v.Number > s.Log.Final().Records {
			break
		}
		s.wallet.Release(r.pending)
		*r = Record{Err: r.Err, isNotice: r.isNotice, entry: &poolstate.Entry{Confirm: r.entry.Confirm}}
	}
	return s.records[s.settled:]
}

// count returns how many records have come to an end in a state, and how many there are.
func (s *Sender) count(step string, state *poolstate.State) (_ string, done, total int) {
	open := s.open()
	done = len(s.records) - len(open)
	for _, r := range open {
		verdict := s.verdict(r)
		if r.Err != nil || r.isNeedless || verdict.Number != 0 && verdict.Void == nil && verdict.Number <= state.Records {
			done++
		}
	}
	return step, done, len(s.records)
}

// Until follows the log until a condition says that all of its subjects are done. Meanwhile it shows the condition's
// progress, and sends again each record that a reorg has dropped. It fails if the nodes fail or are behind for too long,
// if a record is overdue, and if the chain does not finalise for too long.
func (s *Sender) Until(ctx context.Context, judge func() (step string, done, total int)) error {
	condition := func() (step string, done, total int) {
		if s.awaitsDropped() {
			return "waiting for the records that a reorg has dropped", 0, 1
		}
		return judge()
	}
	var err error
	for lastGood, lastFinality := time.Now(), time.Now(); ; {
		step, done, total := condition()
		if done == total {
			return nil
		}
		s.Progress(step+s.obstacle(err), done, total)
		unrepaired := s.repair(ctx)
		if err = errors.Join(s.read(ctx), unrepaired); err == nil {
			lastGood = time.Now()
		}
		if _, done, total := condition(); done == total {
			return nil
		}
		if s.Log.Finalises() {
			lastFinality = time.Now()
		} else if err == nil && (s.Unattended || time.Since(lastFinality) > longestStall*s.Log.Head().EpochLength()) {
			return fmt.Errorf("%s: %w", step, ErrNoFinality)
		}
		hasFailed := err != nil && (time.Since(lastGood) > patience || errors.Is(err, wallet.ErrOverdue) ||
			errors.Is(err, poolstate.ErrVersion) || s.Log.StoreFailed())
		if hasFailed || !wait.Sleep(ctx, s.Poll()) {
			return fmt.Errorf("%s: %w", step, cmp.Or(ctx.Err(), err))
		}
	}
}

// obstacle returns the words that a step's progress gains from what holds it up, if anything does.
func (s *Sender) obstacle(nodesFailure error) string {
	for _, r := range s.open() {
		if r.pending.TooDear() != nil && s.lacks(r) {
			return fmt.Sprint(", but ", withRemedy(r.pending.TooDear()))
		}
	}
	if nodesFailure != nil {
		return fmt.Sprintf(", but execution node %s fails or is behind", s.Node.Name())
	}
	return ""
}

// repair looks after the first record that does not count at the head. Later ones may be void only for want of it.
func (s *Sender) repair(ctx context.Context) error {
	head := s.Log.Head()
	for _, r := range s.open() {
		switch verdict := s.verdict(r); {
		case !s.lacks(r):
			if r.pending != nil {
				r.pending.Renew()
			}
		case verdict.Number == 0 || verdict.Number == r.voidAt:
			if r.entry.Expiry == 0 || head.EpochAt(s.Log.HeadTime()) <= r.entry.Expiry {
				return s.push(ctx, r)
			}
			expired := fmt.Errorf("no block has taken %s, and %w: run the command again", r.entry.Summary(), poolstate.ErrExpired)
			s.giveUp(r, errors.Join(expired, withRemedy(r.pending.TooDear())))
		default:
			_, void := head.Try(s.unexpired(r.entry), time.Now())
			if void != nil || !head.Wants(verdict.Header) || r.sends == mostSends {
				s.giveUp(r, fmt.Errorf("the log has not taken %s: %w", r.entry.Summary(), verdict.Void))
				continue
			}
			if len(s.Node.Others(s.Fallbacks)) == 0 {
				s.giveUp(r, fmt.Errorf("the log has not taken %s: %w, and %w", r.entry.Summary(), verdict.Void, wallet.ErrOneNode))
				continue
			}
			if err := s.checkSeconded(ctx); err != nil {
				return err
			}
			r.voidAt = verdict.Number
			return s.broadcast(ctx, r)
		}
	}
	return nil
}

// checkSeconded fails unless another node has the log of our head, and none that keeps up with the chain has another.
// A forged log in which a record is void would have us pay for that record again.
func (s *Sender) checkSeconded(ctx context.Context) error {
	head := s.Log.Head()
	unseconded := fmt.Errorf("only execution node %s shows a record as void, so it is not paid for again", s.Node.Name())
	for _, node := range s.Node.Others(s.Fallbacks) {
		if block, err := node.Head(ctx); err != nil || !s.Log.IsRecent(block) {
			continue
		}
		switch tip, err := node.LatestTip(ctx, head.Lane.ID); {
		case err != nil:
		case tip.Word != head.Word:
			return fmt.Errorf("execution nodes %s and %s show different logs, so nothing is paid for again: leave the wrong one out",
				s.Node.Name(), node.Name())
		default:
			unseconded = nil
		}
	}
	return unseconded
}

// push takes one step for a record that waits for a block.
func (s *Sender) push(ctx context.Context, r *Record) error {
	if r.pending == nil { // a reorg has dropped somebody else's copy
		return s.broadcast(ctx, r)
	}
	// A node that follows the chain shows a record's expiry, after which the record cannot count any more.
	if overdue := r.pending.CheckDue(); overdue != nil && (r.entry.Expiry == 0 || s.Log.CheckCurrent() != nil) {
		return fmt.Errorf("%s: %w", r.entry.Summary(), errors.Join(overdue, withRemedy(r.pending.TooDear())))
	}
	err := wallet.ErrNonceUsed
	if r.pending.WasOffered() {
		_, _, err = s.wallet.Look(ctx, r.pending)
	}
	if errors.Is(err, wallet.ErrNonceUsed) {
		err = s.resend(ctx, r)
	}
	if errors.Is(err, wallet.ErrReverted) {
		s.giveUp(r, fmt.Errorf("the log has not taken %s: %w", r.entry.Summary(), err))
		return nil
	}
	return err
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
