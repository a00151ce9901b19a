package forwarder

import (
	"encoding/binary"
	"maps"
	"sync"
	"time"
)

// No forwarder knows what the others pass on to a hidden operator. So the operator keeps the count: a key may send it only so
// much through all forwarders together. Beyond that, it tells each forwarder that has brought more than an equal part to hold
// that key to its part. A forwarder that lies about a key thus cannot take from it the parts of the others.
const (
	downlinkPerSecond = 1 << 20
	// downlinkBurst is in seconds of that rate. It is as much as one forwarder takes from a key at once.
	downlinkBurst = workBurst / downlinkPerSecond * time.Second
	// One line keeps count of so many keys, and all lines together of so many.
	maxDebtors      = 64
	maxDebtorsOfAll = 1024
	holdSize        = len(Key{}) + 2
	// framing is what TLS, TCP and IP add to a packet.
	framing = 80
)

// debts is for each key when its rate will have paid for what it has sent. A key that owes nothing may be missing.
type debts map[Key]debt

type debt struct {
	paid  time.Time
	parts int // it has one of so many parts of the rate
}

func (d debts) owes(key Key) bool { return d[key].paid.After(time.Now()) }

// put does nothing if so many other keys owe something.
func (d debts) put(key Key, owed debt, most int) {
	_, known := d[key]
	if !known && len(d) >= most {
		now := time.Now()
		maps.DeleteFunc(d, func(_ Key, other debt) bool { return !other.paid.After(now) })
	}
	if known || len(d) < most {
		d[key] = owed
	}
}

// take reports whether a key can afford a packet, from one of so many parts of the rate.
func (d debts) take(key Key, packet []byte, parts, most int) bool {
	now := time.Now()
	price := time.Duration((partySize+len(packet)+framing)*parts) * time.Second / downlinkPerSecond
	owed := max(d[key].paid.Sub(now), 0) + price
	if owed > downlinkBurst {
		return false
	}
	d.put(key, debt{now.Add(owed), parts}, most)
	return true
}

// ledger is the count of what all our lines bring from each key, or take to it.
type ledger struct {
	mu  sync.Mutex
	all debts
}

func (l *ledger) take(key Key, packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.all.take(key, packet, 1, maxDebtorsOfAll)
}

// pause returns how long our next long segment to a key should wait. So we stay a little short of being held, which
// loses packets.
func (l *ledger) pause(key Key) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(time.Until(l.all[key].paid), downlinkBurst*7/8) - downlinkBurst*7/8
}

// intake is the count of what one of our lines brings. It belongs to the line's reader.
type intake struct {
	brought debts
	held    debts // for how long we need not say it again
}

// count notes a packet that a line has brought, and tells the forwarder if the sender has had enough.
func (n *Node) count(l *line, in intake, sender Key, packet []byte) {
	parts := max(n.roster.countLines(), 1)
	withinAll := n.roster.received.take(sender, packet)
	if in.brought.take(sender, packet, parts, maxDebtors) || withinAll || in.held.owes(sender) {
		return
	}
	in.held.put(sender, debt{paid: time.Now().Add(downlinkBurst / 2)}, maxDebtors)
	l.sendAtOnce(kindHold, sender[:], binary.BigEndian.AppendUint16(nil, uint16(parts)))
}

// hold is at the forwarder's end. The key begins with nothing to spend, and is free again once it has saved a whole burst.
func (l *line) hold(body []byte) {
	if len(body) != holdSize {
		return
	}
	key, parts := Key(body), int(binary.BigEndian.Uint16(body[len(Key{}):]))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held.put(key, debt{time.Now().Add(downlinkBurst), parts}, maxDebtors)
	for l.laneOf[key] != nil {
		l.takeFrom(l.laneOf[key])
	}
}

// takes is at the forwarder's end, and reports whether a packet may be passed on. If not, the tunnel sends it again.
func (l *line) takes(sender Key, packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.held.owes(sender) || l.held.take(sender, packet, l.held[sender].parts, maxDebtors)
}
