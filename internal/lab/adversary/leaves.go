package adversary

import (
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file tells the lies in the coin shares and partials of Izar. The adversary keeps no record of leaves: it tosses the
// coin of any message at any leaf that an honest member names, and signs there.

// tossName names one coin.
type tossName struct {
	validator duty.ValidatorIndex
	leaf      uint32
	root      duty.Root
}

type toss struct {
	tossName
	coins   txmss.Shares
	partial *wire.LeafPartial // our true one, once it was needed
}

// leafOrder is a partial that is to be sent as soon as its coin is known.
type leafOrder struct {
	lies      lies
	at        time.Time
	to        []qbft.Member
	validator duty.ValidatorIndex
	message   duty.Message
}

func (a *adversary) signsAtLeaves(p *plot) bool { return a.Chain.RulesAt(p.id.Slot).HashBased }

// greet gives the sign of life without which a leader is passed over.
func (a *adversary) greet(p *plot) {
	if a.signsAtLeaves(p) && p.id.Kind == duty.KindProposal && p.lies.has(voting) && p.once(move{what: "greeting"}) {
		a.send(0, a.now, p, p.honest, &wire.Coins{Instance: p.id})
	}
}

// secretsFor returns nil unless we have a seat of the validator's leanXMSS key.
func (a *adversary) secretsFor(v *cluster.Validator) *txmss.Secrets {
	if v == nil || v.Izar == nil || a.izarKey == nil {
		return nil
	}
	return a.izarKey(v.PublicKey).Secrets(v.Generation)
}

func (n tossName) request(v *cluster.Validator) txmss.Request {
	return txmss.Request{Key: v.Izar.Key, Leaf: n.leaf, Message: xmss.Pad(n.root)}
}

// onCoins answers each coin that an honest member is the first to name.
func (a *adversary) onCoins(from cluster.OperatorID, frame *wire.Coins) {
	p := a.join(from, frame.Instance)
	if p == nil || a.inGang(from) {
		return
	}
	own := wire.Coins{Instance: p.id, Root: frame.Root}
	for _, share := range frame.Shares {
		v, name := a.validator(share.Validator), tossName{share.Validator, share.Leaf, frame.Root}
		secrets := a.secretsFor(v)
		if secrets == nil || v.X(from) == 0 {
			continue
		}
		at := slices.IndexFunc(p.tosses, func(t *toss) bool { return t.tossName == name })
		if at < 0 {
			at, p.tosses = len(p.tosses), append(p.tosses, &toss{tossName: name})
			ours := secrets.CoinShare(name.request(v))
			p.tosses[at].coins[secrets.Seat] = ours
			own.Shares = append(own.Shares, wire.CoinShare{Validator: v.Index, Leaf: share.Leaf, Share: xmss.Value(ours)})
		}
		p.tosses[at].coins[v.Izar.SeatOf(from)] = share.Share[:]
	}
	a.advance(p)
	if len(own.Shares) > 0 {
		a.bendCoins(p, own)
	}
	a.sendOrderedPartials(p)
}

// bendCoins sends our true coin shares as the plot's lies alter them.
func (a *adversary) bendCoins(p *plot, own wire.Coins) {
	if p.bait != nil {
		a.send(bait, a.now, p, p.honest, &own)
		return
	}
	told, at, to := p.lies&(equivocate|invalidValue|stall|withhold|badPartial), a.now, p.honest
	if told.has(stall) {
		at = a.lastMoment(p, a.due(p))
	}
	if told.has(withhold) {
		to = to[:1]
	}
	// A member that has sent a false share may be ignored, and its false partial with it.
	spoilsAll := told.has(badPartial) && a.gangRandom(p.id, "coin").IntN(2) == 0
	for k := 0; k < len(to) && p.lies.has(voting); k++ {
		frame := own
		frame.Shares = slices.Clone(own.Shares)
		for i := range frame.Shares {
			switch share := &frame.Shares[i]; {
			case told.has(invalidValue):
				share.Leaf = a.wrongLeaf(share.Leaf)
			case spoilsAll, told.has(equivocate) && i%len(to) != k: // each member gets the coin of another leaf
				share.Share = xmss.Value(a.noise(xmss.ValueSize))
			}
		}
		a.send(told, at, p, to[k:k+1], &frame)
	}
}

func (a *adversary) wrongLeaf(right uint32) uint32 {
	return []uint32{txmss.PossessionLeaf, right - 1, right + 1, math.MaxUint32}[a.random.IntN(4)]
}

// sendOrderedPartials sends each partial whose coin is known. One for a message that no honest member signs is made up.
func (a *adversary) sendOrderedPartials(p *plot) {
	p.orders = slices.DeleteFunc(p.orders, func(o leafOrder) bool {
		root := a.Chain.SigningRoot(o.message)
		partial := wire.LeafPartial{Validator: o.validator, Leaf: 1, Root: root}
		at := slices.IndexFunc(p.tosses, func(t *toss) bool { return t.validator == o.validator && t.root == root && t.coins.HaveCoin() })
		switch {
		case at >= 0 && a.truePartial(p.tosses[at]) != nil:
			partial = *p.tosses[at].partial
		case p.decided != nil && p.decided != o.message && !o.lies.has(bait):
			partial.Share = a.noise(xmss.Chains * xmss.ValueSize / 2)
		default:
			return false
		}
		if o.lies.has(badPartial) {
			a.spoil(&partial)
		}
		a.send(o.lies, o.at, p, o.to, &wire.LeafPartials{Instance: p.id, Message: o.message, Partials: []wire.LeafPartial{partial}})
		return true
	})
}

// truePartial grinds on the loop, which only makes the adversary late.
func (a *adversary) truePartial(t *toss) *wire.LeafPartial {
	v := a.validator(t.validator)
	secrets := a.secretsFor(v)
	if t.partial != nil || secrets == nil {
		return t.partial
	}
	entry, _, err := a.tables.Leaf(&a.izarKey(v.PublicKey).Certificate, t.leaf)
	if err != nil {
		return nil
	}
	if signing, err := t.request(v).Toss(&t.coins); err == nil {
		t.partial = &wire.LeafPartial{
			Validator: v.Index, Leaf: t.leaf, Root: t.root, Randomizer: signing.Use().Randomizer, Share: secrets.Partial(signing, entry),
		}
	}
	return t.partial
}

// spoil mostly flips one bit of a partial, which only the whole signature's check can find.
func (a *adversary) spoil(partial *wire.LeafPartial) {
	partial.Share = slices.Clone(partial.Share)
	switch a.random.IntN(8) {
	case 0:
		partial.Share = partial.Share[:a.random.IntN(len(partial.Share))]
	case 1:
		partial.Randomizer[0] ^= 1
	case 2:
		partial.Leaf = a.wrongLeaf(partial.Leaf)
	default:
		partial.Share[a.random.IntN(len(partial.Share))] ^= 1
	}
}

// onLeafPartials learns what the honest members sign, as onPartials does.
func (a *adversary) onLeafPartials(from cluster.OperatorID, frame *wire.LeafPartials) {
	named := &wire.Partials{Instance: frame.Instance, Message: frame.Message}
	for _, partial := range frame.Partials {
		named.Signatures = append(named.Signatures, wire.PartialSignature{Validator: partial.Validator})
	}
	a.onPartials(from, named)
}
