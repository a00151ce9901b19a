package dkg

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/mlkem"
	"encoding/hex"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// DealRequest is a member's request for its deal from one dealer. The deal travels through the pool, encrypted to Key,
// which the member made for this one deal. If the deal is bad, the member discloses the private key, and the pool can
// see who is at fault.
type DealRequest struct {
	Session manifest.Digest    `codec:"1,session"` // the session's digest
	From    cluster.OperatorID `codec:"2,from"`    // the member
	Dealer  cluster.OperatorID `codec:"3,dealer"`  // who is to answer
	// An X-Wing key made for this one deal: ML-KEM-768 (1,184), then X25519 (32). In evidence that an earlier release wrote,
	// it is X25519 alone.
	Key       []byte             `codec:"4,key"`
	Signature manifest.Signature `codec:"5,signature"` // by the member
	Unknown   codec.Unknown
}

func (r DealRequest) statement() manifest.Digest {
	r.Signature = manifest.Signature{}
	return manifest.Hash(DealRequestFormat, r)
}

// signedIn reports whether the member that a request names has signed it, for this session.
func (r DealRequest) signedIn(session manifest.Digest, members manifest.Committee) bool {
	place := members.Place(r.From)
	return place >= 0 && r.Session == session && members[place].Identity.Signed(r.statement(), r.Signature)
}

// SealedDeal is a dealer's answer to a request. Box is the member's share, encrypted to the request's key.
type SealedDeal struct {
	Request DealRequest `codec:"1,request"` // what is answered
	Dealing Dealing     `codec:"2,dealing"` // the dealer's
	// The share under HPKE (the key's KEM, HKDF-SHA-256 and AES-256-GCM), with the request's digest as context.
	Box       []byte             `codec:"3,box"`
	Signature manifest.Signature `codec:"4,signature"` // by the dealer
	Unknown   codec.Unknown
}

func (d SealedDeal) statement() manifest.Digest {
	d.Request.Signature = manifest.Signature{}
	d.Signature = manifest.Signature{}
	return manifest.Hash(sealedDealFormat, d)
}

// SealTo encrypts a deal to a request's key, and signs the result. The caller must have checked the request.
func (d Deal) SealTo(request DealRequest, dealer ed25519.PrivateKey) (SealedDeal, error) {
	box, err := request.encrypt(d.Share)
	if err != nil {
		return SealedDeal{}, err
	}
	sealed := SealedDeal{Request: request, Dealing: d.Dealing, Box: box}
	sealed.Signature = manifest.Sign(dealer, sealed.statement())
	return sealed, nil
}

// boxSize is the size of an encrypted share: ML-KEM's ciphertext, an X25519 key, the share, and a tag.
const boxSize = mlkem.CiphertextSize768 + pointSize + tbls.SecretKeySize + 16

const pointSize, keySize = 32, mlkem.EncapsulationKeySize768 + pointSize

// kem is X-Wing: a box stays shut while either ML-KEM-768 or X25519 holds. Its public key is one of each, in that order.
// A dealer seals to no other kind of key, so the pool cannot ask for a weaker box.
var kem = hpke.MLKEM768X25519()

// smallOrder has every encoding of a point of small order, less the top bit, which X25519 ignores. These are the only
// keys for which X25519 fails: 0, 1, the two points of order 8, and the field's prime less 1, itself and plus 1.
var smallOrder = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// hasUsableKey reports whether encrypt would succeed, with none of the curve's arithmetic.
func (r *DealRequest) hasUsableKey() bool {
	if _, err := kem.NewPublicKey(r.Key); err != nil {
		return false
	}
	key := [pointSize]byte(r.Key[mlkem.EncapsulationKeySize768:])
	key[pointSize-1] &= 0x7f
	return !slices.Contains(smallOrder, hex.EncodeToString(key[:]))
}

func (r *DealRequest) encrypt(share []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(r.Key)
	if err != nil {
		return nil, err
	}
	context := r.statement()
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], share)
}

// decrypt returns the share in the box, or nil if the key does not open the box.
func (d *SealedDeal) decrypt(key hpke.PrivateKey) []byte {
	context := d.Request.statement()
	share, _ := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], d.Box)
	return share
}
