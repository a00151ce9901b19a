package dkg

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Dealing is a dealer's public commitment to its polynomial: the public keys of the values at 0, 1, ..., n. This is
// equivalent to Feldman's commitment to the coefficients.
type Dealing struct {
	Keys      []tbls.PublicKey   `codec:"1,commitment"` // the public keys of the polynomial's values at 0, 1, ..., n
	Proof     tbls.Proof         `codec:"2,proof"`      // that the dealer knows the value at 0, so that it cannot cancel out the other dealers' keys
	Signature manifest.Signature `codec:"3,signature"`  // by the dealer, on the dealing broadcast
	Unknown   codec.Unknown
}

// Deal is a dealing with one member's share. The share is in the clear, so only an import's deals travel like
// this, from the staker to the member. Any other travels as a SealedDeal.
type Deal struct {
	Session manifest.Digest     `codec:"1,session"` // the session's digest
	Dealing `codec:"2,dealing"` // the same for every member
	Share   []byte              `codec:"3,share"` // one member's value. Secret
	Unknown codec.Unknown
}

// Sighting is a short proof that a dealer signed a dealing. Zero stands for none.
type Sighting struct {
	Dealing   manifest.Digest    `codec:"1,dealing_digest"` // with the dealing's signature zeroed, or zeros for none
	Signature manifest.Signature `codec:"2,signature"`      // the dealer's, on the dealing broadcast
}

func (d *Dealing) sighting() Sighting {
	unsigned := *d
	unsigned.Signature = manifest.Signature{}
	return Sighting{manifest.Hash(dealingFormat, unsigned), d.Signature}
}

func (s Sighting) statement(session manifest.Digest) manifest.Digest {
	return manifest.Hash(broadcastFormat, broadcast{session, s.Dealing})
}

func (s Sighting) signedBy(dealer manifest.Member, session manifest.Digest) bool {
	return dealer.Identity.Signed(s.statement(session), s.Signature)
}

func proofContext(session manifest.Digest, dealer manifest.Key) []byte {
	return append(session[:], dealer[:]...)
}

// Split deals a secret to the session's members, and returns their deals by place.
func (s *Session) Split(secret *tbls.SecretKey, dealer ed25519.PrivateKey) ([]Deal, error) {
	deals, _, err := s.split(s.Digest(), secret, dealer)
	return deals, err
}

func (s *Session) split(
	session manifest.Digest, secret *tbls.SecretKey, dealer ed25519.PrivateKey,
) ([]Deal, *tbls.Commitment, error) {
	shares, err := tbls.Split(secret, len(s.Members), s.Members.Threshold(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	commitment := tbls.Commit(secret, shares, s.Members.Threshold())
	d := Dealing{Keys: commitment.Keys()}
	d.Proof, err = secret.ProveAs(d.Keys[0], proofContext(session, manifest.KeyOf(dealer)), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	d.Signature = manifest.Sign(dealer, d.sighting().statement(session))
	deals := make([]Deal, len(shares))
	for place, share := range shares {
		deals[place] = Deal{Session: session, Dealing: d, Share: share.Bytes()}
	}
	return deals, commitment, nil
}

var errUnsigned = errors.New("it sent a dealing that it had not signed")

// checkDealing returns the commitment in a dealing from the dealer at this place, or what is wrong with the dealing.
func (s *Session) checkDealing(session manifest.Digest, place int, d *Dealing) (*tbls.Commitment, error) {
	dealer := s.Dealers()[place]
	switch {
	case !d.sighting().signedBy(dealer, session):
		return nil, errUnsigned
	case len(d.Keys) != len(s.Members)+1:
		return nil, fmt.Errorf("its commitment has %d points, not %d", len(d.Keys), len(s.Members)+1)
	case slices.Contains(d.Keys, tbls.Zero):
		return nil, errors.New("its commitment has a point that is not a valid public key")
	case s.Previous != nil && d.Keys[0] != s.Previous.Shares[place]:
		return nil, errors.New("it dealt something else than its share")
	}
	commitment, err := tbls.ReadCommitment(d.Keys, s.Members.Threshold())
	if err != nil {
		return nil, err
	}
	if !commitment.IsProvedBy(d.Proof, proofContext(session, dealer.Identity)) {
		return nil, errors.New("its proof of knowledge is false")
	}
	return commitment, nil
}

// share decodes the share of the member at a place. It returns nil unless the share matches the dealing, which the
// caller has checked.
func (d *Dealing) share(place int, b []byte) *tbls.SecretKey {
	if share, err := tbls.SecretKeyFromBytes(b); err == nil && share.PublicKey() == d.Keys[place+1] {
		return share
	}
	return nil
}
