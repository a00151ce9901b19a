//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The witnesses are lost for good. Members that have run on move their validators as ever. Those that have restarted
// meanwhile look just like old disks, and sign again once the owner has answered for the keys.
func TestAPoolThatHasLostItsWitnessesGoesOn(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"the members have run on": false, "they have restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart(""), func(n *virtual.Network) {
				nameWitnesses(n)
				n.RunTo(2)
				killAll(n, 5, 6, 7, 8)
				if restarts {
					killAll(n, 1, 2, 3, 4)
					startAll(n, 1, 2, 3, 4)
				}
				options := coordinator.TakeoverOptions{Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil }}
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					_, err := p.TakeOver(ctx, options)
					return nil, err
				})
				n.RunTo(n.Now() + 10)
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					outcome, err := p.Refresh(ctx, nil)
					unseen, isRefused := errors.AsType[*coordinator.UnseenError](err)
					if isRefused != restarts {
						n.T.Errorf("the refresh says: %v", err)
					}
					if !isRefused {
						return outcome, err
					}
					p.Risked = unseen.Keys
					return p.Refresh(ctx, nil)
				})
				n.ExpectAllLanded(44, 52)
			})
		})
	}
}
