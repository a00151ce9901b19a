package virtual_test

import (
	"context"
	"fmt"
	"math/big"
	"strconv"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAWrongNodesFigureIsNotBookedWhileTheSoundOneFails(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: ownEveryBlock}, func(n *virtual.Network) {
		var doubled any
		wrong := n.Pool.AddSpare()
		wrong.Use(editCall("eth_getBlockReceipts", func(answer virtual.Object) {
			for _, receipt := range answer["result"].([]any) {
				if receipt := receipt.(virtual.Object); doubled == nil || doubled == receipt["blockNumber"] {
					price := must(strconv.ParseUint(receipt["effectiveGasPrice"].(string), 0, 64))
					doubled, receipt["effectiveGasPrice"] = receipt["blockNumber"], fmt.Sprintf("%#x", 2*price)
				}
			}
		}))
		n.RunTo(31)
		epoch := epochAt(n, 8)
		p, node := n.Pool.Onlooker()
		defer func() { must(0, p.Close()) }()
		must(0, devnet.ConnectExecution(p, n.Pool.Seams().Sockets, wrong.URL))
		p.Executions = append(p.Executions, p.Execution)
		must(0, devnet.ConnectExecution(p, n.Pool.Seams().Sockets, n.Pool.Node.URL))
		book := func(dir string) *accounts.Report {
			keeper := accounts.Open(dir, p, node)
			must(0, keeper.Learn(must(p.Look(n.T.Context()))))
			return must(keeper.Report(n.T.Context(), epochQuery(accounts.ByValidator, epoch, epoch)))
		}
		for _, method := range []string{"eth_getBalance", "eth_getBlockReceipts"} {
			lift := n.Pool.Node.Use(editCall(method, func(answer virtual.Object) {
				answer["result"], answer["error"] = nil, virtual.Object{"code": -32005, "message": "rate limit exceeded"}
			}))
			dir := n.T.TempDir()
			book(dir)
			lift()
			r := book(dir)
			if err := reconcile.Check(r, must(n.Lab.Books(n.T.Context(), epoch, epoch))); err != nil || r.Err() != nil || doubled == nil {
				n.T.Errorf("after %s has failed: %v, %v", method, err, r.Err())
			}
		}
	})
}

func TestPayoutsTakeOffACustomersAccountThatThePoolsPolicyHasNamed(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 2, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 1}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		named := duty.Address{0x44}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = named })
			return &report.Outcome{}, err
		})
		(&poolHistory{Network: n}).applySettings(fmt.Sprintf("pubkey,customer\n%v,acme", n.Pool.Keys()[0]), nil)
		n.RunTo(71)
		p, node := n.Pool.Onlooker()
		defer func() { must(0, p.Close()) }()
		dir := n.T.TempDir()
		reportWith := func(owners accounts.Owners) *accounts.Report {
			keeper := accounts.Open(dir, p, node)
			keeper.Owners = owners
			must(0, keeper.Learn(must(p.Look(n.T.Context()))))
			r := must(keeper.Report(n.T.Context(), accounts.Query{By: accounts.ByCustomer, From: new(epochAt(n, 0))}))
			r.Owners = owners
			return r
		}
		r := reportWith(accounts.Owners{Named: map[duty.Address]string{named: "acme"}})
		var direct int64
		for _, p := range must(n.Lab.Books(n.T.Context(), r.From, r.To)).Proposals {
			if p.FeeRecipient == named {
				direct += new(big.Int).Div(p.Wei, big.NewInt(1e9)).Int64()
			}
		}
		expect := func(r *accounts.Report, acmes int64) {
			for _, due := range must(r.Payouts(accounts.Fees{})).Rows {
				if want := map[string]int64{"acme": acmes}[due.Name]; due.OwnRecipient != want {
					n.T.Errorf("the payouts have %+v, and should take off %d gwei", due, want)
				}
			}
		}
		if direct == 0 || direct == r.Total.Figures.Execution() {
			n.T.Fatal("the account has got no fees, or all")
		}
		expect(r, direct)
		expect(reportWith(accounts.Owners{Customers: []duty.Address{named}}), 0)
	})
}

func TestAWithdrawalThatTheOnlyExecutionNodeOmitsRefutesNoSoundNode(t *testing.T) {
	t.Parallel()
	const fromEach = 700
	virtual.Run(t, virtual.Options{Scenario: ownEveryBlock}, func(n *virtual.Network) {
		wrong := n.Pool.AddSpare()
		wrong.Use(lowerBlockRewards(fromEach))
		for _, node := range []*virtual.Node{n.Pool.Node, wrong} {
			node.Use(lowerBalanceIn(n.Slot(11), 4*fromEach))
			node.Use(virtual.Edit("/eth/v2/beacon/blocks/", func(answer virtual.Object) {
				body := answer["data"].(virtual.Object)["message"].(virtual.Object)["body"].(virtual.Object)
				body["execution_payload"].(virtual.Object)["withdrawals"] = []virtual.Object{{"validator_index": "0", "amount": fmt.Sprint(fromEach)}}
			}))
		}
		n.RunTo(31)
		expectChainsBooks(n, epochAt(n, 8))
	})
}
