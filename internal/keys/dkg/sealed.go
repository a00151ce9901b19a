package dkg

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// DealRequest is a member's request for its deal from one dealer. The deal travels through the pool, encrypted to Key,
// which the member made for this one deal. If the deal is bad, the member discloses the private key, and the pool can
// see who is at fault.
type DealRequest struct {
	Session   manifest.Digest    `codec:"1,session"`
	From      cluster.OperatorID `codec:"2,from"`
	Dealer    cluster.OperatorID `codec:"3,dealer"`
	Key       []byte             `codec:"4,key"`
	Signature manifest.Signature `codec:"5,signature"`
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
	Request   DealRequest        `codec:"1,request"`
	Dealing   Dealing            `codec:"2,dealing"`
	Box       []byte             `codec:"3,box"`
	Signature manifest.Signature `codec:"4,signature"`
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

// boxSize is the size of an encrypted share: a public key, the share, and a tag.
const boxSize = 32 + tbls.SecretKeySize + 16

var kem = hpke.DHKEM(ecdh.X25519())

// probe is any private key. X25519 fails with every private key or with none: with each, if the other side's key has a
// small order.
var probe, _ = ecdh.X25519().NewPrivateKey(make([]byte, 32)) // fails only for another length

// hasUsableKey reports whether encrypt would succeed, at half of its cost.
func (r *DealRequest) hasUsableKey() bool {
	key, err := ecdh.X25519().NewPublicKey(r.Key)
	if err != nil {
		return false
	}
	_, err = probe.ECDH(key)
	return err == nil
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
