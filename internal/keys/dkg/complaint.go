package dkg

import (
	"crypto/ecdh"
	"crypto/hpke"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Complaint says that a member has no good deal from a dealer. That alone could be either one's fault, and to guess would
// let a liar strip an honest member of its share. So the dealer sends the deal again through the pool, sealed to a key
// made for this one appeal. If it is still bad, the member discloses that key, and the pool sees who lied.
type Complaint struct {
	Session   manifest.Digest    `codec:"1,session"`
	From      cluster.OperatorID `codec:"2,from"`
	Dealer    cluster.OperatorID `codec:"3,dealer"`
	Key       []byte             `codec:"4,key"`
	Signature manifest.Signature `codec:"5,signature"`
	Unknown   codec.Unknown
}

func (a Complaint) statement() manifest.Digest {
	a.Signature = manifest.Signature{}
	return manifest.Hash(ComplaintFormat, a)
}

// Justification is a dealer's answer to an appeal.
type Justification struct {
	Complaint Complaint          `codec:"1,complaint"`
	Dealing   Dealing            `codec:"2,dealing"`
	Box       []byte             `codec:"3,box"`
	Signature manifest.Signature `codec:"4,signature"`
	Unknown   codec.Unknown
}

func (s Justification) statement() manifest.Digest {
	s.Complaint.Signature, s.Signature = manifest.Signature{}, manifest.Signature{}
	return manifest.Hash(justificationFormat, s)
}

// boxSize is that of a sealed share: a public key, the share, and a tag.
const boxSize = 32 + tbls.SecretKeySize + 16

var kem = hpke.DHKEM(ecdh.X25519())

func (a *Complaint) seal(share []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(a.Key)
	if err != nil {
		return nil, err
	}
	context := a.statement()
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], share)
}

// open returns nothing if the box does not open.
func (s *Justification) open(key hpke.PrivateKey) []byte {
	context := s.Complaint.statement()
	share, _ := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], s.Box)
	return share
}
