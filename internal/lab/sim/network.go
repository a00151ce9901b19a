package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// weather is how the network treats every frame. Each frame draws its own delay, so any link reorders.
type weather struct {
	Timely      bool // nothing is lost or held up, so every eligible duty must land
	Delay       time.Duration
	Duplication float64
	Holdups     float64 // share of the frames that take up to Holdup longer
	Holdup      time.Duration
	// Loss goes by the type of vote, with all other frames at 0. Losing most
	// Commits, say, leaves members prepared or decided alone, round after round.
	Loss [qbft.Decided + 1]float64
}

func drawWeather(random *rand.Rand) weather {
	w := weather{
		Timely:      random.IntN(2) == 0,
		Delay:       milliseconds(pick[int64](random, 1, 20, 60)),
		Duplication: pick(random, 0, 0, 0.05, 0.3),
	}
	if w.Timely {
		return w
	}
	w.Delay *= pick[time.Duration](random, 1, 1, 5)
	w.Holdups, w.Holdup = pick(random, 0, 0.02, 0.2), milliseconds(pick[int64](random, 1000, 4000, 40000))
	base := pick(random, 0, 0, 0.02, 0.15)
	for t := range w.Loss {
		w.Loss[t] = base
	}
	switch random.IntN(3) {
	case 0:
		w.Loss[qbft.Commit], w.Loss[qbft.Decided] = pick(random, 0.3, 0.5, 0.7), pick(random, 0.5, 1)
	case 1:
		w.Loss[random.IntN(len(w.Loss))] = 0.4
	}
	return w
}

// send carries a frame, which is nil if it does not decode, as far as the weather and the faults let it go.
func (m *machine) send(out engine.Send, frame wire.Frame) {
	w, to := &m.weather, m.machineOf(out.To)
	loss := w.Loss[0]
	if vote, ok := voteIn(frame); ok && m.consensusOff {
		return
	} else if ok && vote.Marked {
		loss = w.Loss[qbft.Commit] // whose place a mark takes
	} else if ok && vote.Type <= qbft.Decided {
		loss = w.Loss[vote.Type]
	}
	if m.cutOff(to.id, scenario.DirectionOut) || to.cutOff(m.id, scenario.DirectionIn) || m.chance(loss) {
		return
	}
	// A link that outlives a cut delivers what it had queued. One that does not has lost it.
	stalled := m.routeDownFor(to)
	if stalled > 0 && (stalled > milliseconds(m.plan.SlotMS) || m.chance(0.5)) {
		return
	}
	carry := func() {
		delay := stalled + m.delayBy(scenario.Slow) + w.Delay/10 + m.upTo(w.Delay)
		if m.chance(w.Holdups) {
			delay += m.upTo(w.Holdup)
		}
		m.after(delay, func() { to.receive(engine.Received{From: m.id, Frame: out.Frame}) })
	}
	carry()
	if m.chance(w.Duplication) {
		carry()
	}
}

// voteIn returns a frame's message of consensus. Of votes in several committees, it returns the first.
func voteIn(frame wire.Frame) (vote *wire.Consensus, found bool) {
	if votes, shared := frame.(*wire.Votes); shared {
		for first := range votes.Each() {
			return first, true
		}
	}
	vote, found = frame.(*wire.Consensus)
	return vote, found
}

// cutOff reports whether this end's faults stop its traffic with a peer in one direction.
func (m *machine) cutOff(peer cluster.OperatorID, direction string) bool {
	return slices.ContainsFunc(m.active, func(f *fault) bool { return f.CutsOff(uint32(peer), direction) })
}

// receive hands a frame to the operator's process. Twins each get their own share of the peers, and some frames reach both.
func (m *machine) receive(r engine.Received) {
	targets := []*process{m.main}
	if m.twin != nil {
		targets = append(targets, m.twin)
		if slot := m.trueSlot(); slot%3 != 0 {
			targets = targets[(uint64(r.From)+uint64(slot))%2:][:1]
		}
	}
	for _, p := range targets {
		if p.serving() {
			p.driver.Receive(r.From, r.Frame)
		}
	}
}
