package twin

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/request"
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
