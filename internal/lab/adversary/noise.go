package adversary

import (
	"bytes"
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// framesRecorded is how many honest frames are kept to be replayed or mangled.
const framesRecorded = 256

// makeNoise answers each stage of an instance with a volley of replays or garbage.
func (a *adversary) makeNoise(p *plot) {
	stage := move{what: "noise", round: qbft.Round(len(p.proposals))}
	if p.decided != nil {
		stage.what = "last noise"
	}
	if !p.lies.has(replay|garbage) || !p.once(stage) {
		return
	}
	for k := range p.honest {
		to := p.honest[k : k+1]
		if p.lies.has(replay) && len(a.recorded) > 0 {
			a.send(replay, a.now, p, to, a.pickRecorded())
			a.send(replay, a.now, p, to, a.transplant(p))
		}
		if p.lies.has(garbage) {
			a.sendBytes(garbage, a.now, p, to, a.garbage(p))
			a.sendBytes(garbage, a.now, p, to, a.garbage(p))
		}
	}
}

// pickRecorded favours the latest frames, which are for instances that still run.
func (a *adversary) pickRecorded() wire.Frame {
	return a.recorded[len(a.recorded)-1-a.random.IntN(1+a.random.IntN(len(a.recorded)))]
}

// transplant passes off what was said in another instance or round, or by another member, as said here.
func (a *adversary) transplant(p *plot) wire.Frame {
	switch old := a.pickRecorded().(type) {
	case *wire.Partials:
		if old.Instance.Kind == p.id.Kind && p.decided != nil {
			return &wire.Partials{Instance: p.id, Message: p.decided, Signatures: old.Signatures}
		}
		return old
	case *wire.Votes:
		return a.transplantVotes(p, old)
	case *wire.Consensus:
		m := old.Message
		switch way := a.random.IntN(5); {
		case way == 0 && len(m.Reports) > 0:
			m.Reports = slices.Clone(m.Reports)
			m.Reports[0].Signer = p.self
		case way == 1:
			m.Round++
		case way == 2 && len(m.Value) > 0:
			m = decision(rawValue(m.Value))
		case way == 3 && p.own != nil:
			r := qbft.Round(2)
			for !p.leads(r) {
				r++
			}
			m = propose(r, p.own, a.recordedReports(old.Instance, r))
		}
		return p.frame(m)
	default:
		return old
	}
}

// recordedReports returns an old instance's genuine reports for a round, one for each signer.
func (a *adversary) recordedReports(id wire.Instance, round qbft.Round) (reports []qbft.RoundChangeReport) {
	for _, frame := range a.recorded {
		if m, ok := frame.(*wire.Consensus); ok && m.Instance == id && m.Round == round {
			for _, r := range m.Reports {
				if !slices.ContainsFunc(reports, func(o qbft.RoundChangeReport) bool { return o.Signer == r.Signer }) {
					reports = append(reports, r)
				}
			}
		}
	}
	return reports
}

// garbage mostly returns a damaged copy of a valid frame, which gets further into a parser than random bytes do.
func (a *adversary) garbage(p *plot) []byte {
	frame := p.frame(p.roundChange(2, nil))
	if len(a.recorded) > 0 && a.random.IntN(4) > 0 {
		frame = a.pickRecorded()
	}
	b := wire.Encode(a.now, frame)
	at := 1 + a.random.IntN(len(b)-1)
	switch way := a.random.IntN(32); {
	case way == 0:
		return a.noise(wire.SmallFrame + 1)
	case way < 6:
		return a.noise(at)
	case way < 12:
		return b[:at]
	case way < 16:
		return append(b, a.noise(at)...)
	case way < 22: // the largest number there is, perhaps where a length should be
		return slices.Concat(b[:at], bytes.Repeat([]byte{0xff}, 9), []byte{1}, b[at+1:])
	}
	b[at-1] ^= 1 << a.random.IntN(8)
	return b
}

func (a *adversary) noise(length int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte(a.random.Uint32())
	}
	return b
}
