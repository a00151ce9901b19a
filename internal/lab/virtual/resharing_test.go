package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// dawdler is one Byzantine operator. Once the pool has asked it for the step `from`, it answers each request just
// within the pool's timeout. In all else it is honest.
type dawdler struct {
	id      cluster.OperatorID
	from    string
	dawdles atomic.Bool
}

func (d *dawdler) during(command virtual.Command) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		dial := p.Dial
		p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			honest, err := dial(ctx, to, key)
			if err != nil || to.ID != d.id {
				return honest, err
			}
			ours, theirs := net.Pipe()
			go d.serve(&keyapi.Conn{Conn: theirs}, honest, p.Timeout-time.Second)
			return &keyapi.Conn{Conn: ours}, nil
		}
		return command(ctx, p)
	}
}

func (d *dawdler) serve(pool, honest *keyapi.Conn, patience time.Duration) {
	defer func() { _ = errors.Join(pool.Close(), honest.Close()) }()
	for {
		r, err := pool.Next(time.Hour)
		if err != nil {
			return
		}
		if r.Step == d.from {
			d.dawdles.Store(true)
		}
		step := keyapi.Undecoded(r.Step)
		results, err := step.Ask(honest, r.Questions, time.Minute)
		if err != nil {
			return
		}
		if d.dawdles.Load() {
			time.Sleep(patience)
		}
		_ = step.Serve(pool, r, func([]codec.Raw) (answers []codec.Raw, refusals []error) {
			for _, result := range results {
				answers, refusals = append(answers, result.Answer), append(refusals, result.Err())
			}
			return answers, refusals
		})
	}
}

func TestOneMemberDoesNotHoldBackTheCertificatesOfAResharing(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 64}"}, func(n *virtual.Network) {
		n.RunTo(4)
		liar := &dawdler{id: 4, from: keyapi.ProveSwitch.Name}
		n.Pool.Do(liar.during(refreshAll))
		n.ExpectAllLanded(0, 64)
		time.Sleep(time.Minute) // for the liar's last answer
	})
}

// The other three members are healthy, and a threshold. So the fourth cannot keep its seat.
func TestOneMemberDoesNotBlockItsOwnReplacement(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, validators: 2, slots_per_epoch: 8, slots: 96}", Committee: firstFour}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		liar := &dawdler{id: 4, from: keyapi.Open.Name}
		replaced := try(n, n.Pool, liar.during(replaceFour(5)))
		if !replaced && !try(n, n.Pool, liar.during(replaceFour(5))) {
			n.T.Errorf("after two commands and %.0f slots, the liar still has its seats", n.Now())
		}
		time.Sleep(time.Minute) // for the liar's last answer
	})
}

// One member of seven is down for four slots, just as the pool refreshes. Long after it is back, two others die.
// That is f, so every duty must land. The refresh may refuse, or wait, or the member may get its share later.
func TestACommitteeOfSevenStillBearsTwoFaultsAfterARefresh(t *testing.T) {
	t.Parallel()
	const scenario = `
operators: 7
committee_sizes: {7: 1}
slots_per_epoch: 8
slots: 56
events:
  - {at: 2, for: 4, who: {ids: [7]}, do: kill}
  - {at: 39, who: {ids: [1, 2]}, do: kill}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(3)
		try(n, n.Pool, refreshAll)
		n.ExpectAllLanded(40, 56)
	})
}

// Finality stops before the switch is final, so nobody hands over, and the keys stay with their members.
func TestACommitteeThatRestartsWhileItsSwitchIsOverdueSignsOn(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart("{at: 8, do: no_finality}"), func(n *virtual.Network) {
		n.RunTo(2)
		n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.ExpectAllLanded(32, 40)
		n.RunTo(42)
		restartAll(n, 1, 2, 3, 4)
		n.ExpectAllLanded(48, 56)
	})
}

func replaceFourWithFive(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return p.Replace(ctx, 4, 5)
}

// The selection proofs are made after the run, when the first shares have been erased.
func TestARunWithAggregationIsJudgedAfterAReplacement(t *testing.T) {
	options := virtual.Options{
		Scenario:  "{operators: 5, validators: 4, slots_per_epoch: 4, slots: 16, aggregation: true}",
		Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 1, 5)
		})
		n.ExpectAllLanded(0, 16)
	})
}

// The record must have the offers of the members that owe each proposal.
func TestARunUnderGloasIsJudgedAfterAReplacement(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 5, validators: 4, slots_per_epoch: 4, slots: 16, gloas_epoch: 0, proposal_share: 1}",
		Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(replaceFourWithFive)
		n.ExpectAllLanded(0, 16)
	})
}

// The four nodes have four heads, so none has f + 1 votes, and the committee signs the target. Every node has that
// block's payload, so the vote must not call it absent. The audit checks that.
func TestAVoteForTheTargetIsNoWrongStatus(t *testing.T) {
	const split = `
validators: 8
slots_per_epoch: 8
slots: 16
gloas_epoch: 0
proposal_share: 0
block_ms: [1000, 1000]
events:
  - {at: 2, for: 5, who: {ids: [1]}, do: late_block, lag_ms: 12000}
  - {at: 2, for: 5, who: {ids: [2]}, do: late_block, lag_ms: 24000}
  - {at: 2, for: 5, who: {ids: [3]}, do: late_block, lag_ms: 36000}
`
	virtual.Run(t, virtual.Options{Scenario: split}, nil)
}

// Operator 7 loses its new shares and operator 6 misses a question, so the pool deals generation 1 again.
func TestARunIsJudgedAfterAMemberHasLostItsNewShares(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 7, validators: 2, slots_per_epoch: 4, slots: 48, proposal_share: 1}",
		Committee: []uint32{1, 2, 3, 4},
		Allow:     []audit.Rule{audit.Liveness},
	}
	var dir string
	virtual.Run(t, options, func(n *virtual.Network) {
		dir = n.Dir
		n.RunTo(1)
		backup := n.Operator(7).BackUp()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 5, 6, 7})
		})
		n.Operator(7).Kill()
		n.Operator(7).RestoreAll(backup)
		n.Operator(7).Start()
		n.RunTo(16)
		missed := func(id cluster.OperatorID) error {
			if id == 6 {
				return errors.New("connection reset")
			}
			return nil
		}
		n.Pool.Do(virtual.Before(keyapi.Survey.Name, missed, refreshAll))
		n.ExpectAllLanded(40, 48)
	})
	successors, err := record.Successors.Load(dir)
	if err != nil || len(successors) != 4 || successors[1].Generation != 2 {
		t.Errorf("want generations 1 and 2 for each validator, got %+v, %v", successors, err)
	}
}

// Electra names no proposers ahead, so nobody can prepare for a first Gloas block that follows it. All else is owed.
func TestARunThatGoesFromElectraToGloasIsJudged(t *testing.T) {
	t.Parallel()
	const both = "{validators: 8, slots_per_epoch: 4, slots: 16, fulu_epoch: 2, gloas_epoch: 2, proposal_share: 1, " +
		"listed_builders: 2, builder_share: 0.5}"
	result := virtual.Run(t, virtual.Options{Scenario: both}, func(n *virtual.Network) { n.ExpectAllLanded(0, 16) })
	if f := result.Report.Gloas.Preferences; f.Owed != 8 || f.Eligible != 7 || f.LandedEligible != 7 {
		t.Errorf("want all preferences but the first to be eligible and to land, got %+v", f)
	}
}
