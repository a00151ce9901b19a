package adversary

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// bendPrepare sends a Prepare. An attestation's first vote is marked whatever its value: towards all, towards half of
// the honest members, or towards none. If an honest member has marked, a Second goes along, to talk it out of its promise.
func (a *adversary) bendPrepare(p *plot, to []qbft.Member, m qbft.Message) {
	if p.honestMarks() > 0 && p.lies.has(equivocate|withhold) {
		a.bend(p, to, qbft.Message{Type: qbft.Second, Round: m.Round, Digest: m.Digest})
	}
	if p.id.Kind != duty.KindAttestation || p.voters.Led(m.Round) {
		a.bend(p, to, m)
		return
	}
	halves := max(0, a.gangRandom(p.id, "split marks").IntN(4)-1)
	spared := p.honest[len(p.honest)-len(p.honest)*halves/2:]
	for k, member := range to {
		m.Marked = !slices.Contains(spared, member)
		a.bend(p, to[k:k+1], m)
	}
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
