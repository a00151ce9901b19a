package adversary

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	burstCommittees = 4 // each gets one of every kind of small frame
	bodyFrames      = 16
	hugeValue       = 2 << 20
)

// floodState holds the slot's large frames. They are sent again and again, so that the links' queues share them.
type floodState struct {
	next      time.Time
	blockBody []bodyFrame
}

type bodyFrame struct {
	plot  *plot
	bytes []byte
}

// floodIfDue sends one burst of well-formed frames.
func (a *adversary) floodIfDue() {
	if wait := a.flood.next.Sub(a.now); !a.lies.has(flood) || wait > 0 && wait <= a.floodPause || len(a.Cluster.Committees()) == 0 {
		return
	}
	a.flood.next = a.now.Add(a.floodPause)
	for range burstCommittees {
		now, early, late, far := a.slot, a.slot+1, max(a.slot, 1)-1, duty.Slot(a.random.Uint32())
		p := a.decoy(now)
		vote := p.roundChange(qbft.Round(2+a.random.IntN(int(qbft.MaxRound)-1)), nil)
		frames := []wire.Frame{a.floodOfVotes(p), &wire.ReportRequest{}, &wire.ConfirmationRequest{Plans: make([]wire.ValidatorPlan, 1)}}
		for _, s := range []duty.Slot{now, early, late, far} {
			frames = append(frames, &wire.Consensus{Instance: wire.Instance{Committee: p.id.Committee, Slot: s, Kind: p.id.Kind, Part: p.id.Part}, Message: vote})
		}
		unknown := p.id
		unknown.Committee[7]++
		for _, frame := range append(frames, &wire.Consensus{Instance: unknown, Message: vote}) {
			a.send(flood, a.now, p, p.honest, frame)
		}
	}
	if len(a.flood.blockBody) < bodyFrames {
		a.flood.blockBody = append(a.flood.blockBody, a.newBody())
	}
	b := a.flood.blockBody[a.random.IntN(len(a.flood.blockBody))]
	a.sendBytes(flood, a.now, b.plot, b.plot.honest, b.bytes)
}

// decoy returns a plot for a random instance of a slot. That instance most likely has no duty.
func (a *adversary) decoy(s duty.Slot) *plot {
	committees := a.Cluster.Committees()
	id := wire.Instance{Slot: s, Kind: []duty.Kind{duty.KindAttestation, duty.KindProposal}[a.random.IntN(2)]}
	id.Committee = committees[a.random.IntN(len(committees))].ID
	if a.Chain.AggregatorsPerCommittee > 0 && a.random.IntN(2) == 0 {
		id.Kind, id.Part = duty.KindAggregate, a.random.Uint64() // there is no end to these
	}
	return a.newPlot(id)
}

// newBody returns a frame for the next slot, which its receivers may be tempted to keep.
func (a *adversary) newBody() bodyFrame {
	p := a.decoy(a.slot + 1)
	var frame wire.Frame
	switch made := len(a.flood.blockBody); {
	case made == bodyFrames-1:
		frame = p.frame(decision(rawValue(make([]byte, hugeValue))))
	case made == 0:
		frame = &wire.Piece{Instance: p.id, BodySize: duty.MaxBlock, Bytes: make([]byte, wire.MaxPiece)}
	case made == 1:
		p.id.Slot = a.slot
		frame = &wire.Padding{Instance: p.id, Index: wire.MaxPieces, Bytes: make([]byte, wire.MaxPiece)}
	case made%3 == 0:
		frame = p.frame(decision(rawValue(make([]byte, wire.SmallFrame-1024))))
	case made%3 == 1:
		frame = &wire.Reports{Reports: make([]wire.PlanReport, wire.MaxItems)}
	default: // reveals, since a run's record would keep any other partials
		p.id.Kind = duty.KindRandaoReveal
		frame = &wire.Partials{Instance: p.id, Message: a.onlyMessage(p), Signatures: make([]wire.PartialSignature, wire.MaxItems)}
	}
	return bodyFrame{p, wire.Encode(a.now, frame)}
}
