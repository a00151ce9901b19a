package wallet

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	keySize = 32
	// evenV is Signature.V for a point with an even y. An odd one has the next number.
	evenV = 27
)

// Key is an account's secp256k1 key.
type Key struct {
	secret  *secp256k1.PrivateKey
	address duty.Address
}

// NewKey returns the key with these 32 bytes.
func NewKey(secret []byte) (Key, error) {
	var scalar secp256k1.ModNScalar
	if len(secret) != keySize || scalar.SetByteSlice(secret) || scalar.IsZero() {
		return Key{}, errors.New("an account's key is 32 bytes, and a number from 1 to the order of secp256k1")
	}
	private := secp256k1.NewPrivateKey(&scalar)
	return Key{private, addressOf(private.PubKey())}, nil
}

// ParseKey reads a key as wallets export it: 64 hex digits, with or without 0x. No error quotes the text.
func ParseKey(text string) (Key, error) {
	secret, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	if err != nil || len(secret) != keySize {
		return Key{}, errors.New("an account's key must be 64 hex digits, with or without 0x")
	}
	return NewKey(secret)
}

// DeriveKey returns a key that only the holder of a secret can compute. Each purpose gives another key.
func DeriveKey(secret []byte, purpose string) Key {
	for salt := []byte{0}; ; salt[0]++ { // one try in 2^128 is out of range
		derived, err := hkdf.Key(sha256.New, secret, salt, purpose, keySize)
		if err != nil {
			panic(err) // the length is within HKDF's limit
		}
		if key, err := NewKey(derived); err == nil {
			return key
		}
	}
}

// ClaimKey returns the key that alone can write a validator's claim. The secret is the validator's whole key, in its 32
// big-endian bytes.
func ClaimKey(validatorSecret []byte) Key { return DeriveKey(validatorSecret, "splitkey claim key") }

// Address returns the key's account.
func (k Key) Address() duty.Address { return k.address }

// Secret returns what NewKey takes.
func (k Key) Secret() []byte { return k.secret.Serialize() }

// SignClaim signs a claim with a claim key.
func (k Key) SignClaim(chainID uint64, claim anchor.Claim) anchor.SignedClaim {
	return anchor.SignedClaim{Key: k.address, Claim: claim, Signature: k.sign(claim.Digest(chainID))}
}

func (k Key) sign(digest duty.Root) anchor.Signature {
	compact := ecdsa.SignCompact(k.secret, digest[:], false)
	return anchor.Signature{V: compact[0], R: [32]byte(compact[1:]), S: [32]byte(compact[33:])}
}

// Recover returns the account that signed a digest, as the EVM's ecrecover does.
func Recover(digest duty.Root, s anchor.Signature) (duty.Address, error) {
	if s.V != evenV && s.V != evenV+1 {
		return duty.Address{}, errors.New("the signature's v is neither 27 nor 28")
	}
	public, _, err := ecdsa.RecoverCompact(slices.Concat([]byte{s.V}, s.R[:], s.S[:]), digest[:])
	if err != nil {
		return duty.Address{}, err
	}
	return addressOf(public), nil
}

func addressOf(public *secp256k1.PublicKey) duty.Address {
	hash := anchor.Keccak(public.SerializeUncompressed()[1:])
	return duty.Address(hash[12:])
}
