//go:build unported

package virtual_test

import (
	"context"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The key's new members die just before the certificate of its move. Its first members go back to backups from during
// their check, and so a second import, with a history, succeeds. The new members come back, and then get the certificate.
func TestMembersThatGetTheirCertificateLateKeepALoggedHistory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ restart, unproved bool }{
		"they run on":                      {},
		"they restart once they have it":   {restart: true},
		"a witness is down at each import": {unproved: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			importing := func(n *virtual.Network, run func()) {
				if c.unproved {
					killAll(n, 8)
					defer startAll(n, 8)
				}
				run()
			}
			options := oneImport()
			options.Scenario = "{operators: 12, validators: 1, slots_per_epoch: 4, slots: 80, proposal_share: 0}"
			options.Committee = firstFour
			virtual.Run(t, options, func(n *virtual.Network) {
				nameWitnesses(n)
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 40}
				importing(n, func() {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
						return p.Import(ctx, []coordinator.WholeKey{{Secret: secret}}, 4, 0, members)
					})
				})
				older := n.Pool.Copy()
				var backups []virtual.Backup
				for _, o := range n.Operators(firstFour...) {
					backups = append(backups, o.BackUp())
				}
				n.RunTo(n.Now() + 20)

				var once sync.Once
				die := func(cluster.OperatorID) error { once.Do(func() { killAll(n, 9, 10, 11, 12) }); return nil }
				try(n, n.Pool, virtual.Before(keyapi.Handover.Name, die, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.Move(ctx, []tbls.PublicKey{secret.PublicKey()}, []cluster.OperatorID{9, 10, 11, 12})
				}))
				killAll(n, firstFour...)
				for i, o := range n.Operators(firstFour...) {
					o.RestoreAll(backups[i])
				}
				startAll(n, firstFour...)
				n.RunTo(n.Now() + 2)
				importing(n, func() { older.Do(importWith(secret, history)) })
				before := len(votesOfTheImport(n))

				startAll(n, 9, 10, 11, 12)
				n.RunTo(n.Now() + 4)
				try(n, n.Pool, resumeAll)
				if c.restart {
					killAll(n, 9, 10, 11, 12)
					startAll(n, 9, 10, 11, 12)
				}
				n.RunTo(n.Now() + 16)
				if votes := votesOfTheImport(n)[before:]; len(votes) > 0 {
					n.T.Errorf("the new members vote in epoch %d, and the history ends in %d", votes[0].Target.Epoch, history.Target-1)
				}
			})
		})
	}
}
