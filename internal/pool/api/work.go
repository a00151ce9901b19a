package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// Worker carries jobs out on a pool. It holds the folder only during a job, so commands can run between two.
type Worker struct {
	Open func(context.Context) (*coordinator.Pool, error) // with the hot key, and no guardian key
	Send func(context.Context, []deposits.Exit) error
	// Turns is shared with an auto-replacer, which would otherwise wait for the whole queue. It may be nil.
	Turns wait.Turns
}

// Do is a Work. While the chain does not finalise, a job waits with the folder closed, and then goes on from the log.
func (w Worker) Do(ctx context.Context, order Order, progress func(string)) (any, []tbls.PublicKey, error) {
	for {
		result, keys, err := w.try(ctx, order, progress)
		if !errors.Is(err, sender.ErrNoFinality) {
			return result, keys, err
		}
		progress("waiting for the chain to finalise")
		if !wait.Sleep(ctx, stallPause) {
			return nil, nil, ctx.Err()
		}
	}
}

// stallPause is the time between two tries of a job that waits for finality.
const stallPause = time.Minute

func (w Worker) try(ctx context.Context, order Order, progress func(string)) (_ any, _ []tbls.PublicKey, err error) {
	progress("waiting for the auto-replacer")
	if err := w.Turns.Take(ctx); err != nil {
		return nil, nil, err
	}
	defer w.Turns.End()
	progress("opening the pool's folder")
	p, err := w.Open(ctx)
	for ; errors.Is(err, disk.ErrLocked); p, err = w.Open(ctx) {
		progress("waiting for a command that holds the pool's folder")
		if !wait.Sleep(ctx, retryPause) {
			break
		}
	}
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	p.Unattended = true
	p.Progress = func(step string, _, _ int) { progress(step) }
	if order.Create != nil {
		return create(ctx, p, order.Name, order.Create, order.Asked)
	}
	return w.exit(ctx, p, order.Exit)
}

func create(ctx context.Context, p *coordinator.Pool, name string, r *CreateRequest, asked mandate.Moment) (_ any, keys []tbls.PublicKey, _ error) {
	request := coordinator.Request{Name: name, Count: r.Count, Size: r.Size, Asked: asked}
	request.Compounding, request.Gwei, request.Graffiti, request.Customer = r.Compounding, r.Gwei, r.Graffiti, r.Customer
	if r.Withdrawal != nil {
		request.Withdrawal = *r.Withdrawal
	}
	made, outcome, err := p.CreateOnce(ctx, request)
	for _, d := range made {
		keys = append(keys, d.PublicKey)
	}
	return made, keys, withReasons(outcome, err)
}

func (w Worker) exit(ctx context.Context, p *coordinator.Pool, r *ExitRequest) (any, []tbls.PublicKey, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, nil, err
	}
	if p.OwnDelegation() == nil {
		return nil, nil, cmp.Or(p.CheckCurrent(), coordinator.ErrNoDelegatedKey)
	}
	if r.FirstIndex != nil {
		exits, outcome, err := p.SignEarlyExits(ctx, r.PublicKeys, *r.FirstIndex, nil)
		return exits, r.PublicKeys, withReasons(outcome, err)
	}
	onChain, err := p.OnChain(ctx, r.PublicKeys)
	staying := slices.DeleteFunc(slices.Clone(r.PublicKeys), func(key tbls.PublicKey) bool { return onChain[key].Status.Leaving() })
	if err == nil && r.Send && len(staying) > 0 {
		err = p.CheckExits(ctx, staying)
	}
	if err != nil || len(staying) == 0 { // to SignExits, no keys would mean all
		return []deposits.Exit{}, nil, err
	}
	exits, outcome, err := p.SignExits(ctx, staying)
	if err = withReasons(outcome, err); r.Send && len(exits) > 0 { // those that are signed need not wait for the others
		p.Progress("sending the exits", 0, len(exits))
		err = errors.Join(err, w.Send(ctx, exits))
	}
	byIndex := map[duty.ValidatorIndex]tbls.PublicKey{}
	for key, state := range onChain {
		byIndex[state.Index] = key
	}
	var keys []tbls.PublicKey
	for _, exit := range exits {
		keys = append(keys, byIndex[exit.Message.Index])
	}
	return exits, keys, err
}

// withReasons makes a failure of some validators a failure of the job, and says why they failed.
func withReasons(outcome *report.Outcome, err error) error {
	if outcome == nil || outcome.Err() == nil {
		return err
	}
	reasons := &report.Outcome{Failed: outcome.Failed, Blamed: outcome.Blamed} // the rest is about files
	return fmt.Errorf("%w\n%s", cmp.Or(err, outcome.Err()), strings.TrimSpace(reasons.String()))
}
