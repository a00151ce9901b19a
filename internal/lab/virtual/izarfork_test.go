package virtual_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestEveryDutyCrossesToIzarWithADealersKeys(t *testing.T) {
	t.Parallel()
	result := virtual.Run(t, virtual.Options{Scenario: `{validators: 8, slots: 12, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0,
  izar_epoch: 1, own_blocks: true, proposal_share: 1, blobs: 1, builder_share: 0.5, aggregation: true, sync_committee: 2,
  payload_committee: 1, preparation: true}`}, nil)
	report := result.Report
	if report.Landed < report.Duties || report.Izar.Keys != 8 || report.Izar.Proposals.LandedEligible != 8 || report.Izar.Leaves < 24 {
		t.Error(result.Summary())
	}
}

func TestEachLieInCoinsPartialsAndVotesIsBeatenUnderIzar(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"equivocate", "invalid_value", "stall", "withhold", "bad_partial", "take_fees", "mixed"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			result := virtual.Run(t, virtual.Options{Scenario: `{validators: 8, slots: 8, slots_per_epoch: 8, gloas_epoch: 0, heze_epoch: 0,
  izar_epoch: 0, own_blocks: true, proposal_share: 1, builder_share: 0.5, spare_ceremonies: true,
  network: {rtt_ms: [[40, 10, 40, 40], [10, 10, 10, 10], [40, 10, 40, 40], [40, 10, 40, 40]]},
  events: [{at: 0, who: {ids: [1]}, do: lie, how: ` + how + `}]}`}, nil)
			if report := result.Report; report.Landed < report.Duties || report.LiesTold == 0 {
				t.Error(result.Summary())
			}
		})
	}
}

func TestAFalseLeanXMSSPartialIsTracedToItsSender(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `{validators: 16, slots: 4, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0,
  proposal_share: 0, spare_ceremonies: true, events: [{at: 0, who: {ids: [1]}, do: lie, how: bad_partial}],
  network: {rtt_ms: [[40, 10, 40, 40], [10, 10, 10, 10], [40, 10, 40, 40], [40, 10, 40, 40]]}}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(3.9)
		var caught uint64
		for _, o := range n.Operators(2, 3, 4) {
			caught += o.Status().Counters.BadPartials
		}
		if n.ExpectAllLanded(0, 4); caught == 0 {
			n.T.Error("no honest member has found a false partial")
		}
	})
}

func TestThePoolAndEachMemberSeeARegistrationWithAnotherVRFRoot(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `{validators: 1, slots: 100, slots_per_epoch: 1, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 99,
  proposal_share: 0}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		reader, node := n.Pool.Onlooker()
		defer func() { _ = reader.Close() }()
		roster := must(watch.ReadRoster(n.T.Context(), reader))
		wrong := *roster.Staking[0].XMSS
		wrong.VRFRoot[0]++
		n.Ledger.SubmitFrom(reader.Definition().Withdrawal, must(request.Register(&wrong, ledger.ChainID)))
		n.RunTo(97.9)
		report := must(watch.Look(n.T.Context(), roster, node, time.Second))
		if report.Izar.Fates[requests.WrongVRFRoot] != 1 || report.Findings[0].Cause != "izar_misregistered" {
			n.T.Errorf("the pool sees %+v: %+v", report.Izar, report.Findings)
		}
		for _, o := range n.Operators() {
			if warnings := fmt.Sprint(must(o.Overview(time.Second)).Warnings); !strings.Contains(warnings, "another VRF root") {
				n.T.Errorf("operator %d warns of %s", o.ID, warnings)
			}
		}
	})
}

func TestThePoolFindsItsValidatorsUnderIzar(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `{validators: 2, slots: 2, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, proposal_share: 0}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1.5)
		reader, node := n.Pool.Onlooker()
		defer func() { _ = reader.Close() }()
		report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), reader)), node, time.Second))
		if report.Status["active"] != 2 {
			n.T.Errorf("the pool sees %v: %+v", report.Status, report.Findings)
		}
	})
}

// The pool proposes every block, so the chain has none while the liar and member 1 leave too few leaves.
func TestMembersThatRestartWhileIzarsChainLacksTheirBlocksAreCleared(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M250", "eligible duties landed, which is under 99%")
	virtual.Run(t, virtual.Options{File: "testdata/izar-with-every-block.yaml"}, nil)
}

// The first restarts cost the period's blocks, and the second ones fall into that gap. The next period begins in slot 16.
// The members cannot tell this chain from a fork on which they have handed over.
func TestNoVouchStartsAChainThatRestartsUnderIzarHaveStopped(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Allow: []audit.Rule{audit.Liveness}, Scenario: `{validators: 4, slots: 26, slots_per_epoch: 2,
  gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, own_blocks: true, proposal_share: 1, block_kb: 4, spare_ceremonies: true}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		expectAdvice := func(id uint32, want string) {
			if got := fmt.Sprint(must(n.Operator(id).Overview(time.Second)).Problems); !strings.Contains(got, want) {
				n.T.Errorf("operator %d: want %q, got %s", id, want, got)
			}
		}
		n.RunTo(2.4)
		n.Operator(1).Restart(time.Second)
		n.Operator(2).Restart(time.Second)
		n.RunTo(10.4)
		n.Operator(1).Kill()
		n.Operator(1).EmptyStore()
		n.Operator(1).Start()
		n.Operator(2).Restart(time.Second)
		n.ExpectNoneLanded(12, 20)

		if vouch(n, 1) == nil {
			n.T.Error("a vouch for an emptied store was taken")
		}
		expectAdvice(2, "blocks in half of the slots")
		if err := vouch(n, 2); err != nil {
			n.T.Fatal(err)
		}
		n.ExpectNoneLanded(22, 26)
	})
}

func TestBlocksOfIzarsFirstEpochLandOnNodesThatIgnorePreparations(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M424", "only 4 of 8 blocks have landed under Izar")
	result := virtual.Run(t, virtual.Options{Allow: mayMissDuties, Scenario: `{validators: 8, slots: 20, slots_per_epoch: 4, gloas_epoch: 0,
  heze_epoch: 0, izar_epoch: 3, proposal_share: 1, preparation: true, dialects: [prysm]}`}, nil)
	if landed := result.Report.Izar.Proposals.LandedEligible; landed != 8 {
		t.Errorf("only %d of 8 blocks have landed under Izar", landed)
	}
}

// In the first period's last epoch, two members and the liar take a leaf that the restarted member lacks.
func TestPreparationsThatALiarHasSpoiltMoveToANewLeaf(t *testing.T) {
	t.Parallel()
	result := virtual.Run(t, virtual.Options{Scenario: `{validators: 4, slots: 36, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0,
  izar_epoch: 0, proposal_share: 1, builder_share: 0.5, listed_builders: 1, spare_ceremonies: true,
  events: [{at: 26, who: {ids: [4]}, do: lie, how: bad_partial}, {at: 21.5, for: 0.2, who: {ids: [1]}, do: kill}]}`}, nil)
	if gloas := result.Report.Gloas; gloas.Preferences.LandedEligible < gloas.Preferences.Eligible ||
		gloas.BuilderAuths.LandedEligible < gloas.BuilderAuths.Eligible {
		t.Error(result.Summary())
	}
}
