package virtual_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/income"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestOfEqualWithheldBidsThePaidOneGetsTheCredit(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 1, gloas_epoch: 0,
  bid_gwei: [5000000, 5000000], withheld_share: 0.5, unenforced_share: 0.2, listed_builders: 2}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(70.8)
		ctx, r := n.T.Context(), newIncomeReader(n)
		for epoch := epochAt(n, 0); epoch < epochAt(n, 52); epoch++ {
			paid := must(n.Lab.Books(ctx, epoch, epoch)).Proposals
			for i, p := range must(r.Read(ctx, epoch, everyIndex)).Proposals {
				if p.Wei.Cmp(paid[i].Wei) != 0 {
					n.T.Errorf("slot %d is booked with %v wei, and the chain paid %v", p.Slot, p.Wei, paid[i].Wei)
				}
			}
		}
	})
}

func TestInALeakUnderIzarAValidatorThatSitsOutHasNotAttested(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 2, slots: 48, slots_per_epoch: 2, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 1,
  events: [{at: 8, for: 20, do: no_finality}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(46.8)
		// The rewards are zeros either way, so only the list of attesters shows who sat out.
		n.Pool.Node.Use(virtual.Edit("/duties/attester/", func(answer virtual.Object) { answer["data"] = []any{} }))
		read := must(newIncomeReader(n).Read(n.T.Context(), epochAt(n, 22), everyIndex))
		for _, v := range read.Validators {
			if read.Leak && v.Attestation != income.NotDue {
				n.T.Errorf("validator %d counts as having attested", v.Index)
			}
		}
	})
}

func TestEtherThatABuildersContractSendsIsBooked(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 24, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 1}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(22.8)
		booked := func() int64 {
			query := epochQuery(accounts.ByCustomer, epochAt(n, 4), epochAt(n, 4))
			return reportAccounts(n, n.T.TempDir(), query).Total.Figures[accounts.BuilderValue]
		}
		paid := booked()
		n.Pool.Node.Use(showStrangerInPayments("from", "to")) // the fee recipient's balance still rises
		if got := booked(); got != paid {
			n.T.Errorf("builders paid %d gwei, and %d are booked", paid, got)
		}
	})
}

func TestASlotWithAStrangersBlockIsNoMissedBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: `{validators: 2, slots: 24, slots_per_epoch: 4, proposal_share: 0}`}, func(n *virtual.Network) {
		n.RunTo(22.8)
		n.Pool.Node.Use(virtual.Edit("/duties/proposer/", func(answer virtual.Object) {
			answer["data"] = []any{virtual.Object{"pubkey": n.Pool.Keys()[0], "validator_index": "0", "slot": fmt.Sprint(n.Slot(5))}}
		}))
		if read, err := newIncomeReader(n).Read(n.T.Context(), epochAt(n, 4), everyIndex); err == nil && len(read.Proposals) > 0 {
			n.T.Errorf("slot %d is booked as missed, though the same node shows its block", read.Proposals[0].Slot)
		}
	})
}

func TestAKeyThatWasRefusedAndThenStoppedIsNotBooked(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 1, slots_per_epoch: 4, slots: 72, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		must(0, n.Lab.SetElsewhere(n.T.Context(), keys[0], true))
		n.RunTo(36.7)
		_, _ = n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { // it may say that the key is live
			_, outcome, err := p.Stop(ctx, secrets)
			return outcome, err
		})
		n.RunTo(71.7)
		if r := reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: new(epochAt(n, 0))}); len(r.Rows) > 1 {
			n.T.Errorf("the pool never signed for the key, and books %v", r.Rows[1].Figures)
		}
	})
}
