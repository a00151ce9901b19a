package qbft

import "math/bits"

// memberSet holds up to 32 members.
type memberSet uint32

func (s memberSet) has(m Member) bool { return s&(1<<m) != 0 }
func (s memberSet) size() int         { return bits.OnesCount32(uint32(s)) }
func (s *memberSet) add(m Member)     { *s |= 1 << m }

// tally counts one kind of vote: the first from each member.
type tally struct {
	voters memberSet
	counts []digestCount
}

type digestCount struct {
	digest Digest
	votes  int
}

func (t *tally) add(m Member, d Digest) {
	t.voters.add(m)
	for i := range t.counts {
		if t.counts[i].digest == d {
			t.counts[i].votes++
			return
		}
	}
	t.counts = append(t.counts, digestCount{d, 1})
}

// leading returns the digest with the most votes, and how many it has.
func (t *tally) leading() (best digestCount) {
	for _, c := range t.counts {
		if c.votes > best.votes {
			best = c
		}
	}
	return best
}
