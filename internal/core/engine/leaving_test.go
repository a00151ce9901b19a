package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestTheTraceOfALostBlockSaysWhyARoundWasLeft(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, ok := f.(*wire.Consensus); ok && m.Instance == p.id && m.Type == qbft.Propose {
			return nil
		}
		return f
	}
	var said []string
	p.hold = func(_ *member, action engine.Action) bool {
		settled, _ := action.(engine.Settled)
		for _, trace := range settled.Traces {
			if trace.Duty.Kind == duty.KindProposal && trace.Failure != nil {
				said = append(said, fmt.Sprint(trace.Failure.Misfit))
			}
		}
		return false
	}
	p.runTo(proposalSlot+1, -step)
	if all := strings.Join(said, "; "); strings.Count(all, "since its time was up") != 4 {
		t.Errorf("the members say %q", all)
	}
}
