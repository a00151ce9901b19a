package virtual_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Member 2 hands the restored disk the certificate, and no three members are left to vote with it.
func TestAVouchIsRefusedForADiskThatAPeerHasToldOfAResharing(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots: 80, slots_per_epoch: 4, validators: 4, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		restored := n.Operator(1)
		n.RunTo(4.9)
		image := restored.BackUp()
		refreshFirstKey(n)
		n.RunTo(n.Now() + 24)
		for _, id := range []uint32{1, 3, 4} {
			n.Operator(id).Kill()
		}
		restored.RestoreAll(image)
		for range 2 { // nor does a restart make it forget
			restored.Start()
			n.RunTo(n.Now() + 4)
			if s, err := restored.Status(), vouch(n, 1); s.InDoubt > 0 || !strings.Contains(fmt.Sprint(err), "PROBABLY OLD") {
				n.T.Errorf("with %d in doubt, the vouch gives %v", s.InDoubt, err)
			}
			restored.Kill()
		}
		if err := vouch(n, 2); err != nil {
			n.T.Errorf("at a member that took part: %v", err)
		}
	})
}

func TestAShareThatWasPendingAtARestartTakesAVouch(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots: 80, slots_per_epoch: 4, validators: 1, proposal_share: 0}", Allow: mayMissDuties}
	options.Committee = []uint32{1, 2, 3, 4}
	virtual.Run(t, options, func(n *virtual.Network) {
		newcomer := n.Operator(5)
		n.RunTo(2)
		n.Pool.DieAtSwitch(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 4, 5)
		})
		n.RunFor(time.Second)
		if len(newcomer.Shares().Pending) == 0 {
			n.T.Fatal("it has no pending share")
		}
		newcomer.Restart(time.Second)
		for newcomer.Shares().Count().Validators == 0 {
			n.RunFor(time.Second)
		}
		n.Operator(1).Kill()
		n.Operator(2).Kill()
		n.RunTo(n.Now() + 12)
		if err := vouch(n, 5); err != nil {
			n.T.Error(err)
		}
	})
}
