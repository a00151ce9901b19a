//go:build unported

package virtual_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// justifying has a node name an epoch as the justified one. A pool then asks for a signing limit with that source.
func justifying(epoch duty.Epoch) virtual.Middleware {
	return virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
		answer["data"].(virtual.Object)["current_justified"].(virtual.Object)["epoch"] = fmt.Sprint(epoch)
	})
}

// handOverByTwoOfFour runs a resharing in which the engines of operators 3 and 4 refuse a signing limit, because their
// clocks go wrong after they have dealt. So operators 1 and 2 hand over, and there is no certificate.
func handOverByTwoOfFour(n *virtual.Network) {
	n.T.Helper()
	wrongClocks := func(id cluster.OperatorID) error {
		if id >= 3 {
			n.Operator(uint32(id)).SetClock(-time.Minute)
		}
		return nil
	}
	outcome, err := n.Pool.Try(virtual.Before(keyapi.Handover.Name, wrongClocks, refreshAll))
	for _, o := range n.Operators(3, 4) {
		o.SetClock(0)
	}
	if err != nil {
		n.T.Fatal(err)
	}
	if outcome.Done > 0 || !strings.Contains(outcome.String(), "too few of its former members handed it over") {
		n.T.Fatalf("want too few handovers for every validator, but the pool says:\n%v", outcome)
	}
}

func TestNoMemberHandsOverAtASourceUnderWhatItHasSigned(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		n.RunTo(16)
		signedSource := n.Epoch() - 1
		tooLow := justifying(signedSource - 2)
		remove := n.Pool.Node.Use(tooLow)
		if try(n, n.Pool, refreshAll) {
			n.T.Error("the members dealt for a watermark under their votes")
		}
		remove()

		// The node lies only once the members have dealt, so the log gets the low watermark.
		var lie sync.Once
		startLying := func(cluster.OperatorID) error {
			lie.Do(func() { remove = n.Pool.Node.Use(tooLow) })
			return nil
		}
		if try(n, n.Pool, virtual.Before(keyapi.Store.Name, startLying, refreshAll)) {
			n.T.Error("the members handed over at a watermark under their votes")
		}
		remove()
		for _, o := range n.Operators() {
			if limits := o.Shares().Limits; len(limits) > 0 {
				n.T.Errorf("operator %d has stored the limits %v", o.ID, limits)
			}
		}

		n.RunTo(34)
		n.Pool.Do(refreshAll)
		for key, shares := range n.Operator(1).Shares().Validators {
			certificate := shares.Newest().Certificate
			if len(certificate.Handovers) == 0 || certificate.LowWatermark.Source <= signedSource {
				n.T.Errorf("%v was handed over by %d members, at %+v",
					key, len(certificate.Handovers), certificate.LowWatermark)
			}
		}
		n.ExpectAllLanded(0, 64)
	})
}

func TestAMemberWhoseEngineRefusesALimitDoesNotHandOver(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Before: passNothingOn}, func(n *virtual.Network) {
		n.RunTo(16)
		handOverByTwoOfFour(n)
		for _, o := range n.Operators() {
			want := 0
			if o.ID <= 2 {
				want = n.Plan.Validators
			}
			if limits := len(o.Shares().Limits); limits != want {
				n.T.Errorf("operator %d has handed %d validators over, want %d", o.ID, limits, want)
			}
		}
		for _, v := range summary(n).Validators {
			if v.CanSign() || len(v.Stopping) != 2 || v.StopsAt != n.Epoch()+1 ||
				v.Needs != report.NeedsCertificate {
				n.T.Errorf("two members stop in the next epoch, and the status says %+v", v)
			}
		}

		n.RunTo(22)
		n.Pool.Do(refreshAll)
		n.ExpectAllLanded(32, 64)
	})
}

func TestASigningLimitHoldsAfterARestartUntilACommandFinishesTheJob(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 128", Allow: []audit.Rule{audit.Liveness}, Before: passNothingOn}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10)
		handOverByTwoOfFour(n)
		for _, o := range n.Operators(1, 2) {
			o.Restart(time.Second)
		}
		n.ExpectAllLanded(16, 32) // so the committee does not stop for another reason
		n.ExpectNoneLanded(32, 72)

		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Resume(ctx)
		})
		n.ExpectNoneLanded(73, 96)
		n.ExpectAllLanded(96, 128)
	})
}
