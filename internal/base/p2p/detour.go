package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// A detour is a link whose tunnel runs over the standing links of a few third operators, its carriers. This file says
// when one is made, and through whom; carry.go has the carriers' part.
//
// A busy peer's kernel still acknowledges our stream, and we leave such a peer alone. If it does not, the peer is dead or
// cut off. So we first seek it: each carrier passes a byte to it, and its answer back.
// Only a peer that answers that way, and not directly, is worth a handshake. A dead machine so
// costs each of its peers a few short frames, and no operator is everybody's carrier.
// journal/decisions/detours.md has the reasons and the numbers.
const (
	// We seek through so many of the peer's fellows, and so many others in case those are cut off too.
	fellowCarriers = 4
	otherCarriers  = 2
	mostCarriers   = fellowCarriers + otherCarriers
	// fellowsKept leaves a choice when some are down.
	fellowsKept = 4 * fellowCarriers
	// The pause between two searches for one peer doubles up to so many times Config.Timeout.
	longestSeekPause = 16
	// For all peers together, so many searches may begin at once, and then so many in each Config.Timeout.
	seekBurst = 32
	seekRate  = 16
	// A search for a peer that then answers directly counts as so many: a crowded path delays acknowledgements too,
	// and searches crowd it further. A peer can stage that, so its own pause goes on doubling, to half of the longest.
	falseAlarmPrice = seekRate
)

// detour is our search for one peer, and what it may send through us. The peer's mutex guards all but the carriers.
type detour struct {
	fellows  []ID // nil until they are needed
	soughtAt time.Time
	pause    time.Duration // after that search
	answered bool          // that search has been
	dialling bool
	doubted  *link     // the one whose silence that search is about, until it is heard
	wrongAt  time.Time // of the latest false alarm

	// The tunnel reads these with its own mutex held. They are never changed in place.
	chosen atomic.Pointer[[]*peer] // the carriers of our latest search
	proven atomic.Pointer[[]*peer] // those that have last brought something in the peer's name

	allowances
}

// worthSeeking is asked after a failed dial. It needs p.mu held.
func (p *peer) worthSeeking(t *ticket, failure error) bool {
	d, n := &p.dials, p.network
	switch {
	case p.passive, errors.Is(failure, errCrossed):
		return false
	case n.hidden():
		return d.failures >= doubtAfter && t.wasDue // the forwarders come first: they carry more, and every hidden peer is there
	case d.refused, d.slowHello:
		// Its machine has answered. But so does a firewall, or whoever has taken over its address.
		return p.isWanted()
	}
	return t.wasDue || d.failures == 2 // one silence may come from a crowded path
}

// seek looks for a peer through others, unless we have lately done so. It needs p.mu held.
func (p *peer) seek() {
	d, n, now := &p.detour, p.network, time.Now()
	if n.detours == nil || now.Sub(d.soughtAt) < d.pause || !n.detours.maySeek(now) {
		return
	}
	d.soughtAt, d.pause = now, min(max(2*d.pause, n.timeout/2), longestSeekPause*n.timeout)
	d.answered, d.doubted = false, nil
	if len(p.links) > 0 {
		d.doubted = p.links[len(p.links)-1]
	}
	if d.fellows == nil {
		d.fellows = n.detours.fellows(p.ID, fellowsKept)
	}
	go p.seekThrough(d.fellows) // no peer's mutex may be held while another's is taken
}

// endSearch notes that the peer was heard on a link. It needs p.mu held.
func (p *peer) endSearch(l *link, now time.Time) {
	d, n := &p.detour, p.network
	switch {
	case d.doubted == l && !l.retired:
		d.doubted, d.wrongAt, d.pause = nil, now, min(d.pause, longestSeekPause/2*n.timeout)
		n.detours.payForFalseAlarm(now)
	case now.Sub(d.wrongAt) > longestSeekPause*n.timeout:
		d.pause = min(d.pause, n.timeout/2)
	}
}

func (p *peer) seekThrough(fellows []ID) {
	for _, c := range p.chooseCarriers(fellows) {
		c.carry(0, carriedFrame(tagPassOn, tunnel.Party{Key: p.key()}, []byte{kindSeek}))
	}
}

func (p *peer) chooseCarriers(fellows []ID) (carriers []*peer) {
	peers := p.network.peers()
	choose := func(c *peer) {
		if c != nil && c != p && !slices.Contains(carriers, c) && c.canCarry() {
			carriers = append(carriers, c)
		}
	}
	for _, i := range rand.Perm(len(fellows)) {
		if len(carriers) < fellowCarriers {
			choose(peers[fellows[i]])
		}
	}
	for _, c := range peers { // in a random order
		if len(carriers) == mostCarriers {
			break
		}
		choose(c)
	}
	p.detour.chosen.Store(&carriers)
	return carriers
}

var errNoTunnel = errors.New("we have no link to it, or no fellow to carry a call")

func (n *network) Tunnel(ctx context.Context, identity ed25519.PublicKey) (net.Conn, error) {
	p := n.list.Load().byKey[tunnel.Key(identity)]
	if p == nil || n.detours == nil || !n.Knows(p.ID, tagPassedOn) || len(p.chooseCarriers(n.detours.fellows(p.ID, fellowsKept))) == 0 {
		return nil, errNoTunnel
	}
	return p.open(ctx, throughFellows)
}

// onFound takes the peer's answer to a search. If the direct way still owes its own, that way is broken.
// A carrier can make the answer up, which costs us one dial for each search.
func (p *peer) onFound() {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &p.detour
	if d.dialling || d.answered || time.Since(d.soughtAt) > 2*p.network.timeout || p.closed() {
		return
	}
	d.answered = true
	gotThrough := func(l *link) bool { return !l.retired && (l.liveness < pinged || l.liveness == pinged && !l.isStuck()) }
	if slices.ContainsFunc(p.links, gotThrough) {
		return
	}
	mayHaveWoken := slices.ContainsFunc(p.links, func(l *link) bool { return !l.retired && !l.isStuck() })
	for _, l := range p.links {
		if !l.retired {
			l.liveness = silent
		}
	}
	p.reviewLinks()
	d.dialling = true
	go func() {
		if mayHaveWoken { // and is about to answer on the link that we have
			wait.Sleep(p.network.ctx, p.network.timeout/4)
		}
		err := p.connectBy(throughFellows, new(attempt))
		p.network.log.Debug("tried a detour", "peer", p.ID, "error", err)
		p.mu.Lock()
		defer p.mu.Unlock()
		d.dialling = false
	}()
}

// noteCarrier adds one that has brought something in the peer's name. So the end that was sought has carriers too.
func (d *detour) noteCarrier(c *peer) {
	for {
		before := d.proven.Load()
		known := listAt(before)
		if slices.Contains(known, c) {
			return
		}
		after := append([]*peer{c}, known[:min(len(known), mostCarriers-1)]...)
		if d.proven.CompareAndSwap(before, &after) {
			return
		}
	}
}

func (d *detour) carriers() (keys []tunnel.Key) {
	for _, c := range slices.Concat(listAt(d.chosen.Load()), listAt(d.proven.Load())) {
		if !slices.Contains(keys, c.key()) {
			keys = append(keys, c.key())
		}
	}
	return keys
}

func (n *network) Carriers() (all [][]ID) {
	if n.detours == nil || n.detours.tunnels.Tunnels() == 0 {
		return nil
	}
	for _, p := range n.peers() {
		if !p.isDetoured() {
			continue
		}
		var ways []ID
		for _, key := range n.detours.tunnels.WaysTo(p.key()) {
			if c := n.detours.peerOf(key); c != nil && c.canCarry() {
				ways = append(ways, c.ID)
			}
		}
		if len(ways) > 0 {
			all = append(all, ways)
			continue
		}
		for _, c := range listAt(p.detour.proven.Load()) { // the tunnel has yet to try its ways, so any may be the only one
			all = append(all, []ID{c.ID})
		}
	}
	return all
}

// isDetoured reports whether the peer has links, and only detours.
func (p *peer) isDetoured() (is bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		if l.retired || l.liveness == silent {
			continue
		}
		if is = l.socket.isDetour; !is {
			break
		}
	}
	return is
}

func listAt(list *[]*peer) []*peer {
	if list == nil {
		return nil
	}
	return *list
}
