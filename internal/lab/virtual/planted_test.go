package virtual_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// In each of these plays only one rule keeps a member from signing. A mutant takes it out, and the audit must then fail.
// The plays themselves assert only that the blocks land on which that rests.

// everyBlockOurs has one key under Izar, whose first period lasts 32 slots.
func everyBlockOurs(slots int, events string) virtual.Options {
	const keys = "{validators: 1, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, proposal_share: 1, slots: %d, events: [%s]}"
	return virtual.Options{Scenario: fmt.Sprintf(keys, slots, events), Allow: mayMissDuties}
}

func TestTheAuditJudgesALeafThatOneMemberCallsUnused(t *testing.T) {
	t.Parallel()
	options := everyBlockOurs(12, `{at: 2.6, who: {ids: [4]}, do: kill}, {at: 4.6, for: 0.2, who: {ids: [1]}, do: kill}`)
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(2, 4) })
}

// Only the liar can certify the reserves that members 1 and 2 have used beside it.
func TestTheAuditJudgesAReserveThatOneMemberCertifies(t *testing.T) {
	t.Parallel()
	options := everyBlockOurs(44, `{at: 0, who: {ids: [4]}, do: lie, how: false_words}, {at: 4, for: 24, who: {ids: [3]}, do: isolate},
{at: 36.6, for: 0.2, who: {ids: [1, 2]}, do: kill, disk: empty}`)
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(8, 12) })
}

// Member 1 sleeps through the block of slot 5, and member 4 dies before it can give its word.
func TestTheAuditJudgesALaneThatIsKeptThroughItsBlock(t *testing.T) {
	t.Parallel()
	options := everyBlockOurs(10, `{at: 4.8, for: 0.6, who: {ids: [1]}, do: pause}, {at: 5.3, who: {ids: [4]}, do: kill}`)
	virtual.Run(t, options, func(n *virtual.Network) { n.ExpectAllLanded(2, 5) })
}

// Member 3's node is too slow for it to answer a lender, and quick enough for it to sign.
func TestTheAuditJudgesALoanOnOneAnswer(t *testing.T) {
	t.Parallel()
	options := everyBlockOurs(10, `{at: 2.6, who: {ids: [4]}, do: kill}, {at: 2.6, who: {ids: [1]}, do: beacon_down},
{at: 5.6, who: {ids: [3]}, do: slow_node, delay_ms: 800}`)
	if r := virtual.Run(t, options, nil).Report; r.LandedProposals < 6 {
		t.Errorf("only %d blocks landed", r.LandedProposals)
	}
}

// Member 1 comes back with no store, and a clock from before the second period. No node or block shows it the time.
func TestTheAuditJudgesALeafThatOnlyAWrongClockGives(t *testing.T) {
	t.Parallel()
	options := everyBlockOurs(46, `{at: 33.6, for: 0.2, who: {ids: [1]}, do: kill, disk: empty},
{at: 33.7, for: 12, who: {ids: [1]}, do: clock, offset_ms: -36000}`)
	options.Scenario = strings.Replace(options.Scenario, "{", "{own_blocks: false, empty_share: 1, ", 1)
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(1).Configure(func(c *operator.Config) { c.Beacon[0] += "#clock=off" })
		n.ExpectAllLanded(30, 34)
	})
}
