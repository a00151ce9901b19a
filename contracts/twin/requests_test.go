package twin

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestEthereumsContractsForRequestsTakeOursAsTheTwinDoes(t *testing.T) {
	p := newPair(t, false)
	p.mine()
	for _, call := range []anchor.Call{request.Withdraw(request.Name{1}, 5, 1), request.Consolidate(request.Name{1}, request.Name{2}, 1)} {
		unpaid, short := call, call
		unpaid.Value, short.Data = 0, call.Data[1:]
		for _, chain := range []side{p.geth, p.twin} {
			takes := func(call anchor.Call) bool {
				_, err := chain.ours.EstimateGas(t.Context(), payer.Address(), call)
				return err == nil
			}
			if fee := must(chain.ours.RequestFee(t.Context(), call.To)); fee != 1 || !takes(call) || takes(unpaid) || takes(short) {
				t.Errorf("%v asks %d wei. It takes ours: %v; unpaid: %v; cut short: %v", call.To, fee, takes(call), takes(unpaid), takes(short))
			}
		}
	}
}

func TestTheRequestsThatWaitAreReadFromEthereumsContractsAsFromTheTwin(t *testing.T) {
	p := newPair(t, false)
	p.mine()
	const waiting = 3
	var nonce uint64
	for _, queue := range request.PaidQueues {
		var sent []request.Sent
		for i := range byte(queue.PerBlock + waiting) {
			call := request.Consolidate(request.Name{1, 47: i}, request.Name{2, 47: i}, wallet.Gwei)
			if queue.Contract == request.Withdrawals {
				call = request.Withdraw(request.Name{1, 47: i}, 0x0102030405+uint64(i), wallet.Gwei)
			}
			fees := wallet.Fees{Tip: wallet.Gwei, Cap: 10 * wallet.Gwei}
			signed := payer.Sign(wallet.Transaction{Call: call, ChainID: ledger.ChainID, Nonce: nonce, Gas: 400_000, Fees: fees})
			for _, s := range []side{p.geth, p.twin} {
				must(0, s.ours.Broadcast(t.Context(), signed))
			}
			call.Value = 0
			sent, nonce = append(sent, request.Sent{Call: call, From: payer.Address()}), nonce+1
		}
		p.mine()
		for _, s := range []side{p.geth, p.twin} {
			head := must(s.ours.Head(t.Context())).Hash
			header := must(s.ours.ReadStorage(t.Context(), queue.Contract, head, 0, request.QueueHeaderSlots, 1))
			first, count, err := queue.Waiting([request.QueueHeaderSlots]duty.Root(header))
			if err != nil || count != waiting {
				t.Fatalf("%d requests wait in %v: %v", count, queue.Contract, err)
			}
			got := queue.Parse(must(s.ours.ReadStorage(t.Context(), queue.Contract, head, first, count*queue.Slots(), 1)))
			if want := sent[queue.PerBlock:]; !reflect.DeepEqual(got, want) {
				t.Errorf("%v has %x, want %x", queue.Contract, got, want)
			}
		}
	}
}
