package p2p

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// Layout: A packet of a detour
//
// The frame is a tag, a party as on a line to a forwarder (40), and a packet. It goes on the stream of a link that is no
// detour itself, and only to a peer that has announced both tags. With the tag 0x92 the party is the receiver, and the
// peer is to pass the packet on. It does so with the tag 0x93, and the sender as the party. A party's number is the one in
// its hello. The packet is a tunnel's, or the byte 0x40, which the receiver answers with the byte 0x41.
const (
	tagPassOn   byte = 0x92
	tagPassedOn byte = 0x93

	kindSeek  byte = 0x40
	kindFound byte = 0x41

	carriedHeader = 1 + len(tunnel.Key{}) + 8
)

// Carried frames have allowances apart from a peer's Budget, so that nobody can use up the Budget of its carrier.
// All count bytes. A bucket holds carryBurst seconds.
const (
	carryBurst = 8
	// We pass on takenRate from one peer to one other, so that its answers to a liar leave it room for the rest.
	// Long packets go at allRate for all together.
	takenRate, takenPrice = 512 << 10, 2 << 10
	allRate               = 2 << 20
	// We send one peer sentRate, and read a little more from it. Long packets leave half of the bucket to short ones.
	sentRate, readRate, leastPrice = 1 << 20, 3 << 19, 256
	shortPacket                    = 1 << 10
)

type allowances struct {
	taken      map[ID]*bucket // by the receiver
	sent, read bucket
}

func carryBucket(rate float64) bucket { return bucket{perSecond: rate, burst: carryBurst * rate} }

func newAllowances() allowances {
	return allowances{sent: carryBucket(sentRate), read: carryBucket(readRate)}
}

func (a *allowances) takenFor(to ID) *bucket {
	if a.taken == nil {
		a.taken = map[ID]*bucket{}
	}
	if a.taken[to] == nil {
		a.taken[to] = new(carryBucket(takenRate))
	}
	return a.taken[to]
}

// detours is the tunnels that run over our links, and our work as a carrier. It is their tunnel.Carrier.
type detours struct {
	network *network
	fellows func(peer ID, most int) []ID
	tunnels *tunnel.Endpoint

	mu    sync.Mutex
	seeks bucket
	all   bucket
	// outbox has the tunnels' packets, and is nil while nobody empties it.
	outbox []outgoing
}

type outgoing struct {
	carrier *peer
	frame   []byte
}

func newDetours(n *network, fellows func(ID, int) []ID) *detours {
	d := &detours{
		network: n, fellows: fellows, all: carryBucket(allRate),
		seeks: bucket{perSecond: seekRate / n.timeout.Seconds(), burst: seekBurst},
	}
	d.tunnels = tunnel.NewEndpoint(tunnel.Config{
		Identity: n.identity, Process: n.self.incarnation, Carrier: d, Timeout: n.timeout,
		Knows: func(tunnel.Key) bool { return true }, // take has dropped all that is not a peer's
	})
	return d
}

func (d *detours) maySeek(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.seeks.allow(now)
}

func (d *detours) payForFalseAlarm(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.seeks.charge(now, falseAlarmPrice)
	d.seeks.spent = min(d.seeks.spent, 2*seekBurst) // so searches go on soon after the path is clear
}

func (d *detours) peerOf(key tunnel.Key) *peer { return d.network.list.Load().byKey[key] }

// Relays implements tunnel.Carrier.
func (d *detours) Relays(to tunnel.Key) []tunnel.Key {
	if p := d.peerOf(to); p != nil {
		return p.detour.carriers()
	}
	return nil
}

// Lacks implements tunnel.Carrier.
func (*detours) Lacks(_, _ tunnel.Key) bool { return false }

// Send implements tunnel.Carrier. A tunnel calls it under its own mutex, and is closed under its peer's.
// So the carrier's mutex is taken apart from both.
func (d *detours) Send(carrier tunnel.Key, to tunnel.Party, packet []byte) {
	c := d.peerOf(carrier)
	if c == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.outbox == nil {
		go d.emptyOutbox()
	}
	d.outbox = append(d.outbox, outgoing{c, carriedFrame(tagPassOn, to, packet)})
}

func (d *detours) emptyOutbox() {
	for batch := d.takeOutbox(); len(batch) > 0; batch = d.takeOutbox() {
		for _, out := range batch {
			out.carrier.carry(0, out.frame)
		}
	}
}

func (d *detours) takeOutbox() (batch []outgoing) {
	d.mu.Lock()
	defer d.mu.Unlock()
	batch, d.outbox = d.outbox, []outgoing{}
	if len(batch) == 0 {
		d.outbox = nil
	}
	return batch
}

func isCarried(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == tagPassOn || frame[0] == tagPassedOn)
}

func carriedFrame(tag byte, party tunnel.Party, packet []byte) []byte {
	return slices.Concat([]byte{tag}, party.Key[:], binary.BigEndian.AppendUint64(nil, party.Process), packet)
}

func splitCarried(frame []byte) (_ tunnel.Party, packet []byte, ok bool) {
	if len(frame) <= carriedHeader || len(frame) > carriedHeader+tunnel.MaxPacket {
		return tunnel.Party{}, nil, false
	}
	party := tunnel.Party{Key: tunnel.Key(frame[1:]), Process: binary.BigEndian.Uint64(frame[carriedHeader-8:])}
	return party, frame[carriedHeader:], true
}

// take has a link's reader deal with a carried frame.
func (d *detours) take(l *link, frame []byte) {
	party, packet, ok := splitCarried(frame)
	other := d.peerOf(party.Key)
	if !ok || l.socket.isDetour || l.chargeCarried(frame) != nil || other == nil || other == l.peer {
		return
	}
	if frame[0] == tagPassOn {
		if d.mayPassOn(l.peer, other.ID, len(packet)) {
			other.carry(party.Process, carriedFrame(tagPassedOn, tunnel.Party{Key: l.peer.key(), Process: l.incarnation}, packet))
		}
		return
	}
	other.detour.noteCarrier(l.peer)
	switch packet[0] {
	case kindSeek:
		l.peer.carry(l.incarnation, carriedFrame(tagPassOn, party, []byte{kindFound}))
	case kindFound:
		other.onFound()
	default:
		d.tunnels.Receive(l.peer.key(), party, packet)
	}
}

// chargeCarried moves the price of a frame from the peer's Budget to its allowance as a carrier.
func (l *link) chargeCarried(frame []byte) error {
	p := l.peer
	p.mu.Lock()
	p.frames.refund(1)
	p.bytes.refund(headerSize + len(frame))
	p.mu.Unlock()
	return l.spend(&p.detour.read, max(len(frame), leastPrice))
}

func (d *detours) mayPassOn(from *peer, to ID, size int) bool {
	now := time.Now()
	from.mu.Lock()
	allowed := !from.passive && from.detour.takenFor(to).allowN(now, max(size, takenPrice))
	from.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	return allowed && (size <= shortPacket || d.all.allowN(now, size))
}

// carries reports whether carried frames may go on a link. On a detour they could go round in circles.
// It needs peer.mu held.
func (l *link) carries() bool {
	return l == l.peer.current(l.incarnation) && !l.socket.isDetour && l.announced.has(tagPassOn)
}

func (p *peer) canCarry() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.passive && slices.ContainsFunc(p.links, func(l *link) bool { return l.carries() && l.liveness < pinged })
}

// carry sends a carried frame to one of the peer's processes, or with zero to each. It makes no dial.
func (p *peer) carry(process uint64, frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, sent := time.Now(), &p.detour.sent
	sent.charge(now, 0)
	if len(frame) > carriedHeader+shortPacket && sent.spent > sent.burst/2 {
		return
	}
	for _, l := range p.links {
		if l.carries() && (process == 0 || process == l.incarnation) && sent.allowN(now, max(len(frame), leastPrice)) {
			l.enqueue(entry{frame, now})
		}
	}
}
