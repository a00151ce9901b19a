package adversary

import (
	"encoding/hex"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func (a *adversary) digest(m duty.Message) *tbls.Digest {
	if a.digests[m] == nil {
		root := a.Chain.SigningRoot(m)
		a.digests[m] = tbls.Hash(root[:])
	}
	return a.digests[m]
}

// ownPartials returns the adversary's own partials. It signs anything: there is no slashing store to ask.
func (a *adversary) ownPartials(validators []duty.ValidatorIndex, m duty.Message) (partials []wire.PartialSignature) {
	for _, index := range validators {
		if v := a.validator(index); v != nil && a.gang[a.Self].Shares[v.GenerationID()] != nil {
			partials = append(partials, wire.PartialSignature{Validator: index, Point: a.gang[a.Self].Shares[v.GenerationID()].SignPartial(a.digest(m))})
		}
	}
	return partials
}

// withOurBasis has each partial claim to be ours, on the frame's message. A collector would not look at it otherwise.
func (a *adversary) withOurBasis(frame wire.Partials) *wire.Partials {
	root := a.Chain.SigningRoot(frame.Message)
	frame.Signatures = slices.Clone(frame.Signatures)
	for i, s := range frame.Signatures {
		frame.Signatures[i].Basis = wire.Basis{}
		if v := a.validator(s.Validator); v != nil && slices.Contains(v.Operators, a.Self) {
			frame.Signatures[i].Basis = wire.BasisOf(root, v.Shares[v.X(a.Self)-1])
		}
	}
	return &frame
}

// complete returns the validator's signature on a signing, if the gang's shares fill the gap to the threshold.
func (a *adversary) complete(v *cluster.Validator, d *signing) (signature tbls.Signature, ok bool) {
	if v == nil || d == nil || a.Chain.RulesAt(d.slot).HashBased { // there the honest collectors complete it
		return signature, false
	}
	threshold := v.Committee().Threshold()
	var holders []cluster.OperatorID
	for _, id := range v.Operators {
		if len(d.partials)+len(holders) < threshold && a.gang[id].Shares[v.GenerationID()] != nil {
			holders = append(holders, id)
		}
	}
	if len(d.partials)+len(holders) < threshold {
		return signature, false
	}
	partials := slices.Clone(d.partials)
	for _, id := range holders {
		partials = append(partials, tbls.Partial{X: v.X(id), Point: a.gang[id].Shares[v.GenerationID()].SignPartial(a.digest(d.message))})
	}
	signature, err := tbls.Combine(partials[:threshold])
	return signature, err == nil
}

// sendBadPartials sends invalid partials as soon as a message is proposed, so that they are among the first to be combined.
func (a *adversary) sendBadPartials(p *plot, m duty.Message) {
	partials := make([]wire.PartialSignature, len(p.duties))
	for i, d := range p.duties {
		partials[i] = wire.PartialSignature{Validator: d.Validator, Point: a.badPoint()}
		if a.random.IntN(4) == 0 {
			partials[i].Point = a.tainted(d.Validator, m)
		}
	}
	a.sendPartials(badPartial, a.now, p, p.honest, m, partials)
}

// orderThirteen is a point of the curve, outside the subgroup, of the smallest order that there is.
const orderThirteen = "0e074268358ced055a27ab8de3bbdeb6d0c2949685103095e491dc537fc8ee474a73ce0b2826fae8eabfb3078a910b64" +
	"157573f4c77585787c2c988585c1f6afe39f5b91aacb37509b42ec71fceb51a1576fda15dac1031f8d26785d6b139784" +
	"09e0bb9c42f9ea2b05b2db46e0b0d8b48039fdad6642504847e80587d42075ea04ad3374ae459a306b03f82bea7838e4" +
	"05f754dad2dca3ec8d91aa69f9a20c71e446adc544d89e7599a679e6993efd583e8262de71b409590c90fa9b6eda977d"

var infinity = tbls.Point{0x40}

func smallPoint() (p tbls.Point) {
	_, _ = hex.Decode(p[:], []byte(orderThirteen))
	return p
}

// badPoint returns an invalid partial. Most are points of the right subgroup, which only a pairing check rejects.
// The rest are outside the subgroup, at infinity, or off the curve.
func (a *adversary) badPoint() tbls.Point {
	if a.badPoints == nil {
		offCurve := smallPoint()
		offCurve[len(offCurve)-1] ^= 1
		a.badPoints = []tbls.Point{infinity, {}, offCurve, smallPoint(), smallPoint()}
		for len(a.badPoints) < 16 {
			if key, err := tbls.SecretKeyFromBytes(a.noise(tbls.SecretKeySize)); err == nil {
				a.badPoints = append(a.badPoints, key.SignPartial(a.digest(duty.RandaoReveal{})))
			}
		}
	}
	return a.badPoints[a.random.IntN(len(a.badPoints))]
}

// tainted is our true partial plus a point of small order, which a weight that is a multiple of that order would hide.
// It is sent compressed and padded, a form that a lax reader takes too.
func (a *adversary) tainted(v duty.ValidatorIndex, m duty.Message) (point tbls.Point) {
	for _, own := range a.ownPartials([]duty.ValidatorIndex{v}, m) {
		// The weights at 1, 2 and 3 are 3, -3 and 1.
		sum, _ := tbls.Combine([]tbls.Partial{{X: 1, Point: smallPoint()}, {X: 2, Point: infinity}, {X: 3, Point: own.Point}})
		copy(point[:], sum[:])
	}
	return point
}
