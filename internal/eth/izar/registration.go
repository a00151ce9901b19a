package izar

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// The limits of a balance cap, in ether. In place of any other, the chain keeps the cap from before the fork.
const (
	LeastCap = 32
	MostCap  = 8192
)

// Registration is what a withdrawal address sends to the contract of EIP-8483, with its fields in the call's order.
type Registration struct {
	Validator  phase0.BLSPubKey
	Key        xmss.PublicKey
	VRFRoot    vrf.Node
	BalanceCap uint16 // in ether
	Possession xmss.Signature
}

// PossessionMessage returns what the proof of possession signs. That covers neither the VRF root nor the cap,
// so a key's holders must compare those two with what the chain has.
func (r *Registration) PossessionMessage(chainID uint64) xmss.Message {
	keccak := sha3.NewLegacyKeccak256()
	keccak.Write([]byte("leanXMSS validator registration proof of possession v1"))
	domain, chain := keccak.Sum(nil), binary.BigEndian.AppendUint64(make([]byte, 24), chainID)
	keccak.Reset()
	keccak.Write(slices.Concat(domain, chain, r.Validator[:], r.Key[:]))
	return xmss.Pad([32]byte(keccak.Sum(nil)))
}

func (r *Registration) check(chainID uint64) error {
	if !r.Key.Verify(r.PossessionMessage(chainID), &r.Possession) {
		return errors.New("the proof of possession does not hold for this key, validator and chain")
	}
	return nil
}

// CallData returns the transaction's data. It refuses a proof of possession that the contract would refuse.
func (r *Registration) CallData(chainID uint64) ([]byte, error) {
	if err := r.check(chainID); err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.BigEndian, r)
}

// ParseRegistration is the inverse of CallData.
func ParseRegistration(data []byte, chainID uint64) (*Registration, error) {
	r := new(Registration)
	if read, err := binary.Decode(data, binary.BigEndian, r); err != nil || read != len(data) {
		return nil, fmt.Errorf("a registration has %d bytes, and this has %d", binary.Size(r), len(data))
	}
	if err := r.check(chainID); err != nil {
		return nil, err
	}
	return r, nil
}
