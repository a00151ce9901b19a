package virtual_test

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var firstFour = []uint32{1, 2, 3, 4}

// replaceFour gives the seats of operator 4 to another.
func replaceFour(newcomer cluster.OperatorID) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Replace(ctx, 4, newcomer)
	}
}

func pause(d time.Duration) func(cluster.OperatorID) error {
	return func(cluster.OperatorID) error {
		time.Sleep(d)
		return nil
	}
}

func hangUp(cluster.OperatorID) error { return errors.New("the pool hung up") }

func summary(n *virtual.Network) (s report.Summary) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
		s, err = p.Summary(ctx)
		return nil, err
	})
	return s
}

// canSign counts the validators of which the pool's status says that they can sign.
func canSign(n *virtual.Network) (count int) {
	for _, v := range summary(n).Validators {
		if v.CanSign() {
			count++
		}
	}
	return count
}

func vouchForAll(n *virtual.Network) {
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, err := p.Vouch(ctx)
		return nil, err
	})
}

// together runs commands at the same time, and waits for all of them.
func together(commands ...func()) {
	var running sync.WaitGroup
	for _, command := range commands {
		running.Go(command)
	}
	running.Wait()
}

// try runs a command that may fail, and logs what it said.
func try(n *virtual.Network, pool *virtual.Pool, command virtual.Command) (succeeded bool) {
	n.T.Helper()
	outcome, err := pool.Try(command)
	if err == nil {
		err = outcome.Err()
	}
	n.T.Logf("slot %.1f: the command ended in %v\n%v", n.Now(), err, outcome)
	return err == nil
}

func refreshAll(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return p.Refresh(ctx, nil)
}

func killAll(n *virtual.Network, ids ...uint32) {
	for _, o := range n.Operators(ids...) {
		o.Kill()
	}
}

func startAll(n *virtual.Network, ids ...uint32) {
	for _, o := range n.Operators(ids...) {
		o.Start()
	}
}

// votedEpochs returns the target epochs of a validator's attestations that have reached the chain.
func votedEpochs(n *virtual.Network, index duty.ValidatorIndex) map[duty.Epoch]bool {
	voted := map[duty.Epoch]bool{}
	err := record.Submissions.Each(n.Dir, func(s record.Submission) {
		if vote, isVote := s.Message.(duty.Attestation); isVote && s.Validator == index {
			voted[vote.Target.Epoch] = true
		}
	})
	if err != nil {
		n.T.Fatal(err)
	}
	return voted
}

// expectVotes is for the epochs from first up to, but not including, end.
func expectVotes(n *virtual.Network, want bool, first, end duty.Epoch, indices ...duty.ValidatorIndex) {
	n.T.Helper()
	if first >= end {
		n.T.Errorf("there is no epoch from %d up to %d", first, end)
	}
	for _, index := range indices {
		voted := votedEpochs(n, index)
		for epoch := first; epoch < end; epoch++ {
			if voted[epoch] != want {
				n.T.Errorf("validator %d has voted in epoch %d: %v", index, epoch, !want)
			}
		}
	}
}

// runEpochs runs to the start of the epoch that is so many after this one.
func runEpochs(n *virtual.Network, count duty.Epoch) {
	n.RunFor(time.Until(n.Chain.Start(n.Chain.FirstSlot(n.Epoch() + count))))
}

func resume(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
