package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// The first leader proposes one byte, which may name any form of outline.
func TestAnOutlineThatIsCutShortCostsOnlyItsRound(t *testing.T) {
	t.Parallel()
	for form := range byte(8) {
		p := newProposal(t, 4, smallBlock)
		p.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
			if m, votes := f.(*wire.Consensus); votes && from == p.leaders[0] && m.Type == qbft.Propose {
				m.Value = []byte{form}
			}
			return f
		}
		p.expectBlock(2, time.Second)
	}
}
