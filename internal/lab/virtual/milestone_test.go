package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// A pool's whole life, with no log but the chain's. Every former member comes back from a backup at the end.
func TestAPoolCreatesImportsRestartsReplacesAndStopsByTheChain(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{validators: 4, operators: 5, slots_per_epoch: 4, slots: 120, proposal_share: 0}", Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		created, began := []duty.ValidatorIndex{0, 1, 2, 3}, n.Epoch()+1
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		imported, index := keys[0], duty.ValidatorIndex(4)
		runEpochs(n, 5)
		expectVotes(n, true, began, n.Epoch(), created...)
		expectVotes(n, true, n.Epoch()-1, n.Epoch(), index)

		// With no plan on any disk, only the views of the chain can clear them.
		for _, o := range n.Operators() {
			o.Kill()
			o.EmptyStore()
		}
		for _, o := range n.Operators() {
			o.Start()
		}
		runEpochs(n, 1)
		restarted := n.Epoch()
		backups := map[*virtual.Operator]virtual.Backup{}
		for _, o := range n.Operators() {
			backups[o] = o.BackUp()
		}

		n.Operator(4).Kill()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4) })
		runEpochs(n, 2)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		runEpochs(n, 2)
		n.Operator(1).Start()

		var history duty.Watermark
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secrets[0]})
			history = histories[imported]
			return outcome, err
		})
		runEpochs(n, 3)
		for _, o := range n.Operators(1, 2, 3, 5) {
			if holds(o, imported) {
				n.T.Errorf("operator %d has not erased its share of the stopped key", o.ID)
			}
		}
		expectVotes(n, true, restarted, n.Epoch(), created...)
		expectVotes(n, true, restarted, history.Target, index)

		restored := n.Epoch()
		for _, o := range n.Operators(1, 2, 3, 5) {
			o.Kill()
		}
		for _, o := range n.Operators(1, 2, 3, 4) {
			o.RestoreAll(backups[o])
			o.Start()
			o.CountAsFaulty() // it has lost its new shares
		}
		runEpochs(n, 4)
		expectVotes(n, false, restored+1, n.Epoch(), created...)
		expectVotes(n, false, history.Target, n.Epoch(), index)
	})
}
