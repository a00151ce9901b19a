package recovery

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the peers'-clocks rule. A start is placed by our own clocks. If all of those are behind, an earlier image
// may have planned an epoch that this process takes for its own. So the other members' clocks must bear the start out.

// peerClocks is what the peers have said of their wall clocks. It outlives a start, as the monotonic clock does.
type peerClocks struct {
	awaited bool
	told    map[cluster.OperatorID]Instant // a peer's wall clock, and our monotonic clock as its word came
	// bounded has, for a peer whose word was lost, a time that its clock had not reached. No peer of v0.3.1 can be asked again.
	bounded map[cluster.OperatorID]Instant
	hasNews bool
}

// AwaitPeers has the rule hold. Without it, nothing tells the peers' clocks, and a start rests on our own alone.
func (c *Clock) AwaitPeers() { c.peers.awaited = true }

// HearPeer takes what a peer's wall clock showed, with our monotonic clock of that moment. The next Look acts on it.
func (c *Clock) HearPeer(peer cluster.OperatorID, told Instant) {
	c.peers.told[peer], c.peers.hasNews = told, true
}

// boundPeerClock takes the latest epoch of a peer that has sent reports.
func (m *Machine) boundPeerClock(peer cluster.OperatorID, epoch duty.Epoch) {
	peers := &m.Clock.peers
	if _, told := peers.told[peer]; told || !peers.awaited || epoch > m.since.epoch {
		return
	}
	bound := Instant{Wall: m.Chain.Start(m.Chain.FirstSlot(epoch + 1)), Mono: m.Clock.now.Mono}
	if last, known := peers.bounded[peer]; !known || last.origin().Sub(bound.origin()) > m.Chain.SlotLength/2 {
		peers.bounded[peer], peers.hasNews = bound, true
	}
}

// peerAtStart returns the earliest time that a peer's clock can have shown at our start.
func (c *Clock) peerAtStart(peer cluster.OperatorID) (_ time.Time, known bool) {
	told, known := c.peers.told[peer]
	if !known {
		told, known = c.peers.bounded[peer]
	}
	elapsed := c.start.Mono - told.Mono
	return told.Wall.Add(elapsed - elapsed.Abs()/driftShare), known
}

// peersBearOut reports whether 2f other members' clocks leave us our latest epoch. Each must put our start no later than we
// have, or else before that epoch. Liars can only withhold their word, and f honest members are among any 2f.
func (m *Machine) peersBearOut(v *cluster.Validator) bool {
	if !m.Clock.peers.awaited {
		return true
	}
	s := &m.since
	lacking := 2 * v.Committee().F()
	for _, member := range v.Operators {
		if lacking == 0 {
			break
		}
		if theirs, known := m.Clock.peerAtStart(member); known && member != m.Self && m.leavesUs(s.epoch, theirs) {
			lacking--
		}
	}
	s.awaitsPeerClocks = s.awaitsPeerClocks || lacking > 0
	return lacking == 0
}

func (m *Machine) leavesUs(epoch duty.Epoch, startedAt time.Time) bool {
	latest := m.since.placedBy
	if m.since.provenBy != "" { // it owns its start epoch, which a peer that is ahead by too little for a veto must not cost it
		latest = latest.Add(vetoBehind)
	}
	return !startedAt.After(latest) || startedAt.Add(LargestSkew).Before(m.Chain.Start(m.Chain.FirstSlot(epoch)))
}

// heedPeerClocks writes the plans that have waited for a peer's word.
func (m *Machine) heedPeerClocks() {
	hasNews := m.Clock.peers.hasNews
	if m.Clock.peers.hasNews = false; hasNews && m.since.awaitsPeerClocks {
		m.review()
	}
}
