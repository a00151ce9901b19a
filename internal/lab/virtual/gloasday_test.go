package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The members learn of the change only after they have signed an epoch's preferences for the old address.
func TestAPolicyThatIsFinalLateCostsNoBlock(t *testing.T) {
	t.Parallel()
	for name, builders := range map[string]string{"self-built": "0", "bids": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dir string
			var settled duty.Slot
			after := duty.Address{0xfe, 0xe5}
			options := virtual.Options{
				Scenario: `{slots: 44, slots_per_epoch: 4, validators: 4, proposal_share: 1, block_kb: 4, gloas_epoch: 0,
preparation: true, builder_share: ` + builders + "}",
				Allow: append([]audit.Rule{audit.WrongBlock, audit.LostFees}, mayMissDuties...), // the audit knows the policy at once
			}
			result := virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				n.Ledger.StallFinality(true)
				from := n.Chain.EpochOf(n.Slot(24))
				together(func() {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						_, err := p.SetPolicy(ctx, from, func(policy *manifest.Policy) { policy.FeeRecipient = after })
						return nil, err
					})
				}, func() {
					n.RunTo(24.5)
					n.Ledger.StallFinality(false)
				})
				dir, settled = n.Dir, n.Slot(36)
			})
			if r := result.Report; r.LandedProposals < r.Proposals-1 { // the first slot of all has no preferences
				t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
			}
			paid := map[duty.Root]duty.Address{}
			for _, block := range must(record.Blocks.Load(dir)) {
				paid[block.Root] = block.FeeRecipient
			}
			for _, s := range must(record.Submissions.Load(dir)) {
				if header, isBlock := s.Message.(duty.Header); isBlock && header.Slot >= settled && paid[header.Root()] != after {
					t.Errorf("the block of slot %d pays %v", header.Slot, paid[header.Root()])
				}
			}
		})
	}
}
