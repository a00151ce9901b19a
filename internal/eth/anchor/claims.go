package anchor

import (
	"encoding/binary"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	claimSelector    = selector("claim((address,uint256,uint8,bytes32,bytes32)[])")
	claimsOfSelector = selector("claimsOf(address[])")
)

// ClaimsPerCall is how many new claims one transaction should carry. They then take under half of the gas that it may have.
const ClaimsPerCall = 64

// Holder names whoever holds a claim. Zero is nobody.
type Holder [28]byte

// Claim says who may import a key. Holding and releasing alternate, so an odd count has a holder and an even one none.
// A key that was never claimed has the zero Claim.
type Claim struct {
	Count  uint32
	Holder Holder
}

// Next returns the claim that follows: one with a holder takes a free key, and one without releases a held key.
func (c Claim) Next(holder Holder) Claim { return Claim{c.Count + 1, holder} }

// Held reports whether somebody holds the claim.
func (c Claim) Held() bool { return c.Holder != Holder{} }

// Digest returns what the claim key signs.
func (c Claim) Digest(chainID uint64) duty.Root {
	return Keccak(number(chainID), cell(Claims.Address[:]), c.encode())
}

func (c Claim) encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, c.Count), c.Holder[:]...)
}

func decodeClaim(value [cellSize]byte) Claim {
	return Claim{binary.BigEndian.Uint32(value[:]), Holder(value[4:])}
}

// Signature is an ECDSA signature from which its key can be recovered.
type Signature struct {
	V    byte // 27 or 28
	R, S [32]byte
}

// SignedClaim is a claim on its way to the contract.
type SignedClaim struct {
	Key duty.Address // of the claim key
	Claim
	Signature
}

// ClaimCall returns the call that writes each claim that has the next count.
func ClaimCall(batch []SignedClaim) Call {
	encoded := list(batch, func(c SignedClaim) []byte {
		return slices.Concat(cell(c.Key[:]), c.encode(), number(uint64(c.V)), c.R[:], c.S[:])
	})
	return Call{To: Claims.Address, Data: slices.Concat(claimSelector, encoded)}
}

// DecodeClaimCall reads the data of ClaimCall.
func DecodeClaimCall(data []byte) ([]SignedClaim, error) {
	batch := readList(arguments(data), 5, func(c cells) SignedClaim {
		return SignedClaim{firstAddress(c), decodeClaim(c.at(1)), Signature{byte(c.number(2)), c.at(3), c.at(4)}}
	})
	return batch, same(data, ClaimCall(batch).Data)
}

// ClaimsOfCall returns the call that reads the claims of some claim keys.
func ClaimsOfCall(keys []duty.Address) Call {
	encoded := list(keys, func(key duty.Address) []byte { return cell(key[:]) })
	return Call{To: Claims.Address, Data: slices.Concat(claimsOfSelector, encoded)}
}

// DecodeClaimsOfCall reads the data of ClaimsOfCall.
func DecodeClaimsOfCall(data []byte) ([]duty.Address, error) {
	keys := readList(arguments(data), 1, firstAddress)
	return keys, same(data, ClaimsOfCall(keys).Data)
}

// EncodeClaims returns the answer to ClaimsOfCall.
func EncodeClaims(claims []Claim) []byte { return list(claims, Claim.encode) }

// DecodeClaims reads the answer to ClaimsOfCall.
func DecodeClaims(answer []byte) ([]Claim, error) {
	claims := readList(answer, 1, func(c cells) Claim { return decodeClaim(c.at(0)) })
	return claims, same(answer, EncodeClaims(claims))
}

func firstAddress(c cells) duty.Address {
	value := c.at(0)
	return duty.Address(value[cellSize-len(duty.Address{}):])
}
