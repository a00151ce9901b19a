package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// everySlotOurs has one committee on three continents propose in every slot, with builders, under Heze.
// It is a YAML merge, so that a test's own keys go first.
const everySlotOurs = `{<<: {operators: %[1]d, committee_sizes: {%[1]d: 1}, slots: %d, slots_per_epoch: 8, gloas_epoch: 0, heze_epoch: 0,
own_blocks: true, proposal_share: 1.0, import_spread_ms: 400, builder_share: 0.9, listed_builders: 2,
network: {rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]], jitter_ms: 5}}, %s}`

const fourthIsDead = `{at: 0, who: {ids: [4]}, do: kill}`

// landEveryBlock fails the test unless each block lands on the newest parent. The run lets every member lead first.
// With more than f members in some fault, the audit itself asks for nothing.
func landEveryBlock(t *testing.T, members, slots int, keys string, script func(*virtual.Network)) *audit.Result {
	t.Helper()
	options := virtual.Options{Scenario: fmt.Sprintf(everySlotOurs, members, slots, keys), Allow: []audit.Rule{audit.Liveness}}
	result := virtual.Run(t, options, script)
	if r := result.Report; r.Proposals < members || r.LandedProposals < r.Proposals || r.OldParents > 0 {
		t.Errorf("%d of %d blocks landed, %d on an old parent", r.LandedProposals, r.Proposals, r.OldParents)
	}
	return result
}

func TestEveryBlockLandsOverASlowUplinkBesideADeadMember(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 6, `build_ms: 1000, events: [`+fourthIsDead+`, {at: 0.3, who: {ids: [1]}, do: slow, delay_ms: 650}]`, nil)
}

func TestNoBlockIsOrphanedWhileOneNodeOfAQuorumHasTheHead(t *testing.T) {
	t.Parallel()
	const lag = `{at: 0, who: {ids: [%s]}, do: late_block, lag_ms: %d}`
	for name, c := range map[string]struct {
		members, slots int
		events         string
	}{
		"two lag":                    {4, 6, fmt.Sprintf(lag, "1, 2", 30_000)},
		"one lags, and one is dead":  {4, 6, fmt.Sprintf(lag, "1", 30_000) + "," + fourthIsDead},
		"two lag, and one is dead":   {4, 6, fmt.Sprintf(lag, "1, 2", 30_000) + "," + fourthIsDead},
		"four of seven lag far back": {7, 17, fmt.Sprintf(lag, "1, 2, 3, 4", 110_000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			landEveryBlock(t, c.members, c.slots, `build_ms: 400, bid_spread: 0.02, events: [`+c.events+`]`, nil)
		})
	}
}

func TestEveryDutyLandsThroughNodesThatAreSlow(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 6, `build_ms: 1000, events: [{at: 0.9, who: {ids: [1, 2, 3, 4]}, do: slow_node, delay_ms: 700}]`,
		func(n *virtual.Network) { n.ExpectAllLanded(0, 6) })
}

// The nodes import the epoch's first block after they were asked for the second slot's vote, and before it is due.
func TestAVoteLandsOnceLaggingNodesHaveTheEpochsFirstBlock(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 11, `build_ms: 400, events: [{at: 7.9, who: {ids: [1, 2]}, do: late_block, lag_ms: 15000}]`,
		func(n *virtual.Network) { n.ExpectAllLanded(8, 11) })
}

func TestEveryDutyLandsWhileTwoNodesFreezeAsEachSlotBegins(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 6, `build_ms: 1000, events: [{at: 0.9, who: {ids: [1, 2]}, do: frozen_node, freeze_ms: 3500}]`,
		func(n *virtual.Network) { n.ExpectAllLanded(0, 6) })
}

// The last blocks are of an epoch that the hung node has never listed. A builder bids only for a proposer with preferences.
func TestBuildersBlocksLandWhileANodeHangsForEpochsBesideADeadMember(t *testing.T) {
	t.Parallel()
	result := landEveryBlock(t, 4, 14,
		`build_ms: 400, slots_per_epoch: 4, builder_share: 1, events: [`+fourthIsDead+`, {at: 0.5, who: {ids: [1]}, do: beacon_down}]`, nil)
	if selfBuilt := result.Report.Gloas.Envelopes.Owed; selfBuilt > 0 {
		t.Errorf("%d blocks took no builder's bid", selfBuilt)
	}
}

func TestUnderIzarAMemberWhoseNodeFreezesLendsItsLeaves(t *testing.T) {
	t.Parallel()
	options := izarSeats(`slots: 6, proposal_share: 1, build_ms: 400,
events: [` + fourthIsDead + `, {at: 0.9, who: {ids: [1]}, do: frozen_node, freeze_ms: 3500}]`)
	options.Allow = []audit.Rule{audit.Liveness}
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(0, 6) })
}

// Each round needs the slow member, so one that is under way must not be left for the sake of later leaders.
func TestEveryBlockLandsOverASlowUplinkBesideTwoDeadMembersOfSeven(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 7, 8,
		`build_ms: 1000, events: [{at: 0, who: {ids: [4, 5]}, do: kill}, {at: 0.3, who: {ids: [1]}, do: slow, delay_ms: 400}]`, nil)
}

func TestSelfBuiltBlocksAndTheirVotesLandThroughNodesThatAreSlow(t *testing.T) {
	t.Parallel()
	landEveryBlock(t, 4, 10, `build_ms: 1000, builder_share: 0, listed_builders: 0, blobs: 6, dialects: [lighthouse, prysm, teku, nimbus],
events: [{at: 0.9, who: {ids: [1, 2, 3, 4]}, do: slow_node, delay_ms: 800}]`,
		func(n *virtual.Network) { n.ExpectAllLanded(2, 10) })
}

func TestEveryBlockLandsOverSlowUplinksThatAQuorumNeeds(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"two are slow": `{at: 0.3, who: {ids: [1, 2]}, do: slow, delay_ms: 650}`,
		"one is, and a near one dies once it was measured": `{at: 0.3, who: {ids: [1]}, do: slow, delay_ms: 650}, {at: 1.5, who: {ids: [4]}, do: kill}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			landEveryBlock(t, 4, 7, `build_ms: 1000, events: [`+events+`]`, nil)
		})
	}
}

func TestEveryVoteLandsBesideTwoLaggingNodes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M2300", `4 of the 6 duties of slots 8 to 10 landed, want all`)
	landEveryBlock(t, 4, 11, `build_ms: 400, events: [{at: 7.9, who: {ids: [1, 2]}, do: late_block, lag_ms: 30000}]`,
		func(n *virtual.Network) { n.ExpectAllLanded(8, 11) })
}
