package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const (
	proposalSlot = firstSlot + 1
	smallBlock   = 100 << 10
	largeBlock   = 1 << 20
)

// proposal is a committee that owes a block in proposalSlot. The slot's attestations wait until 2 s.
type proposal struct {
	*network
	id      wire.Instance
	leaders []cluster.OperatorID // of round 1, round 2, and so on

	sizes map[cluster.OperatorID]int // of each member's block
	build time.Duration
	hold  func(*member, engine.Action) (handled bool)

	query      duty.Query
	asked      time.Duration // when a block was first asked for
	round      qbft.Round    // the last in which a block was proposed
	proposedAt time.Duration // of that round's first proposal
	signers    []cluster.OperatorID
	submitted  []cluster.OperatorID
	builder    cluster.OperatorID // of the block that was submitted
	landedAt   time.Duration
}

func newProposal(t testing.TB, members, size int) *proposal {
	p := &proposal{network: newNetwork(t, members), sizes: map[cluster.OperatorID]int{}, asked: -1}
	d := duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot}
	p.id = wire.InstanceOf(p.committee(), d)
	voters := agreement.Voters(p.keys.Cluster, p.id)
	for r := range qbft.Round(members) {
		p.leaders = append(p.leaders, p.committee().Members[voters.Leader(r+1)])
	}
	for _, id := range p.committee().Members {
		p.sizes[id] = size
		p.members[id].headless = true
		p.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d}})
	}
	p.intercept = p.watch
	return p
}

func (p *proposal) into() time.Duration { return p.now.Sub(chain.Start(proposalSlot)) }

// watch builds the blocks, and notes what becomes of them.
func (p *proposal) watch(m *member, action engine.Action) (handled bool) {
	if p.hold != nil && p.hold(m, action) {
		return true
	}
	switch a := action.(type) {
	case engine.Fetch:
		if a.Query.Kind != duty.KindProposal {
			return false
		}
		p.query = a.Query
		if p.asked < 0 {
			p.asked = p.into()
		}
		answer := engine.Fetched{Query: a.Query, Value: p.block(m.Self, p.sizes[m.Self])}
		at := p.now.Add(max(step, p.build))
		p.delayed[at] = append(p.delayed[at], func() { p.post(m.Self, answer) })
		return true
	case engine.Sign:
		if a.Requests[0].Duty.Kind == duty.KindProposal {
			p.signers = append(p.signers, m.Self)
		}
	case engine.Send:
		frame, _, _ := wire.Decode(a.Frame)
		if vote, ok := frame.(*wire.Consensus); ok && vote.Instance == p.id && vote.Type == qbft.Propose {
			if vote.Round > p.round {
				p.round, p.proposedAt = vote.Round, p.into()
			}
		}
	case engine.Submit:
		if a.Duty.Kind != duty.KindProposal {
			return false
		}
		if len(p.submitted) == 0 {
			p.landedAt = p.into()
		}
		p.submitted = append(p.submitted, m.Self)
		p.builder = cluster.OperatorID(a.Value.(*duty.Block).Contents().Block.Body.Graffiti[0])
	}
	return false
}

// block returns a valid block of about a size, with its builder in the graffiti.
func (p *proposal) block(builder cluster.OperatorID, size int) *duty.Block {
	transaction := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(builder)}).Read(transaction)
	block, err := duty.NewBlock(&fulu.BlockContents{Block: &electra.BeaconBlock{
		Slot: proposalSlot,
		Body: &electra.BeaconBlockBody{
			RANDAOReveal: phase0.BLSSignature(p.query.RandaoReveal),
			Graffiti:     [32]byte{byte(builder)},
			ExecutionPayload: &deneb.ExecutionPayload{
				FeeRecipient: bellatrix.ExecutionAddress(p.query.FeeRecipient),
				Transactions: []bellatrix.Transaction{transaction},
			},
		},
	}})
	if err != nil {
		p.t.Fatal(err)
	}
	return block
}

// withhold has the first leader send its pieces only to some members, and submit nothing.
func (p *proposal) withhold(favoured ...cluster.OperatorID) {
	p.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, isPiece := f.(*wire.Piece); isPiece && from == p.leaders[0] && !slices.Contains(favoured, to) {
			return nil
		}
		return f
	}
	p.hold = func(m *member, action engine.Action) bool {
		_, submits := action.(engine.Submit)
		return submits && m.Self == p.leaders[0]
	}
}

// delayPieces holds up all but the first piece of each block body.
func (p *proposal) delayPieces() {
	p.hold = func(m *member, action engine.Action) bool {
		send, sends := action.(engine.Send)
		if !sends || len(send.Frame) < 2000 {
			return false
		}
		at := p.now.Add(900 * time.Millisecond)
		p.delayed[at] = append(p.delayed[at], func() { p.post(send.To, engine.Received{From: m.Self, Frame: send.Frame}) })
		return true
	}
}

func (p *proposal) setLag(lag time.Duration) {
	for _, m := range p.members {
		m.lag = lag
	}
}

// expectBlock wants the block of a round's leader, by a moment.
func (p *proposal) expectBlock(round int, by time.Duration) {
	p.t.Helper()
	p.runTo(proposalSlot, chain.Deadline)
	if len(p.submitted) == 0 || p.builder != p.leaders[round-1] || p.landedAt > by {
		p.t.Fatalf("%v submitted operator %d's block after %v. Want the block of round %d by %v; the leaders are %v",
			p.submitted, p.builder, p.landedAt, round, by, p.leaders)
	}
}

func TestAWithheldSmallBlockIsNotDecided(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.withhold()
	p.expectBlock(2, time.Second)
}

func TestALeaderGainsNoTrustByMakingItsBlockLarge(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.sizes[p.leaders[0]] = largeBlock
	p.build = 1500 * time.Millisecond
	p.withhold()
	p.expectBlock(2, 2500*time.Millisecond)
}

func TestALeaderGainsNoTrustByALargeBlockThatIsBuiltAtOnce(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.sizes[p.leaders[0]] = largeBlock
	p.withhold()
	p.expectBlock(2, time.Second)
}

func TestTheOnlyHonestHolderSubmitsTheBlock(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	holder := p.leaders[3] // the last that would collect, if only f+1 members did
	p.withhold(holder)
	p.expectBlock(1, 100*time.Millisecond)
	if !slices.Equal(p.submitted, []cluster.OperatorID{holder}) {
		t.Errorf("%v submitted, and only %d holds the block", p.submitted, holder)
	}
}

func TestABodyThatTheOutlineDoesNotNameIsNotVotedFor(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if piece, ok := f.(*wire.Piece); ok && from == p.leaders[0] && piece.Index == 2 {
			piece.Bytes = make([]byte, len(piece.Bytes))
		}
		return f
	}
	p.expectBlock(2, time.Second)
}

// On a cold link, a lost packet holds the pieces up for longer than any message takes.
func TestARoundOutlastsAGapInTheBody(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.delayPieces()
	p.expectBlock(1, time.Second)
}

func TestAVoteForAnotherValueDoesNotCutTheWaitForABodyShort(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.delayPieces()
	p.runTo(proposalSlot, -step)
	liar := p.leaders[3]
	vote := &wire.Consensus{Instance: p.id, Message: qbft.Message{Type: qbft.Prepare, Round: 1, Digest: qbft.Digest{1}}}
	for _, id := range p.leaders[:3] {
		p.post(id, engine.Received{From: liar, Frame: wire.Encode(p.now, vote)})
	}
	p.expectBlock(1, time.Second)
}

// Two nodes can build the same block, as when they take one builder's bid.
func TestALeaderSendsItsBodyAlthoughAnotherMembersCopyCameFirst(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.build = 300 * time.Millisecond
	p.runTo(proposalSlot, 100*time.Millisecond)
	blockBody := p.block(p.leaders[0], smallBlock).Bytes()
	piece := wire.Piece{Instance: p.id, BodySize: uint32(len(blockBody))}
	for piece.Bytes = range slices.Chunk(blockBody, wire.MaxPiece) {
		p.post(p.leaders[0], engine.Received{From: p.leaders[3], Frame: wire.Encode(p.now, &piece)})
		piece.Index++
	}
	p.expectBlock(1, 400*time.Millisecond)
}

// The block body would take seven round trips of 200 ms, which is more than any leader's turn. Nobody signs before the last
// call. Then the third leader proposes with its go-ahead, and four messages follow.
func TestALargeBlockWaitsForASlowBodyUntilTheLastCallAndNoLonger(t *testing.T) {
	p := newProposal(t, 7, largeBlock)
	p.setLag(100 * time.Millisecond)
	p.build = 1100 * time.Millisecond
	p.coldLinks()
	const farLastCall = 2520 * time.Millisecond
	if p.runTo(proposalSlot, farLastCall); len(p.signers) > 0 {
		t.Errorf("%v have signed a block that only its leader holds", p.signers)
	}
	p.expectBlock(3, farLastCall+420*time.Millisecond)
}

// The leader dies at each moment from its proposal to its submission.
func TestOnFastLinksNoCrashOfTheLeaderLosesALargeBlock(t *testing.T) {
	tier.Slow(t)
	for dies := step; dies < 300*time.Millisecond; dies += 4 * step {
		p := newProposal(t, 4, largeBlock/2)
		p.setLag(step)
		p.runTo(proposalSlot, dies)
		p.kill(p.leaders[0])
		p.runTo(proposalSlot, chain.Deadline)
		if len(p.submitted) == 0 {
			t.Errorf("the block is lost if its leader dies after %v", dies)
		}
	}
}

func TestADeafLeaderGivesNoGoAhead(t *testing.T) {
	p := newProposal(t, 4, largeBlock)
	p.build = 1500 * time.Millisecond
	p.runTo(proposalSlot, -step)
	p.tamper = func(_, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if to == p.leaders[0] {
			return nil
		}
		return f
	}
	p.expectBlock(2, 3*time.Second)
}

// The leader's beacon node has failed since it built the block. Two members are nearer than the others.
func TestALargeBodyFollowsTheDecisionToFMembers(t *testing.T) {
	p := newProposal(t, 7, largeBlock)
	p.setLag(4 * step)
	for _, id := range p.leaders[:3] {
		p.members[id].lag = 2 * step
	}
	p.withhold(p.leaders...)
	p.beginAt(lastCall)
	p.expectBlock(1, lastCall+500*time.Millisecond)
	if len(p.submitted) != 2 {
		t.Errorf("%v got the block body, want two members", p.submitted)
	}
}

// The leader's uplink carries 10 Mbit/s, in the order of sending. No frame may wait long for it.
func TestALargeBodyLeavesTheUplinksQueueShort(t *testing.T) {
	const bytesPerStep = 12_500
	p := newProposal(t, 4, 2<<20)
	p.setLag(step)
	p.runTo(proposalSlot, -step)
	var free time.Time
	var longest time.Duration
	p.hold = func(m *member, action engine.Action) bool {
		send, sends := action.(engine.Send)
		if _, submits := action.(engine.Submit); m.Self != p.leaders[0] || !sends {
			return submits && m.Self == p.leaders[0]
		}
		if free.Before(p.now) {
			free = p.now
		}
		free = free.Add(step * time.Duration(len(send.Frame)) / bytesPerStep)
		longest = max(longest, free.Sub(p.now))
		at := p.now.Add(free.Sub(p.now).Truncate(step) + step)
		p.delayed[at] = append(p.delayed[at], func() { p.post(send.To, engine.Received{From: m.Self, Frame: send.Frame}) })
		return true
	}
	p.expectBlock(1, 2200*time.Millisecond) // the bytes alone take 1.7 s
	if longest > 60*time.Millisecond {
		t.Errorf("a vote could wait %v for the uplink", longest)
	}
}

func TestVotesGoOnWhileALiarsBlocksAreParsed(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	var parses []blockbody.ParseBody
	victim := p.leaders[1]
	p.hold = func(m *member, action engine.Action) bool {
		parse, isParse := action.(blockbody.ParseBody)
		if isParse && m.Self == victim {
			parses = append(parses, parse)
		}
		return isParse && m.Self == victim
	}
	p.runTo(proposalSlot, time.Second)
	p.kill(p.leaders[0]) // so the attestation needs the victim
	delete(p.landed, proposalSlot)
	p.runTo(proposalSlot, 2500*time.Millisecond)
	if _, landed := p.landed[proposalSlot]; !landed || slices.Contains(p.submitted, victim) || len(parses) != 1 {
		t.Fatalf("attestation landed: %v; %v submitted the block; %d parses", landed, p.submitted, len(parses))
	}
	p.post(victim, parses[0].Run())
	if p.drain(); !slices.Contains(p.submitted, victim) {
		t.Fatal("the block is parsed and signed, but was not submitted")
	}
	p.runTo(proposalSlot+1, step)
	p.post(victim, parses[0].Run()) // too late, which must do no harm
	p.drain()
}

func TestOnlyOneBodyOfAMemberIsParsed(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.runTo(proposalSlot, time.Second)
	parses := 0
	p.hold = func(_ *member, action engine.Action) bool {
		if _, isParse := action.(blockbody.ParseBody); isParse {
			parses++
		}
		return false
	}
	liar := p.leaders[2]
	victim := p.members[p.leaders[1]]
	send := func(id wire.Instance, index uint32) {
		piece := &wire.Piece{Instance: id, BodySize: 100, Index: index, Bytes: make([]byte, 100)}
		p.post(victim.Self, engine.Received{From: liar, Frame: wire.Encode(p.now, piece)})
		p.drain()
	}
	for index := range uint32(3) {
		send(p.id, index)
	}
	send(p.instance(proposalSlot), 0)
	if malformed := victim.State().Counters.Malformed; parses != 1 || malformed != 4 {
		t.Errorf("%d block bodies were parsed, and %d were refused. Want 1, and all 4", parses, malformed)
	}
}

func TestTheBlockIsAskedForAsTheSlotBegins(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.setLag(100 * time.Millisecond)
	p.expectBlock(1, 450*time.Millisecond)
	if p.asked != 0 {
		t.Errorf("the block was asked for after %v", p.asked)
	}
}

func TestNoRoundIsLostToTheBuild(t *testing.T) {
	p := newProposal(t, 7, smallBlock)
	p.setLag(100 * time.Millisecond)
	p.build = 1100 * time.Millisecond
	p.expectBlock(1, 1550*time.Millisecond)
	if p.round != 1 {
		t.Errorf("a block was proposed in round %d", p.round)
	}
}

func TestDeadLeadersCostLittle(t *testing.T) {
	for _, c := range []struct {
		killedAt, build, by time.Duration
	}{
		{-chain.SlotLength / 2, 0, 650 * time.Millisecond},        // a round change each, and no timer
		{-step, 0, 1200 * time.Millisecond},                       // a timer each
		{-step, 1100 * time.Millisecond, 1550 * time.Millisecond}, // both timers run while the nodes build
	} {
		p := newProposal(t, 7, smallBlock)
		p.setLag(100 * time.Millisecond)
		p.build = c.build
		p.runTo(proposalSlot, c.killedAt)
		p.kill(p.leaders[0])
		p.kill(p.leaders[1])
		p.expectBlock(3, c.by)
	}
}

func TestALeaderThatLiedLatelyIsPassedOver(t *testing.T) {
	p := newProposal(t, 4, largeBlock)
	p.setLag(step)
	p.runTo(firstSlot, time.Second)
	for _, id := range p.leaders[1:] {
		lie := &wire.Consensus{Instance: p.instance(firstSlot), Message: qbft.Message{Type: qbft.Commit}} // in no round
		p.post(id, engine.Received{From: p.leaders[0], Frame: wire.Encode(p.now, lie)})
	}
	p.withhold()
	p.expectBlock(2, 300*time.Millisecond)
	// That time is for the next leader's block body. The passing over takes none: that leader proposes once it has its block.
	if p.proposedAt > step {
		t.Errorf("the next leader proposed only after %v", p.proposedAt)
	}
}

// A round trip of 900 ms is longer than any first timer.
func TestTimersGrowUntilARoundFits(t *testing.T) {
	p := newProposal(t, 4, smallBlock)
	p.setLag(450 * time.Millisecond)
	p.kill(p.leaders[3])
	p.runTo(proposalSlot, chain.Deadline)
	if len(p.submitted) == 0 {
		t.Errorf("no block in %d rounds", p.round)
	}
}

// BenchmarkLiarsBlocks times the engine's own steps while a leader sends it the largest block.
func BenchmarkLiarsBlocks(b *testing.B) {
	var total, longest time.Duration
	for range b.N {
		p := newProposal(b, 4, smallBlock)
		p.runTo(proposalSlot, time.Second)
		victim := p.members[p.leaders[1]]
		var timed func(engine.Event)
		timed = func(event engine.Event) {
			began := time.Now()
			actions := victim.Step(p.instant(victim), event)
			took := time.Since(began)
			total += took
			longest = max(longest, took)
			for _, action := range actions {
				if parse, ok := action.(blockbody.ParseBody); ok {
					timed(parse.Run())
				}
			}
		}
		blockBody := p.block(p.leaders[2], duty.MaxBlock-largeBlock).Bytes()
		piece := wire.Piece{Instance: p.id, BodySize: uint32(len(blockBody))}
		for piece.Bytes = range slices.Chunk(blockBody, wire.MaxPiece) {
			timed(engine.Received{From: p.leaders[2], Frame: wire.Encode(p.now, &piece)})
			piece.Index++
		}
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms-in-engine/op")
	b.ReportMetric(longest.Seconds()*1000, "ms-longest-step")
}
