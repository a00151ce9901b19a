package requests

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAValidatorCompoundsTakesTwoOthersAndPaysAPartOut(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		node := r.ledger.Connect(r.Context(), ledger.Faultless)
		defer node.Close()
		send := func(all ...Request) {
			must(Price(r.Context(), node, all, 0))
			r.sendAll(all...)
		}
		c := r.read()
		send(must(c.Compound(c.Stakes[0])))
		r.runTo(0.7)
		c = r.read()
		send(must(c.Consolidate(c.Stakes[1], c.Stakes[0])), must(c.Consolidate(c.Stakes[2], c.Stakes[0])))
		send(must(c.Exit(c.Stakes[3])))
		r.runTo(2)
		if c = r.read(); c.play(0).held(c.Stakes[0]) != 96e9 || !c.Stakes[3].Status.Leaving() {
			r.Errorf("it is to have %d Gwei, and the last is %s", c.play(0).held(c.Stakes[0]), c.Stakes[3].Status)
		}
		if _, err := c.Consolidate(c.Stakes[1], c.Stakes[0]); !errors.Is(err, ErrNeedless) {
			r.Errorf("a repeat gives %v", err)
		}
		r.runTo(6.1)
		c = r.read()
		send(must(c.Withdraw(c.Stakes[0], 10.5e9)))
		r.runTo(7)
		if s := r.read().Stakes[0]; s.Gwei != 96e9 || s.LeavingGwei != 10.5e9 {
			r.Errorf("it has %d Gwei, and %d are leaving", s.Gwei, s.LeavingGwei)
		}
		r.runTo(11.1)
		if s := r.read().Stakes[0]; Ether(s.Gwei) != "85.5" || s.LeavingGwei != 0 {
			r.Errorf("it is left with %d Gwei, and %d are leaving", s.Gwei, s.LeavingGwei)
		}
	})
}

func TestARequestThatTheChainWouldIgnoreOrThatLosesStakeIsRefused(t *testing.T) {
	consolidate := func(c *Chain) (Request, error) { return c.settled(c.Consolidate(c.Stakes[1], c.Stakes[0])) }
	withdraw := func(gwei uint64) func(*Chain) (Request, error) {
		return func(c *Chain) (Request, error) { return c.Withdraw(c.Stakes[0], gwei) }
	}
	exit := func(c *Chain) (Request, error) { return c.settled(c.Exit(c.Stakes[0])) }
	for _, test := range []struct {
		change func(c *Chain, target, source *Stake)
		ask    func(*Chain) (Request, error)
		want   string
	}{
		{func(_ *Chain, _, s *Stake) { s.Credentials[31]++ }, consolidate, "give its stake away"},
		{func(_ *Chain, t, _ *Stake) { t.Credentials[0] = 1 }, consolidate, "not of type 0x02"},
		{func(_ *Chain, _, s *Stake) { s.Credentials[0] = 0 }, consolidate, "type 0x00"},
		{func(_ *Chain, t, _ *Stake) { t.Status = "active_exiting" }, consolidate, "the target: its status"},
		{func(_ *Chain, _, s *Stake) { s.Status = "pending_queued" }, consolidate, "its status"},
		{func(_ *Chain, _, s *Stake) { s.LeavingGwei = 1 }, consolidate, "0.000000001 ETH from it is pending"},
		{func(c *Chain, _, s *Stake) { c.pendInto(s, 1e9) }, consolidate, "into it is pending"},
		{func(c *Chain, t, _ *Stake) { c.pendInto(t, 2008e9) }, consolidate, "2048 ETH at most"},
		{func(c *Chain, _, _ *Stake) { c.ServiceEpochs = 256 }, consolidate, "from epoch 256 on"},
		{func(_ *Chain, t, _ *Stake) { t.Credentials[0] = 1 }, withdraw(1), "not of type 0x02"},
		{func(_ *Chain, t, _ *Stake) { t.LeavingGwei = 1e9 }, withdraw(8e9), "only 7 ETH"},
		{func(_ *Chain, t, _ *Stake) { t.LeavingGwei = 1e9 }, exit, "is pending"},
		{func(c *Chain, _, _ *Stake) { c.Registrations = []beacon.PQRegistration{{}, {Validator: 1}} }, exit, "would be exited instead"},
	} {
		fresh := func() *Chain {
			c := madeUp(2)
			c.Stakes[0].Credentials[0], c.Stakes[0].Gwei = deposit.Compounding, 40e9
			return c
		}
		c := fresh()
		test.change(c, c.Stakes[0], c.Stakes[1])
		_, before := test.ask(fresh())
		if _, err := test.ask(c); before != nil || err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%v, and after the change %v; want %q", before, err, test.want)
		}
		if _, err := withdraw(0)(fresh()); err == nil || errors.Is(err, ErrNeedless) {
			t.Fatal("a withdrawal of nothing would exit")
		}
	}
}

func TestTheFeeFollowsTheContractsPrice(t *testing.T) {
	chain := ledger.New(ledger.Config{})
	node, all := chain.Connect(t.Context(), ledger.Faultless), []Request{{Call: request.Consolidate(request.Name{}, request.Name{}, 0)}}
	if fee, err := Price(t.Context(), node, all, 0); fee != leastFee || all[0].Value != fee {
		t.Errorf("in quiet times: %d, %v", fee, err)
	}
	onChain(t, 1, "", func(r *rig) {
		node := r.ledger.Connect(r.Context(), ledger.Faultless)
		defer node.Close()
		r.send(slices.Repeat([]anchor.Call{all[0].Call}, 400)...)
		r.runTo(0.3)
		// The price is e^(399/17), as the contract rounds it.
		if fee := must(Price(r.Context(), node, all, 0)); fee/feeMargin/1e8 != 155 {
			r.Errorf("after a rush: %d", fee)
		}
		if _, err := Price(r.Context(), node, all, leastFee); err == nil {
			r.Error("took a fee under the price")
		}
	})
}

func TestFilesHoldEachRequestOnceAndInOrder(t *testing.T) {
	c := madeUp(330)
	for _, s := range c.Stakes[:30] {
		s.Credentials[31]++
	}
	for _, target := range c.Plan(320).Targets {
		target.XMSS = newRegistration(target.Key)
	}
	all, dir := must(c.Register(c.Plan(320), ledger.ChainID, Timing{})), t.TempDir()
	written := must(Write(dir, "izar", ledger.ChainID, all))
	all[0].Value++ // the fee has risen
	if again := must(Write(dir, "izar", ledger.ChainID, all)); written.Again || !again.Again || again.Dir != written.Dir || written.Addresses != 2 {
		t.Errorf("%+v, and then %+v", written, again)
	}
	var listed []struct{ From, Data, ChainID string }
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(written.Dir, TransactionsFile))), &listed))
	want, got := map[string][]string{}, map[string][]string{}
	for _, transaction := range listed {
		want[transaction.From] = append(want[transaction.From], transaction.Data)
	}
	for _, path := range must(filepath.Glob(filepath.Join(written.Dir, "safe-*"))) {
		var batch struct {
			Meta         struct{ CreatedFromSafeAddress string }
			Transactions []struct{ Data string }
		}
		text := must(os.ReadFile(path))
		if must(0, json.Unmarshal(text, &batch)); len(batch.Transactions) > request.MostBatchCalls || len(text) > 3*request.MostBatchBytes {
			t.Errorf("%s has %d calls in %d bytes", path, len(batch.Transactions), len(text))
		}
		for _, transaction := range batch.Transactions {
			from := strings.ToLower(batch.Meta.CreatedFromSafeAddress)
			got[from] = append(got[from], transaction.Data)
		}
	}
	if len(listed) != 330 || listed[0].ChainID != "0x539" || !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the list has %d transactions, and the batches differ from it", len(listed))
	}
}

func TestASafeBatchHasTheTransactionBuildersChecksum(t *testing.T) {
	batch := safeBatch("any", 1, []Request{{Call: anchor.Call{To: request.Withdrawals, Value: 7, Data: []byte{1}}, From: request.Consolidations}}, time.UnixMilli(5))
	const hashed = `{["chainId","createdAt","meta","transactions","version"]"1",5,` +
		`{["createdFromOwnerAddress","createdFromSafeAddress","description","name"]"","0x0000BBdDc7CE488642fb579F8B00f3a590007251","",null,},` +
		`[{["contractInputsValues","contractMethod","data","to","value"]null,null,"0x01","0x00000961Ef480Eb55e80D19ad83579A64c007002","7",}],"1.0",}`
	if got := batch["meta"].(object)["checksum"]; got != anchor.Keccak([]byte(hashed)) {
		t.Errorf("the checksum is %v", got)
	}
}
