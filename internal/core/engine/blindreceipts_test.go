package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// expectBlockBesideBlindReceipts draws the regions, and f liars that come after the (f+1)th leader.
// The liars read no piece or padding, so those take nothing of an uplink. They give a receipt for each at once.
func (p *proposal) expectBlockBesideBlindReceipts(seed uint64, mbit int) {
	random := rand.New(rand.NewPCG(seed, 7))
	var regions []int
	for range p.leaders {
		regions = append(regions, random.IntN(len(threeContinents)))
	}
	f := p.committee().F()
	var liars []cluster.OperatorID
	for _, k := range random.Perm(len(p.leaders) - f - 1)[:f] {
		liars = append(liars, p.leaders[f+1+k])
	}
	p.setLag(5 * step)
	p.stallAsLeaders(liars, 0)
	stall := p.hold
	p.hold = func(m *member, action engine.Action) bool {
		send, sends := action.(engine.Send)
		if stalled := stall(m, action); stalled || !sends || !slices.Contains(liars, send.To) {
			return stalled
		}
		receipt := &wire.Receipt{Instance: p.id}
		frame, _, _ := wire.Decode(send.Frame)
		switch frame := frame.(type) {
		case *wire.Piece:
			receipt.Index = frame.Index
		case *wire.Padding:
			receipt.Index = frame.Index
		default:
			return false
		}
		p.deliverAfter(2*step, send.To, m.Self, wire.Encode(p.now.Add(step), receipt))
		return true
	}
	p.wire(threeContinents, regions, everyUplink(mbit))
	if p.runTo(proposalSlot, chain.Deadline); len(p.submitted) == 0 {
		p.t.Errorf("no block landed in %d rounds, and %v signed one", p.round, p.signers)
	}
}

func TestALiarsBlindReceiptsMakeNoThinUplinkSeemFast(t *testing.T) {
	slowlyBuilt(t, 4, twentyOneBlobs).expectBlockBesideBlindReceipts(1, 10)
}

func TestTwoLiarsBlindReceiptsMakeNoThinUplinkSeemFast(t *testing.T) {
	slowlyBuilt(t, 7, twentyOneBlobs).expectBlockBesideBlindReceipts(2, 20)
}

func TestBlindReceiptsDeposeNoHonestLeaderAtTheLastCall(t *testing.T) {
	slowlyBuilt(t, 7, twentyOneBlobs).expectBlockBesideBlindReceipts(0, 20)
}

// The liar seems to hold every block body, so nobody declares a shortfall. It is near, and the second leader is far.
func TestBlindReceiptsHideNoShortfall(t *testing.T) {
	p := slowlyBuilt(t, 4, twentyOneBlobs)
	p.expectBlockBesideBlindReceipts(14, 10)
}

// The members count the liar as a holder, so they heed no go-ahead of the second leader. The fourth leader's block is too late.
func TestBlindReceiptsBringNoLiarToTheLastCall(t *testing.T) {
	p := slowlyBuilt(t, 4, twentyOneBlobs)
	known.Bug(t, "M200", `no block landed`)
	p.expectBlockBesideBlindReceipts(28, 20)
}
