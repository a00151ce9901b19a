package engine_test

import (
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// buildOn has each node answer at once with a block for any slot, on the parent that it chooses.
func (p *proposal) buildOn(parent func(*member) duty.Slot) {
	p.hold = func(m *member, action engine.Action) bool {
		fetch, fetches := action.(engine.Fetch)
		if !fetches || fetch.Query.Kind != duty.KindProposal {
			return false
		}
		p.query = fetch.Query
		p.post(m.Self, engine.Fetched{Query: p.query, Value: p.blockOn(m.Self, p.query.Slot, parent(m))})
		return true
	}
}

func (p *proposal) blockOn(builder cluster.OperatorID, slot, parent duty.Slot) *duty.Block {
	contents := p.block(builder, 100).Contents()
	contents.Block.Slot, contents.Block.ParentRoot = phase0.Slot(slot), phase0.Root(blockOf(parent))
	block, err := duty.NewBlock(contents)
	if err != nil {
		p.t.Fatal(err)
	}
	return block
}

func TestALeaderWhoseNodeLagsIsPassedOver(t *testing.T) {
	for name, c := range map[string]struct {
		lags  [4]duty.Slot // of the leaders' nodes, in their order
		skips duty.Slot    // how many of its blocks every node skips on purpose
		dead  int          // the round whose leader is dead, or 0
		want  int          // the round whose leader's block lands
	}{
		"the first lags":                   {lags: [4]duty.Slot{2}, want: 2},
		"it lags beyond all kept heads":    {lags: [4]duty.Slot{20}, want: 2},
		"it lags, and another is dead":     {lags: [4]duty.Slot{1}, dead: 3, want: 2},
		"it follows a dead leader":         {lags: [4]duty.Slot{0, 1}, dead: 1, want: 3},
		"the slot before is empty":         {lags: [4]duty.Slot{3, 1, 1, 1}, want: 2},
		"it lags far behind empty slots":   {lags: [4]duty.Slot{20, 2, 2, 2}, want: 2},
		"only the first is up to date":     {lags: [4]duty.Slot{0, 2, 2, 2}, want: 2}, // the others see just what they do in the case above
		"one more is up to date":           {lags: [4]duty.Slot{0, 2, 2, 0}, want: 1},
		"one more is, and another is dead": {lags: [4]duty.Slot{0, 2, 2, 0}, dead: 3, want: 1},
		"all skip a late block":            {skips: 1, want: 1},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProposal(t, 4, 0)
			heads := map[cluster.OperatorID]duty.Slot{}
			for i, id := range p.leaders {
				heads[id] = proposalSlot - 1 - c.lags[i]
				for s := heads[id] - 9; s <= heads[id]; s++ {
					p.post(id, engine.Head{Slot: s, Root: blockOf(s)})
				}
			}
			if c.dead > 0 {
				p.kill(p.leaders[c.dead-1])
			}
			p.buildOn(func(m *member) duty.Slot { return heads[m.Self] - c.skips })
			p.runTo(proposalSlot, time.Second)
			if p.builder != p.leaders[c.want-1] {
				t.Errorf("operator %d's block landed; the leaders are %v, and we want number %d", p.builder, p.leaders, c.want)
			}
		})
	}
}

// laterSlot has the same leaders as proposalSlot.
const laterSlot = proposalSlot + 4

// proposeAgain ends the first proposal, whose block must have been the first leader's, and announces that of laterSlot.
func (p *proposal) proposeAgain() {
	p.t.Helper()
	p.runTo(proposalSlot, 4*time.Second)
	if p.builder != p.leaders[0] {
		p.t.Fatalf("the first block is operator %d's, and the leaders are %v", p.builder, p.leaders)
	}
	d := duty.Duty{Kind: duty.KindProposal, Slot: laterSlot}
	p.id, p.builder = wire.InstanceOf(p.committee(), d), 0
	for _, id := range p.leaders {
		p.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d}})
	}
}

// claimPrepared returns the first leader's report to the second, by which an outline was prepared in the first round.
func (p *proposal) claimPrepared(outline []byte) *wire.Consensus {
	voters, digest := agreement.Voters(p.keys.Cluster, p.id), qbft.DigestOf(outline)
	report := voters.Sign(p.members[p.leaders[0]].Identity, qbft.RoundChangeReport{
		Signer: voters.Leader(1), Round: 2, Prepared: 1, Digest: digest, Voted: []qbft.Digest{digest},
	})
	return &wire.Consensus{Instance: p.id, Message: qbft.Message{
		Type: qbft.RoundChange, Round: 2, Value: outline, Reports: []qbft.RoundChangeReport{report},
	}}
}

func (p *proposal) expectFirstLeaderPassedOver() {
	p.t.Helper()
	p.runTo(laterSlot, 4*time.Second)
	if p.builder != p.leaders[1] {
		p.t.Errorf("the next block is operator %d's, and the leaders are %v", p.builder, p.leaders)
	}
}

func TestALeaderWithARefusedBlockGetsNoVoteByProposingEarly(t *testing.T) {
	p := newProposal(t, 4, 0)
	p.buildOn(func(*member) duty.Slot { return firstSlot - 1 })
	p.proposeAgain()
	for _, id := range p.leaders {
		p.post(id, engine.Refused{Duty: duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot}})
	}
	liar := p.leaders[0]
	p.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if from == liar {
			return nil
		}
		return f
	}
	p.runTo(laterSlot, -step)
	for _, down := range []bool{true, false} { // so the members have the whole block before they join
		for _, m := range p.members {
			m.nodeDown = down
		}
		p.runTo(laterSlot, 5*step)
	}
	block := p.blockOn(liar, laterSlot, firstSlot-1)
	tell := func(to cluster.OperatorID, f wire.Frame) {
		p.post(to, engine.Received{From: liar, Frame: wire.Encode(p.now, f)})
	}
	for _, to := range p.leaders[1:] {
		tell(to, &wire.Piece{Instance: p.id, BodySize: uint32(len(block.Bytes())), Bytes: block.Bytes()})
		tell(to, &wire.Consensus{Instance: p.id, Message: qbft.Message{Type: qbft.Propose, Round: 1, Value: block.Outline().Bytes()}})
	}
	tell(p.leaders[1], p.claimPrepared(block.Outline().Bytes()))
	p.expectFirstLeaderPassedOver()
}

func TestALeaderThatShowsItsRefusedBlockToOneMemberIsBlamedByAll(t *testing.T) {
	p := newProposal(t, 4, 0)
	p.buildOn(func(*member) duty.Slot { return firstSlot - 1 })
	liar, shown := p.leaders[0], p.leaders[2]
	p.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, votes := f.(*wire.Consensus)
		reports := votes && vote.Instance == p.id && vote.Type == qbft.RoundChange && to == p.leaders[1]
		_, isPiece := f.(*wire.Piece)
		switch {
		case from != liar:
			if reports && from != shown && p.id.Slot == proposalSlot {
				return nil // this report comes last
			}
		case reports:
			return p.claimPrepared(p.blockOn(liar, p.id.Slot, firstSlot-1).Outline().Bytes())
		case to != shown && (isPiece || votes && vote.Type == qbft.Propose):
			return nil
		}
		return f
	}
	p.proposeAgain()
	p.post(shown, engine.Refused{Duty: duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot}})
	shown = p.leaders[1]
	p.members[p.leaders[2]].lag = 5 * step // so the liar's report comes between the vote and that member's round change
	p.runTo(laterSlot, step)
	claim := p.claimPrepared(p.blockOn(liar, laterSlot, firstSlot-1).Outline().Bytes())
	p.post(p.leaders[1], engine.Received{From: liar, Frame: wire.Encode(p.now, claim)})
	p.expectFirstLeaderPassedOver()
}
