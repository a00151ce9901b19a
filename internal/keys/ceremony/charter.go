package ceremony

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// vrfEpochsPerLeaf makes the VRF tree last three times as long as the leaves, or more: 2^24 slots for 2^18 leaves, on Ethereum.
const vrfEpochsPerLeaf = 2

// charterStatement is what the members sign before the first leaf is made.
type charterStatement struct {
	Order   manifest.Digest `codec:"1,order_digest"` // of the ceremony order
	Charter txmss.Charter   `codec:"2,charter"`      // as in the leanXMSS certificate
}

var charterFormat = codec.Define[charterStatement]("leanXMSS charter", 1) // signed by all four members before the first leaf is made

// charter stores a new charter in place of any other. All of its secrets are fresh, and no earlier batch has its mark.
func (g *meeting) charter() error {
	g.enter(keyapi.StageCharter)
	c, order := new(chartered), g.order.Digest()
	c.Draft.Generation = g.order.Generation
	charter := &c.Draft.Charter
	charter.Network, charter.Validator = g.order.Network, g.order.Validator
	charter.Layout = txmss.Layout{Leaves: g.order.Leaves, Width: g.order.Width}
	for seat, member := range g.order.Members {
		charter.Identities[seat] = member
	}
	var err error
	for _, kind := range []struct {
		label          string
		place, lacking int
		held           *txmss.Keys
	}{
		{"mask", txmss.MaskKeys, 2, &c.Masks}, {"coin", txmss.CoinKeys, 1, &c.Coins}, {"veil", txmss.VeilKeys, 1, &c.Veils},
	} {
		if *kind.held, charter.KeyNames[kind.place], err = g.all.AgreeKeys(kind.label, order[:], kind.lacking); err != nil {
			return err
		}
	}
	reveals, err := g.anchor(c)
	if err != nil {
		return err
	}
	digest := manifest.Hash(charterFormat, charterStatement{order, *charter})
	if _, err := g.signTogether("charter", digest); err != nil {
		return err
	}
	if c.Draft.Toss, err = g.all.Toss("parameter", digest[:]); err != nil {
		return err
	}
	if err := g.update(func(r *record) { r.Charter = c }); err != nil {
		return err
	}
	g.reveals = reveals
	return nil
}

// anchor agrees the key's first epoch, and the VRF tree that begins there.
// The second lowest of the four members' epochs lies between two honest ones.
func (g *meeting) anchor(c *chartered) (*vrf.Tree, error) {
	own, slots := g.Present()
	heard, err := g.all.Announce(binary.BigEndian.AppendUint64(nil, own))
	if err != nil {
		return nil, err
	}
	var epochs []uint64
	for _, epoch := range heard {
		epochs = append(epochs, binary.BigEndian.Uint64(epoch))
	}
	slices.Sort(epochs)
	draft := &c.Draft
	draft.Charter.Layout.Anchor = epochs[1]
	draft.VRFFrom, draft.VRFSlots = epochs[1]*slots, uint64(g.order.Leaves)*vrfEpochsPerLeaf*slots

	seed, err := g.all.Toss("VRF seed", nil)
	if err != nil {
		return nil, err
	}
	c.VRFSeed = vrf.Seed(seed)
	reveals, err := g.growReveals(g.ctx, c)
	if err != nil {
		return nil, err
	}
	draft.Charter.VRFRoot = reveals.Root()
	return reveals, nil
}

func (m *Member) growReveals(ctx context.Context, c *chartered) (*vrf.Tree, error) {
	return compute(ctx, m.Processors, func() (*vrf.Tree, error) { return vrf.New(c.VRFSeed, c.Draft.VRFFrom, c.Draft.VRFSlots) })
}
