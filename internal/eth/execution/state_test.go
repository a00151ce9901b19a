package execution_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAnAnswerFromAnOldStateIsRefused(t *testing.T) {
	run(t, func(r rig) {
		time.Sleep(2 * slot)
		old := testpool.Must(r.node.Head(r.Context()))
		r.append("a move")
		time.Sleep(2 * slot)
		head := testpool.Must(r.node.Head(r.Context()))
		for stateOf, want := range map[uint64]error{old.Number: execution.ErrStaleState, head.Number: nil} {
			r.SetFault(1, ledger.Fault{StateOf: stateOf})
			_, lane := r.node.Read(r.Context(), ours, head)
			_, claims := r.node.Claims(r.Context(), []duty.Address{{1}}, head)
			if !errors.Is(lane, want) || !errors.Is(claims, want) {
				r.Errorf("from the state of block %d, the lane gives %v and the claims %v; want %v", stateOf, lane, claims, want)
			}
		}
	})
}
