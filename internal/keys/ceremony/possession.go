package ceremony

import (
	"context"
	"errors"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// Registration returns what a key's withdrawal address must send, but for the cap. It checks the proof of possession.
func Registration(c *izarkey.Certificate, chainID uint64, possession []byte) (*izar.Registration, error) {
	signature, err := xmss.ParseSignature(possession)
	if err != nil {
		return nil, err
	}
	r := unproved(c)
	if r.Possession = *signature; !c.Key.Verify(r.PossessionMessage(chainID), signature) {
		return nil, errors.New("the proof of possession does not hold")
	}
	return r, nil
}

func unproved(c *izarkey.Certificate) *izar.Registration {
	return &izar.Registration{Validator: phase0.BLSPubKey(c.Charter.Validator), Key: c.Key, VRFRoot: c.Charter.VRFRoot}
}

// Holding returns what our vault must have of a certified key.
// It fails unless the certificate is of our charter. Its table is then one that we have made ourselves, since we signed it.
func (m *Member) Holding(c *izarkey.Certificate) (*izarkey.Holding, error) {
	r := m.stored()
	if c == nil || r.Charter == nil || c.Key.Parameter() != r.Charter.parameter() || r.Pledged && c.Digest() != r.Charter.whole() {
		return nil, errors.New("the certificate is not of our charter")
	}
	return izarkey.NewHolding(*c, m.order.Generation, r.Charter.secrets(m.seat), r.Charter.VRFSeed)
}

// Reveals returns the VRF tree of our charter. After a start, that is computed again.
func (m *Member) Reveals(ctx context.Context) (_ *vrf.Tree, err error) {
	if m.reveals == nil {
		m.reveals, err = m.growReveals(ctx, m.stored().Charter)
	}
	return m.reveals, err
}

// proof is the signature at the first leaf, while it is being made.
//
// That leaf needs no record of its use. The order fixes the message, and the charter's coin keys the randomizer. Later
// generations' keys never come here.
type proof struct {
	request         txmss.Request
	entry           *txmss.Entry
	path            xmss.Path
	signing         *txmss.Signing
	coins, partials txmss.Shares
}

// BeginProof takes the key that is now in our vault, and its first leaf.
func (m *Member) BeginProof(c *izarkey.Certificate, entry *txmss.Entry, path xmss.Path) {
	request := txmss.Request{Key: c.Key, Leaf: txmss.PossessionLeaf, Message: unproved(c).PossessionMessage(m.order.ChainID)}
	secrets := m.stored().Charter.secrets(m.seat)
	m.proof = proof{request: request, entry: entry, path: path}
	m.proof.coins[m.seat] = secrets.CoinShare(request)
	m.enter(keyapi.StageProof)
	m.show(keyapi.CeremonyStanding{Certificate: c, CoinShare: m.proof.coins[m.seat]})
}

// Standing returns what the other members may be told.
func (m *Member) Standing() keyapi.CeremonyStanding {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.standing
}

func (m *Member) show(standing keyapi.CeremonyStanding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standing = standing
}

// Hear takes what a seat's holder itself has said, after BeginProof. It returns the proof of possession, or nil.
func (m *Member) Hear(seat txmss.Seat, theirs keyapi.CeremonyStanding) []byte {
	p, own := &m.proof, m.Standing()
	if _, err := Registration(own.Certificate, m.order.ChainID, theirs.Possession); err == nil {
		return theirs.Possession
	}
	p.coins[seat], p.partials[seat] = theirs.CoinShare, theirs.Partial
	if p.signing == nil {
		signing, err := p.request.Toss(&p.coins)
		if err != nil {
			return nil
		}
		secrets := m.stored().Charter.secrets(m.seat)
		own.Partial = secrets.Partial(signing, p.entry)
		p.signing, p.partials[m.seat] = signing, own.Partial
		m.show(own)
	}
	signature, _, err := p.signing.CombineOn(p.path, p.entry, &p.partials)
	if err != nil {
		return nil
	}
	return signature.Bytes()
}
