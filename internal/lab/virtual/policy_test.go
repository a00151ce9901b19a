package virtual_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var policyLoad = flag.String("policy-load", "validators: 8, slots_per_epoch: 8",
	"the keys of the scenario in which the fee recipient changes")

// Every slot has a block of ours, half of them a builder's. Operator 4 is down while the pool orders the change, and
// operator 3 is down from the epoch before the change. So every block needs operator 4, which only its peers have told.
func TestAFeeRecipientHoldsFromItsEpochAndNoDutyIsLost(t *testing.T) {
	t.Parallel()
	var dir string
	var chain *duty.Chain
	var from duty.Epoch
	var before duty.Address
	after := duty.Address{0xfe, 0xe5}
	const epochs = 8
	options := virtual.Options{
		Scenario: fmt.Sprintf(
			"{%s, slots: %d, proposal_share: 1, builder_share: 0.5}",
			*policyLoad,
			epochs*epochLengthOf(t, *policyLoad),
		),
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		dir = n.Dir
		chain = n.Chain
		n.RunTo(1)
		n.Operator(4).Kill()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
			before = p.Definition().Policy.FeeRecipient
			from, err = p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = after })
			return nil, err
		})
		n.Operator(4).Start()
		n.RunTo(float64(chain.FirstSlot(from)-n.Slot(0)) - 1.5)
		n.Operator(3).Kill()
		n.ExpectAllLanded(0, n.Plan.Slots)
	})

	blocks := map[duty.Root]record.Block{}
	for _, block := range must(record.Blocks.Load(dir)) {
		blocks[block.Root] = block
	}
	blinded := map[duty.Address]int{}
	for _, submission := range must(record.Submissions.Load(dir)) {
		header, isBlock := submission.Message.(duty.Header)
		if !isBlock {
			continue
		}
		want := before
		if chain.EpochOf(header.Slot) >= from {
			want = after
		}
		block := blocks[header.Root()]
		if block.FeeRecipient != want {
			t.Errorf("the block of slot %d pays %v, want %v", header.Slot, block.FeeRecipient, want)
		}
		if block.Blinded {
			blinded[want]++
		}
	}
	t.Logf("%d blocks; builders made %d before the change, and %d after", len(blocks), blinded[before], blinded[after])
	if blinded[before] == 0 || blinded[after] == 0 {
		t.Error("builders made no block on one side of the change")
	}
}

func epochLengthOf(t *testing.T, keys string) int {
	scenario := struct {
		SlotsPerEpoch int `yaml:"slots_per_epoch"`
	}{32}
	if err := yaml.Unmarshal([]byte("{"+keys+"}"), &scenario); err != nil {
		t.Fatal(err)
	}
	return scenario.SlotsPerEpoch
}

// The pool changes its fee recipient, and later moves a validator to four other operators. Those come back with their
// newest vaults and with an earlier copy of the pool's log. Their vaults have the new fee recipient, and must keep it.
func TestAnEarlierLogDoesNotBringAnEarlierFeeRecipientBack(t *testing.T) {
	t.Parallel()
	var dir string
	var restored duty.Slot
	after := duty.Address{0xfe, 0xe5}
	options := virtual.Options{
		Scenario: "{operators: 8, validators: 1, slots_per_epoch: 8, slots: 96, proposal_share: 1, builder_share: 0.5}",
		Allow:    []audit.Rule{audit.Liveness},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		dir = n.Dir
		key := n.Pool.Keys()[0]
		n.RunTo(1)
		var newcomers []cluster.OperatorID
		earlierLogs := map[string][]byte{}
		for _, o := range n.Operators() {
			if o.Shares().Validators.Len() == 0 {
				newcomers = append(newcomers, cluster.OperatorID(o.ID))
				path := must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.records")))[0]
				earlierLogs[path] = must(os.ReadFile(path))
			}
		}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = after })
			return nil, err
		})
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), newcomers)
		})
		feeRecipientOf := func(o *virtual.Operator) duty.Address {
			policies := o.Shares().Validators.Get(key).Policies
			return policies[len(policies)-1].Policy.FeeRecipient
		}

		n.RunTo(57)
		for _, o := range n.Operators() {
			if slices.Contains(newcomers, cluster.OperatorID(o.ID)) && feeRecipientOf(o) != after {
				t.Fatalf("operator %d never had the new fee recipient", o.ID)
			}
			o.Kill() // the former members have left for good
		}
		for path, earlier := range earlierLogs {
			if err := os.WriteFile(path, earlier, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		restored = n.Slot(58)
		for _, id := range newcomers {
			n.Operator(uint32(id)).Start()
		}
		n.RunTo(95)
		for _, id := range newcomers {
			if got := feeRecipientOf(n.Operator(uint32(id))); got != after {
				t.Errorf("the vault of operator %d now has the fee recipient %v", id, got)
			}
		}
	})

	paid := map[duty.Root]duty.Address{}
	for _, block := range must(record.Blocks.Load(dir)) {
		paid[block.Root] = block.FeeRecipient
	}
	slotsPaying := map[duty.Address]map[duty.Slot]bool{}
	for _, submission := range must(record.Submissions.Load(dir)) {
		header, isBlock := submission.Message.(duty.Header)
		if !isBlock || header.Slot < restored {
			continue
		}
		recipient := paid[header.Root()]
		if slotsPaying[recipient] == nil {
			slotsPaying[recipient] = map[duty.Slot]bool{}
		}
		slotsPaying[recipient][header.Slot] = true
	}
	if len(slotsPaying) == 0 {
		t.Error("no block was signed after the restore")
	}
	for recipient, slots := range slotsPaying {
		if recipient != after {
			t.Errorf("%d signed blocks pay %v, want %v", len(slots), recipient, after)
		}
	}
}
