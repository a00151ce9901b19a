package virtual_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func refreshAll(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
	return p.Refresh(ctx, nil)
}

// justifying has a node name an epoch as the justified one. A pool then asks for a signing limit with that source.
func justifying(epoch duty.Epoch) virtual.Middleware {
	return virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
		answer["data"].(virtual.Object)["current_justified"].(virtual.Object)["epoch"] = fmt.Sprint(epoch)
	})
}

// handOverByTwoOfFour runs a resharing in which the engines of operators 3 and 4 refuse a signing limit, because their
// clocks are wrong. So operators 1 and 2 hand over, and there is no certificate.
func handOverByTwoOfFour(n *virtual.Network) {
	n.T.Helper()
	for _, o := range n.Operators(3, 4) {
		o.SetClock(-time.Minute)
		defer o.SetClock(0)
	}
	outcome, err := n.Pool.Try(refreshAll)
	if err != nil {
		n.T.Fatal(err)
	}
	if outcome.Done > 0 || !strings.Contains(outcome.String(), "too few of its former members handed it over") {
		n.T.Fatalf("want too few handovers for every validator, but the pool says:\n%v", outcome)
	}
}

func TestAHandoverCoversWhatWasSignedThoughThePoolAsksForLess(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		n.RunTo(16)
		signedSource := n.Epoch() - 1
		n.Pool.Node.Use(justifying(signedSource - 2))
		n.Pool.Do(refreshAll)

		for key, shares := range n.Operator(1).Shares().Validators {
			certificate := shares.Newest().Certificate
			if len(certificate.Handovers) == 0 {
				n.T.Errorf("%v was not handed over", key)
			}
			for _, handover := range certificate.Handovers {
				if handover.SigningLimit.Source < signedSource {
					n.T.Errorf("operator %d promised the source %d, but its committee signs with the source %d",
						handover.From, handover.SigningLimit.Source, signedSource)
				}
			}
		}
		n.ExpectAllLanded(0, 64)
	})
}

func TestAMemberWhoseEngineRefusesALimitDoesNotHandOver(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		n.RunTo(16)
		handOverByTwoOfFour(n)
		for _, o := range n.Operators() {
			for key, shares := range o.Shares().Validators {
				handedOver := shares.Newest().SigningLimit != nil
				if handedOver != (o.ID <= 2) {
					n.T.Errorf("operator %d has handed %v over: %v", o.ID, key, handedOver)
				}
			}
		}

		n.RunTo(22)
		n.Pool.Do(refreshAll)
		n.ExpectAllLanded(32, 64)
	})
}

// The pool asks late in epoch 0, so the limit's target is epoch 2. The limit's source is that of epoch 0.
// So the source alone forbids the votes of epoch 1, and the target alone forbids the blocks of epoch 2.
func TestASigningLimitHoldsAfterARestart(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 96", Allow: []audit.Rule{audit.Liveness}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(29)
		n.Pool.Node.Use(justifying(n.Epoch() - 2))
		handOverByTwoOfFour(n)
		for _, o := range n.Operators(1, 2) {
			o.Restart(time.Second)
		}

		n.RunTo(64)
		stats, err := n.Lab.Stats(n.T.Context())
		if err != nil {
			n.T.Fatal(err)
		}
		blocks := 0
		for _, slot := range stats.Slots[32:64] {
			blocks += slot.Proposals.Landed
			if slot.Attestations.Landed > 0 {
				n.T.Errorf("an attestation of slot %d landed, whose source is over the signing limit", slot.Number)
			}
		}
		if blocks == 0 {
			n.T.Error("no block landed under the limit, so the committee may have stopped for another reason")
		}
		n.ExpectNoneLanded(64, 96)
	})
}
