package manifest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const maxGraffiti = 32

var poolDefinitionFormat = codec.Define[PoolDefinition]("pool definition", 1)

// PoolDefinition is what a pool hands to operators, and what an operator agrees to when it serves the pool.
type PoolDefinition struct {
	Name       string       `codec:"1,name"`
	Network    duty.Network `codec:"2,network"`
	Key        Key          `codec:"3,pool_key"`     // authenticates all of the pool's requests
	Guardian   Key          `codec:"4,guardian_key"` // is kept apart, and must also sign for every resharing
	Withdrawal duty.Address `codec:"5,withdrawal_address"`

	// What a validator gets unless its plan says otherwise.
	FeeRecipient duty.Address `codec:"6,fee_recipient"`
	Graffiti     string       `codec:"7,graffiti"`

	Signature         Signature `codec:"8,signature,unsigned"`
	GuardianSignature Signature `codec:"9,guardian_signature,unsigned"`

	// ConfirmedSpec is the chain spec that a person has confirmed. Use ChainSpec, which knows the built-in ones too.
	ConfirmedSpec duty.ChainSpec `codec:"100,chain_spec"`
	Unknown       codec.Unknown
	Original      codec.Original
}

// ChainSpec returns the chain spec that the pool goes by, or zero if a person has yet to confirm one.
func (d PoolDefinition) ChainSpec() duty.ChainSpec { return d.Network.Spec(d.ConfirmedSpec) }

// Sign returns the definition with its keys and signatures.
func (d PoolDefinition) Sign(key, guardian ed25519.PrivateKey) (PoolDefinition, error) {
	d.Original = "" // a new signature is on this build's version
	d.Key = KeyOf(key)
	d.Guardian = KeyOf(guardian)
	d.Signature = Sign(key, d.digest())
	d.GuardianSignature = Sign(guardian, d.digest())
	return d, d.Verify()
}

func (d PoolDefinition) digest() Digest { return SignedDigest(poolDefinitionFormat, d) }

// Verify returns why a definition is malformed, or not as its pool signed it.
func (d PoolDefinition) Verify() error {
	switch {
	case d.Withdrawal == duty.Address{}:
		return errors.New("the withdrawal address is zero, which would burn the stake")
	case d.Key == d.Guardian:
		return errors.New("the guardian key must differ from the pool key")
	case !d.Key.Signed(d.digest(), d.Signature) || !d.Guardian.Signed(d.digest(), d.GuardianSignature):
		return errors.New("the definition is not as its pool signed it: ask for a new copy")
	}
	return errors.Join(checkName("the name", d.Name), checkConfirmedSpec(d.ConfirmedSpec), d.Allows(d.DefaultParameters()))
}

// LoadPoolDefinition reads and verifies a definition.
func LoadPoolDefinition(path string) (PoolDefinition, error) {
	return loadVerified(path, poolDefinitionFormat)
}

// PeekPoolDefinition reads a definition, and does not verify it.
func PeekPoolDefinition(path string) (*PoolDefinition, error) {
	return Load(path, poolDefinitionFormat)
}

// Text returns the text form, which Save writes.
func (d PoolDefinition) Text() []byte { return poolDefinitionFormat.EncodeText(&d) }

// ValidatorParameters are what stays the same through a validator's life, whoever holds its shares.
type ValidatorParameters struct {
	Network      duty.Root    `codec:"1,network"` // the genesis validators root
	Pool         Key          `codec:"2,pool_key"`
	Guardian     Key          `codec:"3,guardian_key"`
	FeeRecipient duty.Address `codec:"4,fee_recipient"`
	Graffiti     string       `codec:"5,graffiti"`

	// The deposit. An imported validator has none.
	Credentials deposit.Credentials `codec:"6,withdrawal_credentials"`
	Gwei        uint64              `codec:"7,gwei"`
	Unknown     codec.Unknown
}

// Imported reports whether the key was imported, and not made by a DKG.
func (p ValidatorParameters) Imported() bool { return p.Gwei == 0 }

// DefaultParameters returns the usual parameters of the pool's validators, with no deposit.
func (d PoolDefinition) DefaultParameters() ValidatorParameters {
	return ValidatorParameters{Network: d.Network.GenesisValidatorsRoot, Pool: d.Key, Guardian: d.Guardian, FeeRecipient: d.FeeRecipient, Graffiti: d.Graffiti}
}

// Allows returns why a validator with these parameters cannot be the pool's.
func (d PoolDefinition) Allows(p ValidatorParameters) error {
	switch {
	case p.Network != d.Network.GenesisValidatorsRoot || p.Pool != d.Key || p.Guardian != d.Guardian:
		return errors.New("it belongs to another pool or network")
	case p.FeeRecipient == duty.Address{}:
		return errors.New("the fee recipient is zero, which would burn the fees")
	case len(p.Graffiti) > maxGraffiti || !utf8.ValidString(p.Graffiti):
		return fmt.Errorf("graffiti is UTF-8, of at most %d bytes", maxGraffiti)
	case p.Imported() && p.Credentials != deposit.Credentials{}:
		return errors.New("it has withdrawal credentials but no deposit")
	case p.Imported():
		return nil
	case p.Credentials.Address() != d.Withdrawal:
		return fmt.Errorf("the withdrawal credentials %v do not lead to %v, the address in the pool's definition", p.Credentials, d.Withdrawal)
	}
	return deposit.Message{Credentials: p.Credentials, Gwei: p.Gwei}.Check()
}
