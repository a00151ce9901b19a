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
	voters memberSet
}

func (c digestCount) votes() int { return c.voters.size() }

// tallyOf returns the votes of some members for one digest.
func tallyOf(d Digest, voters memberSet) tally {
	if voters == 0 {
		return tally{}
	}
	return tally{voters, []digestCount{{d, voters}}}
}

func (t *tally) add(m Member, d Digest) { t.addAll(1<<m, d) }

func (t *tally) addAll(members memberSet, d Digest) {
	t.voters |= members
	for i := range t.counts {
		if t.counts[i].digest == d {
			t.counts[i].voters |= members
			return
		}
	}
	t.counts = append(t.counts, digestCount{d, members})
}

// votersFor returns the members that voted for a digest.
func (t *tally) votersFor(d Digest) memberSet {
	for _, c := range t.counts {
		if c.digest == d {
			return c.voters
		}
	}
	return 0
}

// votersAgainst returns the members that voted for another digest.
func (t *tally) votersAgainst(d Digest) memberSet { return t.voters &^ t.votersFor(d) }

// leading returns the digest with the most votes, and its voters.
func (t *tally) leading() (best digestCount) {
	for _, c := range t.counts {
		if c.votes() > best.votes() {
			best = c
		}
	}
	return best
}
