package recovery

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the peers'-clocks rule. A start is placed by our own clocks. If all of those are behind, an earlier image
// may have planned an epoch, signed in a slot or used a leaf that this process takes for its own. So the other members'
// clocks must bear the start out. model/peerclocks searches the rule.

// stampGrace is how long after a peer's first frame its stamps stand in for its clock. Frames that have waited for
// the link come first, and would bear out a start by clocks that are as far behind.
const stampGrace = 250 * time.Millisecond

// peerClocks is what the peers have said of their wall clocks. It outlives a start, as the monotonic clock does.
type peerClocks struct {
	awaited bool
	told    map[cluster.OperatorID]Instant // a peer's wall clock, and our monotonic clock as its word came
	// bounded has, for a peer whose word was lost, a time that its clock had not reached. No peer of v0.3.1 can be asked again.
	bounded map[cluster.OperatorID]Instant
	news    []cluster.OperatorID // whose word has yet to be acted on
}

func (p *peerClocks) note(peer cluster.OperatorID) {
	if !slices.Contains(p.news, peer) {
		p.news = append(p.news, peer)
	}
}

// AwaitPeers has the rule hold. Without it, nothing tells the peers' clocks, and a start rests on our own alone.
func (c *Clock) AwaitPeers() { c.peers.awaited = true }

// HearPeer takes what a peer's wall clock showed, with our monotonic clock of that moment. The next Look acts on it.
func (c *Clock) HearPeer(peer cluster.OperatorID, told Instant) {
	c.peers.told[peer] = told
	c.peers.note(peer)
}

// stamps is what a peer's frames have shown of its clock since our start.
type stamps struct {
	firstAt time.Duration
	latest  Instant // the one that puts its clock furthest ahead, and so was the least delayed
}

// HearStamp takes the stamp of a peer's frame about a slot. Stamps stand in for a clock that the peer has not told since
// our start: no peer of v0.3.1 can be asked, and no signature is made without the frames of 2f others.
func (m *Machine) HearStamp(peer cluster.OperatorID, sent time.Time, about duty.Slot) {
	c := m.Clock
	if told, known := c.peers.told[peer]; known && told.Mono >= c.start.Mono {
		return
	}
	if slot, _ := m.Chain.SlotAt(sent); slot != about { // the peer may have another genesis
		return
	}
	stamp, seen := Instant{Wall: sent, Mono: c.now.Mono}, m.since.stamps[peer]
	if seen == nil {
		m.since.stamps[peer] = &stamps{stamp.Mono, stamp}
		return
	}
	if stamp.origin().After(seen.latest.origin()) {
		seen.latest = stamp
	}
	if stamp.Mono >= seen.firstAt+stampGrace {
		c.HearPeer(peer, seen.latest)
		m.heedPeerClocks()
	}
}

// boundPeerClock takes the latest epoch of a peer that has sent reports.
func (m *Machine) boundPeerClock(peer cluster.OperatorID, epoch duty.Epoch) {
	peers := &m.Clock.peers
	if _, told := peers.told[peer]; told || !peers.awaited || epoch > m.since.epoch {
		return
	}
	bound := Instant{Wall: m.Chain.Start(m.Chain.FirstSlot(epoch + 1)), Mono: m.Clock.now.Mono}
	if last, known := peers.bounded[peer]; !known || last.origin().Sub(bound.origin()) > m.Chain.SlotLength/2 {
		peers.bounded[peer] = bound
		peers.note(peer)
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

// openFrom opens the guard from the first slot that our own clocks leave us.
func (m *Machine) openFrom(first duty.Slot) {
	m.since.firstOpen = first
	if !m.Clock.peers.awaited {
		m.Guard.OpenFrom(first)
		return
	}
	m.Guard.OpenWithPeers(first)
	for peer := range m.Clock.peers.told {
		m.placeBy(peer)
	}
	for peer := range m.Clock.peers.bounded {
		m.placeBy(peer)
	}
}

// placeBy tells the guard the first slot that a peer's clock leaves us. A clock that agrees with ours leaves what ours do.
// Any other may be the right one, and places the start as our wall clock would.
func (m *Machine) placeBy(peer cluster.OperatorID) {
	first := m.since.firstOpen
	if theirs, _ := m.Clock.peerAtStart(peer); theirs.After(m.since.placedBy) {
		if slot, afterGenesis := m.Chain.SlotAt(theirs.Add(2 * LargestSkew)); afterGenesis {
			first = max(first, slot+1)
		}
	}
	if peer != m.Self && m.Guard.LeaveFrom(peer, first) {
		m.orders.Unblocked = true
	}
}

// sourceByPeers raises a lowest source that dates from before the epoch in which the peers' clocks put our start.
// An earlier image may have signed in that epoch, with any source before it. A vouch says that none has, so only
// the signatures that the peers show raise its source.
func (m *Machine) sourceByPeers(v *cluster.Validator, lowest slashing.LowestSource) duty.Epoch {
	s := &m.since
	if m.isVouchedFor(v) {
		return m.overShownVotes(v, lowest.Source, lowest.ByPlan)
	}
	if max(s.startEpoch, lowest.SetIn) >= s.epoch {
		return lowest.Source
	}
	epoch, known := m.Guard.StartEpochByPeers(v.Operators)
	if epoch = min(epoch, s.epoch); known && epoch > max(s.startEpoch, lowest.SetIn) {
		return max(lowest.Source, epoch-1)
	}
	return lowest.Source
}

// heedPeerClocks opens the slots, and writes the plans, that have waited for a peer's word.
func (m *Machine) heedPeerClocks() {
	peers := &m.Clock.peers
	if len(peers.news) == 0 {
		return
	}
	for _, peer := range peers.news {
		m.placeBy(peer)
	}
	m.weighStart()
	if peers.news = nil; m.since.awaitsPeerClocks {
		m.review()
	}
}

// weighStart finds the start epoch by the peers' clocks, for what the whole process does: its stamp, and its views.
// A proven start does not ask the peers about the start that its stamp is from, so none is stamped before they have placed it.
func (m *Machine) weighStart() {
	s := &m.since
	if !s.placed || s.isWeighed && s.epochByPeers == s.startEpoch {
		return
	}
	var epochs []duty.Epoch
	if !m.Clock.peers.awaited || len(m.cluster.Committees()) == 0 {
		epochs = append(epochs, s.startEpoch)
	}
	for _, c := range m.cluster.Committees() {
		if epoch, known := m.Guard.StartEpochByPeers(c.Members); known {
			epochs = append(epochs, max(epoch, s.startEpoch))
		}
	}
	if len(epochs) == 0 {
		return
	}
	if s.isWeighed = true; slices.Min(epochs) != s.epochByPeers {
		s.epochByPeers = slices.Min(epochs)
		clear(s.views) // they show no handover after the epoch that they are for
		m.Guard.ForgetViews()
		m.review()
	}
}

// stampedDoubt returns the doubt epoch for the stamp, once there is one.
func (m *Machine) stampedDoubt() (_ duty.Epoch, known bool) {
	s := &m.since
	if s.provenBy != "" {
		return s.doubt, true
	}
	return s.epochByPeers, s.isWeighed
}
