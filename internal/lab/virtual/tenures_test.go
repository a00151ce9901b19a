package virtual_test

import (
	"context"
	"database/sql"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/income"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

func epochQuery(by accounts.Grouping, from, to duty.Epoch) accounts.Query {
	return accounts.Query{By: by, From: &from, To: &to}
}

func TestAHandoverThatNobodyShowsIsAGapAndNoGuess(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots_per_epoch: 4, slots: 56}", Committee: []uint32{1, 2, 3, 4}, Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4, 5) })
		n.RunTo(48)
		for id := range uint32(5) {
			n.Operator(1 + id).Stop()
		}
		dir, handover := n.T.TempDir(), n.Pool.Log().InOrder()[0].Newest().FirstEpoch
		store := must(sql.Open("sqlite", filepath.Join(n.Pool.Dir, folder.StoreFile)))
		must(store.Exec("DELETE FROM certificates")) // as in a folder that has not run the move
		must(0, store.Close())
		must(0, os.Remove(filepath.Join(n.Pool.Dir, "tenures.cbor")))
		query := epochQuery(accounts.ByOperator, handover-1, handover+1)
		r := reportAccounts(n, dir, query)
		if len(r.Gaps) != 1 || r.Gaps[0].From != handover || !strings.Contains(r.Gaps[0].Detail, "who held") {
			n.T.Errorf("with all members silent, the gaps are %v; the handover was due in epoch %d", r.Gaps, handover)
		}
		for id := range uint32(5) {
			n.Operator(1 + id).Start()
		}
		n.RunTo(54)
		if r := reportAccounts(n, dir, query); r.Err() != nil || len(r.Rows) != 5 {
			n.T.Errorf("once they answer, there are %d rows: %v", len(r.Rows), r.Err())
		}
	})
}

func TestAKeyThatIsLiveElsewhereIsNotBooked(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 56, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		_, keys := importNew(n, 2)
		must(0, n.Lab.SetElsewhere(n.T.Context(), keys[0], true))
		n.RunTo(55.7)
		r := reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: new(epochAt(n, 0))})
		if r.Err() != nil || len(r.Rows) != 3 || *r.Rows[2].PublicKey != keys[1] {
			n.T.Errorf("got %d rows and %v, want the pool's two validators and the second key", len(r.Rows), r.Err())
		}
	})
}

func TestANewcomerSpoilsNoDraftOfAnEpochBeforeItsImport(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		ctx, r, held := n.T.Context(), newIncomeReader(n), everyIndex[:3]
		must(0, n.Lab.Prune(ctx, true))
		r.Lives = map[duty.ValidatorIndex]income.Life{everyIndex[3]: {WantedFrom: epochAt(n, 24)}}
		for slot := range 32 {
			n.RunTo(float64(slot) + 0.8)
			must(0, r.Draft(ctx, everyIndex[:3+slot/16]))
		}
		for epoch := epochAt(n, 0); epoch < epochAt(n, 16); epoch++ {
			if _, err := r.Read(ctx, epoch, held); err != nil {
				n.T.Error(err)
			}
		}
	})
}

func TestServeLosesNoEpochThatItCouldDraft(t *testing.T) {
	t.Parallel()
	t.Run("before a short stop", func(t *testing.T) {
		virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 32, slots: 40}"}, func(n *virtual.Network) {
			dir := n.T.TempDir()
			n.RunTo(29)
			stop := serveAccounts(n, dir)
			n.RunTo(34.5)
			stop()
			if _, err := os.Stat(filepath.Join(dir, "drafts", fmt.Sprint(epochAt(n, 0), "-blocks.draft1"))); err != nil {
				n.T.Errorf("over two slots into the next epoch: %v", err)
			}
		})
	})
	t.Run("between two outages", func(t *testing.T) {
		virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 112}"}, func(n *virtual.Network) {
			dir := n.T.TempDir()
			must(0, n.Lab.Prune(n.T.Context(), true))
			n.RunTo(64)
			stop := serveAccounts(n, dir)
			n.RunTo(74)
			stop()
			n.RunTo(111)
			r := reportAccounts(n, dir, epochQuery(accounts.ByValidator, epochAt(n, 0), epochAt(n, 88)))
			if drafted := epochAt(n, 64); len(r.Gaps) != 2 || r.Gaps[0].To >= drafted || r.Gaps[1].From != drafted+1 {
				n.T.Errorf("epoch %d was drafted whole, and the gaps are %v", drafted, r.Gaps)
			}
		})
	})
}

func TestPayoutsLeaveOutWhatAnOwnFeeRecipientHasGot(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 2, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 1}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		own := duty.Address{0x44}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			file := fmt.Sprintf("pubkey,fee_recipient\n%v,%v", n.Pool.Keys()[0], own)
			changes := must(settings.Compare(strings.NewReader(file), must(p.Settings(ctx)))).Changes
			_, err := p.ApplySettings(ctx, changes, coordinator.SettingsEpochs{})
			return &report.Outcome{}, err
		})
		n.RunTo(71)
		r := reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByCustomer, From: new(epochAt(n, 0))})
		var direct int64
		for _, p := range must(n.Lab.Books(n.T.Context(), r.From, r.To)).Proposals {
			if p.FeeRecipient == own {
				direct += new(big.Int).Div(p.Wei, big.NewInt(1e9)).Int64()
			}
		}
		total, due := r.Total.Figures.Total(), must(r.Payouts(accounts.Fees{Pool: 1000})).Rows[0]
		if direct == 0 || due.OwnRecipient != direct || due.Gwei != total-total/10-direct {
			n.T.Errorf("of %d gwei, the chain has sent the customer %d; the payouts have %+v", total, direct, due)
		}
	})
}
