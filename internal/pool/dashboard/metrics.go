package dashboard

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// showMetrics has no series for what is not known. No label has a value for each validator.
func (cfg Config) showMetrics(w http.ResponseWriter, _ *http.Request, r *watch.Report) error {
	w.Header().Set("Content-Type", web.MetricsType)
	m := web.Metrics{Writer: w}
	m.Family("splitkey_pool_build_info", "Always 1.")(1, "version", buildinfo.Version(), "pool", r.Pool)
	bySigning := m.Family("splitkey_pool_validators", "Validators, by whether their members can sign.")
	for _, signing := range watch.Signings {
		bySigning(r.Signing[signing], "signing", string(signing))
	}
	byStatus := m.Family("splitkey_pool_validators_on_chain", "Validators, by their status on the chain.")
	for _, status := range watch.Statuses {
		byStatus(r.Status[status], "status", string(status))
	}
	cases := m.Family("splitkey_pool_finding_cases", "Places where something is amiss, such as operators or links.")
	for _, cause := range watch.Causes() {
		count := 0
		if at := slices.IndexFunc(r.Findings, func(f watch.Finding) bool { return f.Cause == cause }); at >= 0 {
			count = len(r.Findings[at].Cases)
		}
		cases(count, "cause", string(cause))
	}
	failing := m.Family("splitkey_pool_operator_seats_failing", "Seats in which an operator cannot be counted on.")
	for _, o := range r.Operators {
		failing(o.Failing, "id", fmt.Sprint(o.ID), "operator", o.Name)
	}
	if r.Izar != nil {
		m.Family("splitkey_pool_izar_would_exit", "The validators that the Izar fork would exit with their stake, if it came now.")(r.Izar.WouldExit)
	}
	if r.Gwei != nil {
		m.Family("splitkey_pool_balance_gwei", "The sum of the validators' balances.")(*r.Gwei)
	}
	if v := r.Votes; v != nil {
		m.Family("splitkey_pool_votes_epoch", "The last epoch that the chain has paid for.")(*r.VotesEpoch)
		m.Family("splitkey_pool_votes_owed", "Attestations that were owed in that epoch.")(v.Owed)
		m.Family("splitkey_pool_votes_included", "Those that a block has in time to count.")(v.Included)
		m.Family("splitkey_pool_votes_right_target", "Those with the right target.")(v.Target)
		if !v.Leak {
			m.Family("splitkey_pool_votes_right_head", "Those that were paid for their head.")(v.Head)
		}
		m.Family("splitkey_pool_votes_reward_gwei", "What they earned, with the penalties taken off.")(v.Gwei)
	}
	cfg.writeBlocks(m, r)
	cfg.writeAccounts(m, r)
	return nil
}

func (cfg Config) writeBlocks(m web.Metrics, r *watch.Report) {
	var proposed, missed int
	known := false
	for _, e := range cfg.History(aDay) {
		if e.Blocks != nil && r.Clock != nil && e.Epoch+aDay > r.Clock.Epoch {
			known = true
			proposed += e.Blocks.Proposed
			missed += len(e.Blocks.Missed)
		}
	}
	if known {
		blocks := m.Family("splitkey_pool_blocks", "Proposals in those of the last 225 epochs that were watched.")
		blocks(proposed, "outcome", "proposed")
		blocks(missed, "outcome", "missed")
	}
}
