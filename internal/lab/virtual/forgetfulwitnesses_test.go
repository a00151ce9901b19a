//go:build unported

package virtual_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// takeImages copies the whole folders of some operators. The result puts them back, while those operators are off.
func takeImages(n *virtual.Network, ids ...uint32) (restore func()) {
	var backups []virtual.Backup
	var logs []string
	for i, o := range n.Operators(ids...) {
		backups, logs = append(backups, o.BackUp()), append(logs, n.T.TempDir())
		copyOver(n, logs[i], filepath.Join(o.Dir, operator.PoolsDir))
	}
	return func() {
		for i, o := range n.Operators(ids...) {
			o.RestoreAll(backups[i])
			copyOver(n, filepath.Join(o.Dir, operator.PoolsDir), logs[i])
		}
	}
}

// The members are the witnesses, and nobody lies. Operator 4 is down during a stop, and operator 3 is off after it.
// Then 1 and 2 start from images of before, and 4 starts too. The key runs elsewhere by now.
func TestTwoRestoredWitnessesOfFourSignNothingAfterAStop(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S26", `has promised to sign nothing from epoch \d+ on, and has voted in epoch`)
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		n.RunTo(28.7)
		restore := takeImages(n, 1, 2)
		killAll(n, 4)
		var history duty.Watermark
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, secrets)
			history = histories[keys[0]]
			return outcome, err
		})

		n.RunTo(40)
		killAll(n, 1, 2, 3)
		restore()
		startAll(n, 1, 2, 4)
		n.RunTo(56)
		votes := votesOfTheImport(n)
		if last := votes[len(votes)-1].Target.Epoch; last >= history.Target {
			n.T.Errorf("the pool has promised to sign nothing from epoch %d on, and has voted in epoch %d", history.Target, last)
		}
	})
}

// The same after a move, whose new members sign all along.
func TestTwoRestoredWitnessesOfFourDoNotSignBesideTheNewMembers(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.SetWitnesses(ctx, []cluster.OperatorID{1, 2, 3, 4})
		})
		n.RunTo(2)
		restore := takeImages(n, 1, 2)
		killAll(n, 4)
		n.RunTo(4)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
		})
		n.RunTo(22)
		killAll(n, 1, 2, 3)
		restore()
		startAll(n, 1, 2, 4)
	})
}

// The same after a second import, which brings a longer history.
func TestThreeRestoredWitnessesOfFourKeepToASecondImportsHistory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S26", `votes in epoch \d+, and the history ends in`)
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		importWith := func(history duty.Watermark) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
				return p.Import(ctx, []coordinator.WholeKey{{Secret: secret, History: history}}, 4, 0, members)
			}
		}
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 11}
		n.Pool.Do(importWith(duty.Watermark{}))
		n.RunTo(1.7)
		restore := takeImages(n, 1, 2, 3)
		n.Pool.Do(importWith(history))

		killAll(n, 1, 2, 3, 4)
		restore()
		startAll(n, 1, 2, 3)
		n.RunTo(36.7)
		if votes := votesOfTheImport(n); len(votes) > 0 && votes[0].Target.Epoch < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", votes[0].Target.Epoch, history.Target-1)
		}
	})
}
