package dashboard

import (
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func (cfg Config) accounts(epochs, bars int) accounts.Overview {
	if cfg.Accounts == nil {
		return new(accounts.Keeper).Overview(epochs, bars)
	}
	return cfg.Accounts(epochs, bars)
}

func (cfg Config) showAccounts(w http.ResponseWriter, r *http.Request, _ *watch.Report) error {
	const mostBars = 75
	epochs, err := web.Number(r, "epochs", math.MaxInt32, math.MaxInt32)
	if err == nil {
		web.Reply(w, cfg.accounts(epochs, mostBars))
	}
	return err
}

// writeAccounts writes counters over the pool's life. They come from the files, so a restart does not reset them.
func (cfg Config) writeAccounts(m web.Metrics, r *watch.Report) {
	o := cfg.accounts(0, 0)
	m.Family("splitkey_pool_accounts_failing", "1 while the latest final epochs cannot be booked.")(o.Problem != "")
	if o.Life == nil || r.Clock == nil {
		return
	}
	m.Family("splitkey_pool_accounts_epochs_behind", "Epochs since the last that is known to be final; as a rule 4.")(
		r.Clock.Epoch - min(o.Life.To, r.Clock.Epoch))
	missing := m.Family("splitkey_pool_accounts_epochs_missing", "Final epochs that are not booked. The counters leave them out.")
	for _, reason := range []accounts.Reason{accounts.Pruned, accounts.Unread} {
		gaps := slices.DeleteFunc(slices.Clone(o.Gaps), func(g accounts.Gap) bool { return g.Reason != reason })
		missing(accounts.Missing(gaps), "reason", string(reason))
	}

	f := &o.Total.Figures
	rewards := m.Family("splitkey_pool_rewards_gwei_total", "What the chain has added to the validators' balances.")
	rewards(f[accounts.AttestationReward], "kind", "attestation")
	rewards(f[accounts.SyncReward], "kind", "sync")
	rewards(f[accounts.BlockReward], "kind", "block")
	penalties := m.Family("splitkey_pool_penalties_gwei_total", "What it has taken from them.")
	penalties(-f[accounts.AttestationPenalty], "kind", "attestation")
	penalties(-f[accounts.SyncPenalty], "kind", "sync")
	penalties(-f[accounts.InactivityPenalty], "kind", "inactivity")
	penalties(-f[accounts.SlashingPenalty], "kind", "slashing")
	proposals := m.Family("splitkey_pool_proposals_total", "Blocks on the final chain, by who built the payload.")
	for _, s := range accounts.BlockSources {
		proposals(f[s.Blocks], "source", string(s.Source))
	}
	values := m.Family("splitkey_pool_proposal_value_gwei_total", "What those payloads have paid the fee recipients.")
	for _, s := range accounts.BlockSources {
		values(f[s.Value], "source", string(s.Source))
	}
	due := m.Family("splitkey_pool_duties_total", "Duties that were owed.")
	due(f[accounts.AttestationsDue], "kind", "attestation")
	due(f[accounts.SyncDue], "kind", "sync")
	due(f[accounts.BlocksDue], "kind", "block")
	missed := m.Family("splitkey_pool_duties_missed_total", "Those that the final chain lacks.")
	missed(f[accounts.AttestationsMissed], "kind", "attestation")
	missed(f[accounts.SyncMissed], "kind", "sync")
	missed(f[accounts.BlocksMissed], "kind", "block")
	causes := m.Family("splitkey_pool_miss_causes_total", "The same misses, by what the operators reported at the time.")
	counts := map[string]int64{accounts.UnknownCause: 0}
	for _, cause := range watch.StoppageCauses() {
		counts[cause] = 0 // Prometheus would not see the first rise of a series that began over zero
	}
	maps.Copy(counts, o.Total.Causes)
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		causes(counts[cause], "cause", cause)
	}
}
