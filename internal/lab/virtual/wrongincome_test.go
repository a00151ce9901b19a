package virtual_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/income"
)

const richChain = `{validators: 4, slots: 40, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.5, sync_committee: 4}`

// editRewards changes each entry of a node's answers about attestations or the sync committee.
func editRewards(kind string, edit func(entry virtual.Object)) virtual.Middleware {
	return virtual.Edit("/rewards/"+kind, func(answer virtual.Object) {
		entries, isList := answer["data"].([]any)
		if !isList {
			entries = dataOf(answer)["total_rewards"].([]any)
		}
		for _, entry := range entries {
			edit(entry.(virtual.Object))
		}
	})
}

func TestIncomeThatNoChainCanPayIsReadFromTheNextNode(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		n.RunTo(20.8)
		ctx, alone, epoch := n.T.Context(), newIncomeReader(n), epochAt(n, 4)
		whole := must(alone.Read(ctx, epoch, everyIndex))
		n.Pool.AddSpare()
		add := func(gwei int64, fields ...string) func(virtual.Object) {
			return func(entry virtual.Object) {
				for _, field := range fields {
					addTo(entry, field, gwei)
				}
			}
		}
		inBlock := func(edit func(virtual.Object)) virtual.Middleware {
			return virtual.Edit("/rewards/blocks", func(answer virtual.Object) { edit(dataOf(answer)) })
		}
		for name, fault := range map[string]virtual.Middleware{
			"a balance as a sync reward":        editRewards("sync", add(32e9, "reward")),
			"a sync reward against its bit":     editRewards("sync", add(-1e6, "reward")),
			"a balance as a target's reward":    editRewards("attestations", add(32e9, "target")),
			"a fine for a head":                 editRewards("attestations", add(-1e6, "head")),
			"a leak beside a right target":      editRewards("attestations", add(-5, "inactivity")),
			"a balance as a block's reward":     inBlock(add(32e9, "total", "attestations")),
			"a block's parts that do not match": inBlock(add(1, "total")),
		} {
			remove := n.Pool.Node.Use(fault)
			if got, err := alone.Read(ctx, epoch, everyIndex); err == nil || errors.Is(err, income.ErrPruned) {
				n.T.Errorf("%s, from the only node: %+v, %v", name, got, err)
			}
			if got, err := newIncomeReader(n).Read(ctx, epoch, everyIndex); !reflect.DeepEqual(got, whole) {
				n.T.Errorf("%s, beside a sound node: %+v, %v", name, got, err)
			}
			remove()
		}
	})
}

func TestRewardsMeanTheSameInEachNodesForm(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		n.RunTo(20.8)
		ctx, r, epoch := n.T.Context(), newIncomeReader(n), epochAt(n, 4)
		whole := must(r.Read(ctx, epoch, everyIndex))
		n.Pool.Node.Use(virtual.Edit("/rewards/sync", func(answer virtual.Object) {
			var parts []any
			for _, entry := range answer["data"].([]any) {
				rest := entry.(virtual.Object)
				addTo(rest, "reward", -1000)
				parts = append(parts, virtual.Object{"validator_index": rest["validator_index"], "reward": "1000"}, rest)
			}
			answer["data"] = parts
		}))
		if got, err := r.Read(ctx, epoch, everyIndex); !reflect.DeepEqual(got, whole) {
			n.T.Errorf("with two entries for each sync reward: %+v, %v; want %+v", got, err, whole)
		}

		n.Pool.Node.Use(editRewards("attestations", func(entry virtual.Object) {
			entry["source"], entry["target"], entry["head"], entry["inactivity"] = "-1", "-2", "0", "50000"
		}))
		if got := must(r.Read(ctx, epoch, everyIndex)).Validators[0].InactivityGwei; got != -50000 {
			n.T.Errorf("a penalty with no minus is booked as %d", got)
		}
	})
}

func TestDraftsComeFromTheFallbackIfTheFirstNodeLacksARoute(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		must(0, n.Lab.Prune(n.T.Context(), true))
		n.Pool.Node.Use(virtual.On("/rewards/blocks", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
		n.RunTo(0.8)
		alone := newIncomeReader(n)
		must(0, alone.Draft(n.T.Context(), everyIndex))
		n.Pool.AddSpare()
		r := newIncomeReader(n)
		draftUntil(n, r, 39)
		expectTheBooks(n, r, "local")
		if alone.Draft(n.T.Context(), everyIndex) == nil {
			n.T.Error("with no fallback, nothing says that the epochs are about to be lost")
		}
	})
}

func TestUnderIzarAnEpochIsBookedThoughTheLastValidatorSitsItOut(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 3, slots: 32, slots_per_epoch: 4, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 1}"}, func(n *virtual.Network) {
		n.RunTo(30.8)
		n.Pool.Node.Use(editRewards("attestations", func(entry virtual.Object) {
			if entry["validator_index"] == "2" {
				entry["source"], entry["target"], entry["head"] = "0", "0", "0"
			}
		}))
		epoch := epochAt(n, 12)
		r := reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: &epoch, To: &epoch})
		if r.Err() != nil || r.Total.Figures[accounts.AttestationsDue] != 2 {
			n.T.Errorf("got %v and %v, want the attestations of the other two", r.Total, r.Err())
		}
	})
}

// showStrangerInPayments puts a stranger's address into some fields of each block's last receipt.
func showStrangerInPayments(fields ...string) virtual.Middleware {
	return editCall("eth_getBlockReceipts", func(answer virtual.Object) {
		receipts := answer["result"].([]any)
		for _, field := range fields {
			receipts[len(receipts)-1].(virtual.Object)[field] = "0x6666666666666666666666666666666666666666"
		}
	})
}

// editCall changes the execution node's answers to one method.
func editCall(method string, change func(answer virtual.Object)) virtual.Middleware {
	edit := virtual.Edit("", change)
	return virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		call := must(io.ReadAll(r.Body))
		if r.Body = io.NopCloser(bytes.NewReader(call)); bytes.Contains(call, []byte(method)) {
			next = edit(next)
		}
		next.ServeHTTP(w, r)
	})
}

func TestABlockThatShowsNoPaymentToItsFeeRecipientIsNamedAndWorthNothing(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 32, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 0.6}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(30.8)
		query := accounts.Query{By: accounts.ByCustomer, From: new(epochAt(n, 4)), To: new(epochAt(n, 12))}
		want := reportAccounts(n, n.T.TempDir(), query).Total.Figures
		if want[accounts.BuilderValue] == 0 {
			n.T.Fatal("no builder has paid")
		}
		expectUnpaid := func(name string, fields ...string) {
			remove := n.Pool.Node.Use(showStrangerInPayments(fields...))
			dir := n.T.TempDir()
			reportAccounts(n, dir, query)
			remove()
			r := reportAccounts(n, dir, query) // from the files
			got := r.Total.Figures
			if r.Err() != nil || got.Execution() != want[accounts.LocalValue] ||
				got[accounts.BlocksBuilder] != want[accounts.BlocksBuilder] || int64(len(r.Unpaid)) != want[accounts.BlocksBuilder] {
				n.T.Errorf("builders pay %s: %v, with %v unpaid (%v); the honest ones gave %v", name, got, r.Unpaid, r.Err(), want)
			}
		}
		expectUnpaid("to a stranger, while our balance grows", "to")
		n.Pool.Node.Use(editCall("eth_getBalance", func(answer virtual.Object) { answer["result"] = "0x0" })) // nothing arrives
		expectUnpaid("to a stranger", "to")
		expectUnpaid("through a contract", "from", "to")
	})
}
