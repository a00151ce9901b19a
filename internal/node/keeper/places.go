package keeper

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// A keeper that starts where the last one ran has that one's lock, so the last one has ended. One that starts elsewhere may
// be a copy, while the first still has its stamp. The first one's worker will hear only 2f members, f of them liars.
// So such a keeper's worker signs no vote and no handover until 2f+1 members hold its token, or that stamp has run out.

// successorsWait outlasts longestAbsence, which counts from when the worker was next due.
const successorsWait = longestAbsence * 3 / 2

// PlaceOf names a folder of this machine. A name that the system does not give tells no two places apart.
func PlaceOf(dir string) string {
	host, _ := os.Hostname()
	machine, _ := os.ReadFile("/etc/machine-id")
	path, _ := filepath.Abs(dir)
	return host + "\n" + string(machine) + "\n" + path
}

// drawNumber returns a new keeper's number, whose upper half stands for its place.
func drawNumber(key [32]byte, place string) uint64 {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(place))
	return uint64(binary.BigEndian.Uint32(mac.Sum(nil)))<<32 | uint64(rand.Uint32()|1)
}

func placeIn(number uint64) uint32 { return uint32(number >> 32) }

// keepsOther reports whether a peer's new keeper must still be shown the one from before the peer's move.
// The keepers of the new place so wait as long as a single one would have.
func (h heldTokens) keepsOther(given token) bool {
	place := placeIn(given.keeper())
	return h.other.keeper() != 0 && placeIn(h.other.keeper()) != place && placeIn(h.last.keeper()) == place &&
		time.Duration(given.time()-h.movedAt) < successorsWait
}

// noteAge takes a time on the monotonic clock.
func (p *Page) noteAge(now time.Duration) {
	p.began.CompareAndSwap(0, int64(now))
	if now-time.Duration(p.began.Load()) > successorsWait {
		p.hasWaited.Store(true)
	}
}

// mayBeACopy reports whether a keeper in another place may still have a stamp.
func (s *Stamps) mayBeACopy() bool {
	return s.link != nil && s.tokens != nil && s.link.Page.hasMoved.Load() && !s.link.Page.hasWaited.Load()
}

// MayVoteWith implements slashing.Stamper.
func (s *Stamps) MayVoteWith(members []cluster.OperatorID) bool {
	if !s.mayBeACopy() {
		return true
	}
	return s.await(func() bool {
		return !s.mayBeACopy() || s.tokens.count(members, func(q question) bool { return q.answered }) > 2*cluster.Tolerated(len(members))
	})
}
