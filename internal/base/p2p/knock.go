package p2p

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// A knock goes in the clear, so a forwarder or whoever answers at an old address can repeat it. A repeat gets no link, but it
// waits in the same room as the real caller. So the second half of a knock's nonce is a stamp, which says when the knock
// was made and for which way. A knock is doubtful unless it has the right stamp and comes for the first time, or comes
// through a tunnel that its own key has opened. Doubtful knocks cannot push the others out of their half of a room.
//
// They are not refused: a caller's clock may be wrong. And among the doubtful, those that have come before
// go first. So an overheard knock can push such a caller out only once.
const (
	stampSize = nonceSize / 2
	// A stamp holds in its own period, and in the ones before and after it.
	stampPeriod = time.Minute
	// knocksRemembered is for one key. That is more than a peer makes while a stamp holds.
	knocksRemembered = 512
	// doubtedBits is for one key too. A knock with no good stamp never expires, so each leaves one bit, for good.
	doubtedBits = 1 << 16
)

// wayOf returns the key that holds the caller's end of a tunnel, or nil for a direct connection.
func wayOf(caller net.Addr) []byte {
	if end, isTunnel := caller.(tunnel.Addr); isTunnel {
		return end.Key[:]
	}
	return nil
}

func stamp(drawn, way []byte, at time.Time) []byte {
	period := binary.BigEndian.AppendUint64(nil, uint64(at.Truncate(stampPeriod).Unix()))
	sum := sha256.Sum256(slices.Concat([]byte("splitkey knock"), drawn, period, way))
	return sum[:stampSize]
}

// drawNonce returns the nonce of a step, or nil if the step has none.
func (p *proofs) drawNonce(s step) []byte {
	if s == stepConfirmation {
		return nil
	}
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // never fails
	if conn, isConn := p.conn.(net.Conn); isConn && s == stepKnock {
		copy(nonce[stampSize:], stamp(nonce[:stampSize], wayOf(conn.LocalAddr()), time.Now()))
	}
	return nonce
}

// knocks remembers the latest well-stamped knocks of one key, and its doubtful ones.
type knocks struct {
	mu     sync.Mutex
	stamps [][stampSize]byte // oldest first

	doubted *[doubtedBits / 8]byte // nil until the first
}

// judge notes on s what to think of the knock that has just been checked there.
func (k *knocks) judge(s *socket, exchange *proofs) {
	s.doubtful = k.doubts(s, exchange)
	s.repeated = s.doubtful && k.doubtedBefore(exchange.nonces)
}

// doubtedBefore remembers a doubtful knock. It may take a new one for an old one, but never the other way round.
func (k *knocks) doubtedBefore(nonce []byte) bool {
	bit := binary.BigEndian.Uint32(nonce) % doubtedBits // only the key's holder can choose a nonce
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.doubted == nil {
		k.doubted = new([doubtedBits / 8]byte)
	}
	at, mask := &k.doubted[bit/8], byte(1)<<(bit%8)
	before := *at&mask != 0
	*at |= mask
	return before
}

// doubts reports whether the knock that has just been checked on s may be a repeat.
func (k *knocks) doubts(s *socket, exchange *proofs) bool {
	way := wayOf(s.RemoteAddr())
	if bytes.Equal(way, exchange.other.key[:]) {
		return false
	}
	drawn, shown := exchange.nonces[:stampSize], [stampSize]byte(exchange.nonces[stampSize:])
	fits := func(off time.Duration) bool { return bytes.Equal(shown[:], stamp(drawn, way, time.Now().Add(off))) }
	if !fits(0) && !fits(-stampPeriod) && !fits(stampPeriod) {
		return true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.Contains(k.stamps, shown) {
		return true
	}
	if len(k.stamps) == knocksRemembered {
		k.stamps = k.stamps[1:]
	}
	k.stamps = append(k.stamps, shown)
	return false
}
