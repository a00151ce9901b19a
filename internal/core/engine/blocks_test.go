package engine_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// proposal is a committee of four that has joined a proposal's instance, and whose beacon nodes build no block.
// The liar leads the first round, and the victim the second.
type proposal struct {
	*network
	id           wire.Instance
	query        duty.Query
	liar, victim cluster.OperatorID
	parses       []engine.ParseBlock // that the victim has asked for, which no test runs unless it says so
	signs        bool                // the victim has asked for the block's signature
}

func newProposal(t testing.TB) *proposal {
	p := &proposal{network: newNetwork(t, 4)}
	d := duty.Duty{Kind: duty.KindProposal, Slot: firstSlot}
	p.id = wire.InstanceOf(p.committee(), d)
	voters := engine.Voters(p.keys.Cluster, p.id)
	p.liar, p.victim = p.committee().Members[voters.Leader(1)], p.committee().Members[voters.Leader(2)]
	p.intercept = func(_ *member, action engine.Action) bool {
		switch a := action.(type) {
		case engine.Fetch:
			if a.Query.Kind == duty.KindProposal {
				p.query = a.Query
				return true
			}
		case engine.ParseBlock:
			p.parses = append(p.parses, a)
			return true
		case engine.Sign:
			p.signs = p.signs || a.Requests[0].Duty.Kind == duty.KindProposal
		}
		return false
	}
	for _, id := range p.committee().Members {
		p.members[id].headless = true
		p.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d}})
	}
	p.runTo(firstSlot, 2*grace)
	if p.query.Kind != duty.KindProposal {
		t.Fatal("nobody asked for a block")
	}
	return p
}

// block returns a valid block with transactions of 500 bytes, different at each call.
func (p *proposal) block(transactions int) []byte {
	payload := &deneb.ExecutionPayload{FeeRecipient: bellatrix.ExecutionAddress(p.query.FeeRecipient), BaseFeePerGas: new(uint256.Int)}
	for range transactions {
		transaction := make([]byte, 500)
		_, _ = rand.Read(transaction)
		payload.Transactions = append(payload.Transactions, transaction)
	}
	block, err := duty.NewBlock(&fulu.BlockContents{Block: &electra.BeaconBlock{Slot: firstSlot, Body: &electra.BeaconBlockBody{
		RANDAOReveal: phase0.BLSSignature(p.query.RandaoReveal), ETH1Data: &phase0.ETH1Data{BlockHash: make([]byte, 32)},
		SyncAggregate: &altair.SyncAggregate{SyncCommitteeBits: make([]byte, 64)}, ExecutionPayload: payload, ExecutionRequests: new(electra.ExecutionRequests),
	}}})
	if err != nil {
		p.t.Fatal(err)
	}
	return block.Bytes()
}

func (p *proposal) frame(from cluster.OperatorID, m qbft.Message) engine.Received {
	return engine.Received{From: from, Frame: wire.Encode(p.now, &wire.Consensus{Instance: p.id, Message: m})}
}

// lies returns three frames from the liar, each with another block, and the votes that decide the first block.
func (p *proposal) lies(transactions int) (blocks, votes []engine.Received) {
	proposed, prepared := p.block(transactions), p.block(transactions)
	voters := engine.Voters(p.keys.Cluster, p.id)
	report := voters.Sign(p.keys.Secrets[p.liar].Identity, qbft.RoundChangeReport{
		Signer: voters.Leader(1), Round: 2, Prepared: 1, Digest: qbft.DigestOf(prepared), Voted: make([]qbft.Digest, 1),
	})
	blocks = []engine.Received{
		p.frame(p.liar, qbft.Message{Type: qbft.Propose, Round: 1, Value: proposed}),
		p.frame(p.liar, qbft.Message{Type: qbft.RoundChange, Round: 2, Value: prepared, Reports: []qbft.RoundChangeReport{report}}),
		p.frame(p.liar, qbft.Message{Type: qbft.Decided, Round: 1, Value: p.block(transactions)}),
	}
	for _, id := range p.committee().Members {
		if id != p.victim {
			votes = append(votes, p.frame(id, qbft.Message{Type: qbft.Commit, Round: 1, Digest: qbft.DigestOf(proposed)}))
		}
	}
	return blocks, votes
}

func (p *proposal) deliver(frames ...engine.Received) {
	for _, frame := range frames {
		p.post(p.victim, frame)
	}
	p.drain()
}

func TestVotesGoOnWhileALiarsBlocksAreParsed(t *testing.T) {
	p := newProposal(t)
	blocks, votes := p.lies(200)
	p.deliver(slices.Concat(blocks, votes)...)
	p.kill(p.liar) // so the attestation needs the victim
	p.runTo(firstSlot, 2500*time.Millisecond)
	if _, landed := p.landed[firstSlot]; !landed || p.signs || len(p.parses) != len(blocks) {
		t.Fatalf("attestation landed: %v; block decided unparsed: %v; %d of %d blocks handed over", landed, p.signs, len(p.parses), len(blocks))
	}
	p.post(p.victim, p.parses[0].Run())
	if p.drain(); !p.signs {
		t.Fatal("the block is parsed and has a quorum of Commits, but was not decided")
	}
	p.runTo(firstSlot+1, step)
	p.post(p.victim, p.parses[1].Run()) // too late, which must do no harm
	p.drain()
}

func TestOnlyBlocksThatCountAreParsed(t *testing.T) {
	p := newProposal(t)
	block := p.block(200)
	p.deliver(p.frame(p.liar, qbft.Message{Type: qbft.Propose, Round: 1, Value: block}))
	p.deliver(p.frame(p.liar, qbft.Message{Type: qbft.Propose, Round: 1, Value: p.block(200)})) // while the first is being parsed
	p.post(p.victim, p.parses[0].Run())
	p.deliver(
		p.frame(p.liar, qbft.Message{Type: qbft.Decided, Round: 1, Value: block}),        // parsed already
		p.frame(p.liar, qbft.Message{Type: qbft.Decided, Round: 2, Value: p.block(200)}), // its second claim
		p.frame(p.liar, qbft.Message{Type: qbft.Propose, Round: 2, Value: p.block(200)}), // not its round
		p.frame(p.liar, qbft.Message{Type: qbft.Propose, Round: 5, Value: p.block(200)}), // its round, but it is caught
	)
	if len(p.parses) != 1 {
		t.Errorf("%d blocks were handed over, want only the first", len(p.parses))
	}
	p.id.Kind = duty.KindAttestation
	p.deliver(p.frame(p.liar, qbft.Message{Type: qbft.Decided, Round: 1, Value: block}))
	if got := p.members[p.victim].State().Counters.Malformed; got != 1 {
		t.Errorf("a block's worth of bytes as an attestation: %d frames refused unread, want 1", got)
	}
}

// BenchmarkLiarsBlocks times the engine's own steps while a liar sends it three of the largest blocks, one of which is decided.
func BenchmarkLiarsBlocks(b *testing.B) {
	var total, longest time.Duration
	for range b.N {
		p := newProposal(b)
		victim, decided := p.members[p.victim], false
		var timed func(engine.Event)
		timed = func(event engine.Event) {
			began := time.Now()
			actions := victim.Step(p.instant(victim), event)
			took := time.Since(began)
			total, longest = total+took, max(longest, took)
			for _, action := range actions {
				switch a := action.(type) {
				case engine.ParseBlock:
					timed(a.Run())
				case engine.Sign:
					decided = a.Requests[0].Duty.Kind == duty.KindProposal
				}
			}
		}
		blocks, votes := p.lies(1 << 15)
		for _, frame := range append(blocks, votes...) {
			timed(frame)
		}
		if !decided {
			b.Fatal("the block was not decided")
		}
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms-in-engine/op")
	b.ReportMetric(longest.Seconds()*1000, "ms-longest-step")
}
