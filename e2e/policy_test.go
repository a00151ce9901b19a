package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

var policyLoad = flag.String("policy-load", "validators: 200\noperators: 8",
	"the size of the scenario in which the fee recipient changes")

// Every slot has a block of ours, half of them a builder's.
const policyScenario = `
committee_sizes: {4: 1}
slots: 40
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 1
proposal_share: 1
builder_share: 0.5
preparation: true
`

// startPoolRun returns a run whose keys come from a DKG, and a function that runs a command on its pool.
func startPoolRun(t *testing.T, scenario string) (*run, func(args ...string)) {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	check(os.WriteFile(path, []byte(scenario), 0o600))
	r := start(t, path, "--keys", "dkg")
	r.await("cluster.json")
	time.Sleep(100 * time.Millisecond) // for the rest of that file
	public := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(public.StartMS(public.FirstSlot + 1))))
	config, err := operator.LoadConfig(filepath.Join(record.OperatorDir(r.dir, 1), operator.ConfigFile))
	r.must(err)
	return r, func(args ...string) {
		output, code := splitkey(t, "", slices.Concat([]string{"pool"}, args, r.poolFlags(config.Beacon[0]))...)
		if code != 0 {
			t.Errorf("pool %s: exit %d\n%s", args[0], code, output)
		}
	}
}

// The audit judges each block and each registration by the policy of its epoch.
func TestAFeeRecipientChangesTwiceAndNoDutyIsLost(t *testing.T) {
	t.Parallel()
	longer := strings.Replace(policyScenario, "slots: 40", "slots: 56", 1) // each change takes four epochs
	r, pool := startPoolRun(t, *policyLoad+longer)
	public := r.cluster()
	recipients := []duty.Address{public.Validators[0].FeeRecipient, {0xfe, 1}, {0xfe, 2}}
	pool("policy", "--fee-recipient", recipients[1].String())
	time.Sleep(time.Until(time.UnixMilli(public.StartMS(public.FirstSlot + 17))))
	pool("policy", "--fee-recipient", recipients[2].String())

	report := r.held()
	registrations := report.Extras.Registrations
	t.Logf("%d of %d duties landed, and %d of %d registrations",
		report.Landed, report.Duties, registrations.Landed, registrations.Owed)
	if report.Landed < report.Duties || registrations.Landed < registrations.Owed {
		t.Error("a duty was lost")
	}
	paid := map[duty.Address]int{}
	byBuilders := map[duty.Address]int{}
	blocks := map[duty.Root]record.Block{} // several members publish each
	for _, block := range must(record.Blocks.Load(r.dir)) {
		blocks[block.Root] = block
	}
	for _, block := range blocks {
		paid[block.FeeRecipient]++
		if block.Blinded {
			byBuilders[block.FeeRecipient]++
		}
	}
	for _, recipient := range recipients {
		t.Logf("%d blocks pay %v, %d of them a builder's", paid[recipient], recipient, byBuilders[recipient])
		if byBuilders[recipient] == 0 || byBuilders[recipient] == paid[recipient] {
			t.Error("that recipient was not paid by both kinds of block")
		}
	}
}

// A pool's store keeps three generations, so the record must have taken the first resharing while the run went on.
func TestTheAuditJudgesEveryGeneration(t *testing.T) {
	t.Parallel()
	const validators, refreshes = 12, 4
	r, pool := startPoolRun(t, `{validators: 12, operators: 4, committee_sizes: {4: 1}, slots: 56,
slot_ms: 2000, slots_per_epoch: 2, deadline_ms: 1500, block_kb: 1}`)
	for range refreshes {
		pool("refresh", "--all")
		time.Sleep(4 * time.Second) // until the new shares sign
	}
	r.held()
	if generations := len(must(record.Successors.Load(r.dir))); generations != validators*refreshes {
		t.Errorf("the record has %d later generations, want %d", generations, validators*refreshes)
	}
	// The record also takes certificates from the members' vaults, so it does not show that the pool has them.
	for _, c := range must(clusterfile.Load(filepath.Join(r.dir, "pool", folder.ClusterFile))).Validators {
		if c.Generation != refreshes {
			t.Errorf("the pool has generation %d of %v", c.Generation, c.PublicKey)
		}
	}
}

// At first the least bid is 1 ETH, which no bid reaches.
func TestALeastBidAndADelayChangeUnderGloas(t *testing.T) {
	t.Parallel()
	alwaysBids := strings.Replace(policyScenario, "builder_share: 0.5", "builder_share: 1", 1)
	r, pool := startPoolRun(t, "validators: 16\noperators: 4\ngloas_epoch: 0\nmin_bid_gwei: 1000000000"+alwaysBids)
	pool("policy", "--min-bid-gwei", "0", "--block-delay", "250ms")

	report := r.held()
	t.Logf("%d of %d blocks landed; %s", report.LandedProposals, report.Proposals, report.Gloas.Fees())
	if report.LandedProposals < report.Proposals || report.Gloas.BuilderBlocks == 0 {
		t.Error("a block was lost, or no bid was taken")
	}
	public := r.cluster()
	for _, block := range must(record.Blocks.Load(r.dir))[:8] {
		if !block.Bid.SelfBuilt {
			t.Errorf("a bid under the least bid was taken: %+v", block.Bid)
		}
	}
	for _, offer := range must(record.Offers.Load(r.dir)) {
		askedMS := offer.AtMS - public.StartMS(offer.Slot)
		if offer.Slot >= public.FirstSlot+24 && askedMS < 250 {
			t.Errorf("operator %d asked for the block of slot %d after %d ms", offer.Operator, offer.Slot, askedMS)
		}
	}
}
