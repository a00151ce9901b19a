package adversary

import (
	"crypto/ed25519"
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// bendPrepare sends a Prepare. A first vote for a head has our sighting whatever its value, so that one honest member
// with a block can be drawn into marking it. If an honest member has marked, a Second and a waiver go along,
// to talk it out of its promise.
func (a *adversary) bendPrepare(p *plot, to []qbft.Member, m qbft.Message) {
	if p.honestMarks() > 0 && p.lies.has(equivocate|withhold) {
		a.bend(p, to, qbft.Message{Type: qbft.Second, Round: m.Round, Digest: m.Digest})
		a.bend(p, to, qbft.Message{Type: qbft.Waive, Round: 1})
	}
	if p.id.Kind.WaitsForHead() && !p.voters.Led(m.Round) {
		m.Sightings = []qbft.Sighting{a.sighting(p, p.self, m.Digest)}
	}
	a.bend(p, to, m)
}

func (a *adversary) sighting(p *plot, signer qbft.Member, d qbft.Digest) qbft.Sighting {
	signature := ed25519.Sign(p.keys[signer], wire.Sighted(a.Cluster.Network, p.id.Kind, d))
	return qbft.Sighting{Signer: signer, Signature: [ed25519.SignatureSize]byte(signature)}
}

// splitMarks marks each value that the gang can prove: towards all, towards half of the honest members, or towards none.
// A second value's mark goes to the other half.
func (a *adversary) splitMarks(p *plot) {
	if !p.id.Kind.WaitsForHead() {
		return
	}
	for k, o := range p.proposals {
		done := move{"mark", 1, o.digest}
		if o.round != 1 || p.done[done] {
			continue
		}
		m := p.vote(qbft.Prepare, 1, o.value)
		m.Marked, m.Sightings = true, a.proof(p, o.digest)
		if m.Sightings == nil {
			continue
		}
		p.done[done] = true
		halves := max(0, a.gangRandom(p.id, "split marks").IntN(4)-1)
		cut := len(p.honest) - len(p.honest)*halves/2
		if p.lies.has(equivocate) {
			cut = min(cut, 1) // the others are told other stories
		}
		a.bend(p, [][]qbft.Member{p.honest[:cut], p.honest[cut:]}[k%2], m)
	}
}

// proof returns f+1 sightings of a value, the gang's among them, or nil if the honest members have sent too few.
func (a *adversary) proof(p *plot, d qbft.Digest) (sightings []qbft.Sighting) {
	for _, v := range p.votes {
		for _, s := range v.Sightings {
			if v.Digest == d && p.keys[s.Signer] == nil && !slices.Contains(sightings, s) {
				sightings = append(sightings, s)
			}
		}
	}
	gang, size := append(slices.Clone(p.accomplices), p.self), p.voters.F()+1
	if len(sightings)+len(gang) < size {
		return nil
	}
	for _, member := range gang {
		sightings = append(sightings, a.sighting(p, member, d))
	}
	return sightings[len(sightings)-size:]
}

// markers counts the honest members that have marked a value.
func (p *plot) markers(v *value) (n int) {
	for _, m := range p.votes {
		if m.Marked && m.Digest == v.digest {
			n++
		}
	}
	return n
}

func (p *plot) honestMarks() (n int) {
	for _, v := range p.votes {
		if v.Marked {
			n++
		}
	}
	return n
}

// againstMarks returns what we would propose. If our withheld marks may have let a member decide alone,
// that is the value that the fewest have voted for. The gang's reports then deny its marks.
func (p *plot) againstMarks() *value {
	if p.own != nil && p.lies.has(withhold) && p.honestMarks() > p.voters.F() {
		return p.leastBacked()
	}
	return p.own
}
