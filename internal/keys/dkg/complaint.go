package dkg

import (
	"crypto/ecdh"
	"crypto/hpke"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Complaint is a member's claim that it has no good deal from a dealer. Either of the two could be at fault, and a guess
// would let a Byzantine party cost an honest member its share. So the dealer sends the deal again through the pool,
// encrypted to Key, which the member made for this one complaint. If that deal is bad too, the member discloses the
// private key, and the pool can see who is at fault.
type Complaint struct {
	Session   manifest.Digest    `codec:"1,session"`
	From      cluster.OperatorID `codec:"2,from"`
	Dealer    cluster.OperatorID `codec:"3,dealer"`
	Key       []byte             `codec:"4,key"`
	Signature manifest.Signature `codec:"5,signature"`
	Unknown   codec.Unknown
}

func (complaint Complaint) statement() manifest.Digest {
	complaint.Signature = manifest.Signature{}
	return manifest.Hash(ComplaintFormat, complaint)
}

// Justification is a dealer's answer to a complaint. Box is the member's share, encrypted to the complaint's key.
type Justification struct {
	Complaint Complaint          `codec:"1,complaint"`
	Dealing   Dealing            `codec:"2,dealing"`
	Box       []byte             `codec:"3,box"`
	Signature manifest.Signature `codec:"4,signature"`
	Unknown   codec.Unknown
}

func (j Justification) statement() manifest.Digest {
	j.Complaint.Signature, j.Signature = manifest.Signature{}, manifest.Signature{}
	return manifest.Hash(justificationFormat, j)
}

// boxSize is the size of an encrypted share: a public key, the share, and a tag.
const boxSize = 32 + tbls.SecretKeySize + 16

var kem = hpke.DHKEM(ecdh.X25519())

func (complaint *Complaint) encrypt(share []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(complaint.Key)
	if err != nil {
		return nil, err
	}
	context := complaint.statement()
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], share)
}

// decrypt returns the share in the box, or nil if the key does not open the box.
func (j *Justification) decrypt(key hpke.PrivateKey) []byte {
	context := j.Complaint.statement()
	share, _ := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), context[:], j.Box)
	return share
}
