package forwarder

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// The first forwarders may all answer pings and forwarder nothing. Whoever is called through them cannot tell, since nobody may be
// calling. So we keep a few further lines, which each minute draws anew, and alike for all of a pool's operators.
// A tunnel outlives the change, since a line stays for surplusLife. No forwarder has to be judged, so none can pass for good.
const (
	rotatingLines = 2
	rotationTime  = time.Minute
)

// rotation is a ranking of one pool's candidates, whose order depends on the time.
type rotation struct {
	ranking
	pool [32]byte
	turn int64 // for which they are in order
}

func newRotation(pool [32]byte, candidates []*candidate) *rotation {
	return &rotation{ranking: ranking{candidates: slices.Clone(candidates), wanted: rotatingLines, further: true}, pool: pool}
}

func (o *rotation) sortFor(turn int64) {
	if turn == o.turn {
		return
	}
	o.turn = turn
	seed := binary.BigEndian.AppendUint64(slices.Concat([]byte("splitkey relay turn"), o.pool[:]), uint64(turn))
	lots := make(map[*candidate][]byte, len(o.candidates))
	for _, c := range o.candidates {
		lot := sha256.Sum256(slices.Concat(seed, c.Key[:]))
		lots[c] = lot[:]
	}
	slices.SortFunc(o.candidates, func(a, b *candidate) int { return bytes.Compare(lots[a], lots[b]) })
}

// rotateNow is for a caller that must not wait a minute. It holds for as long as we need lines.
func (n *Node) rotateNow() {
	if !n.roster.rotates.Swap(true) {
		wait.Signal(n.changed)
	}
}

// rankingsAt returns the rankings that count now. An operator that only tests its port has no use for the rotations.
// It needs r.mu held.
func (r *roster) rankingsAt(now time.Time) []ranking {
	if r.needSince.IsZero() {
		r.needSince = now
	}
	all := slices.Clip(r.rankings)
	if r.rotates.Load() || now.Sub(r.needSince) >= rotationTime {
		for _, o := range r.rotations {
			o.sortFor(now.Unix() / int64(rotationTime/time.Second))
			all = append(all, o.ranking)
		}
	}
	return all
}
