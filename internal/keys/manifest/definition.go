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
	Key        Key          `codec:"3,pool_key"`     // asks for everything
	Guardian   Key          `codec:"4,guardian_key"` // is kept apart, and must join in whatever moves a share
	Withdrawal duty.Address `codec:"5,withdrawal_address"`

	// What a validator gets unless its plan says otherwise.
	FeeRecipient duty.Address `codec:"6,fee_recipient"`
	Graffiti     string       `codec:"7,graffiti"`

	Signature         Signature `codec:"8,signature"`
	GuardianSignature Signature `codec:"9,guardian_signature"`
	Unknown           codec.Unknown
}

// Sign returns the charter with its keys and signatures.
func (c PoolDefinition) Sign(key, guardian ed25519.PrivateKey) (PoolDefinition, error) {
	c.Key, c.Guardian = KeyOf(key), KeyOf(guardian)
	c.Signature, c.GuardianSignature = Sign(key, c.digest()), Sign(guardian, c.digest())
	return c, c.Verify()
}

func (c PoolDefinition) digest() Digest {
	c.Signature, c.GuardianSignature = Signature{}, Signature{}
	return Hash(poolDefinitionFormat, c)
}

// Verify returns why a charter is malformed, or not as its pool signed it.
func (c PoolDefinition) Verify() error {
	switch {
	case c.Withdrawal == duty.Address{}:
		return errors.New("the withdrawal address is zero, which would burn the stake")
	case c.Key == c.Guardian:
		return errors.New("the guardian key must differ from the pool key")
	case !c.Key.Signed(c.digest(), c.Signature) || !c.Guardian.Signed(c.digest(), c.GuardianSignature):
		return errors.New("the charter is not as its pool signed it: ask for a new copy")
	}
	return errors.Join(checkName("the name", c.Name), c.Allows(c.DefaultParameters()))
}

// LoadPoolDefinition reads and verifies a charter.
func LoadPoolDefinition(path string) (PoolDefinition, error) {
	return loadVerified(path, poolDefinitionFormat)
}

// PeekPoolDefinition reads a charter, and does not verify it.
func PeekPoolDefinition(path string) (*PoolDefinition, error) {
	return Load(path, poolDefinitionFormat)
}

// Text returns the text form, which Save writes.
func (c PoolDefinition) Text() []byte { return poolDefinitionFormat.EncodeText(&c) }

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

// Imported reports whether the key was whole once.
func (t ValidatorParameters) Imported() bool { return t.Gwei == 0 }

// DefaultParameters returns the usual terms of the pool's validators, with no deposit.
func (c PoolDefinition) DefaultParameters() ValidatorParameters {
	return ValidatorParameters{Network: c.Network.GenesisValidatorsRoot, Pool: c.Key, Guardian: c.Guardian, FeeRecipient: c.FeeRecipient, Graffiti: c.Graffiti}
}

// Allows returns why a validator with these terms cannot be the pool's.
func (c PoolDefinition) Allows(t ValidatorParameters) error {
	switch {
	case t.Network != c.Network.GenesisValidatorsRoot || t.Pool != c.Key || t.Guardian != c.Guardian:
		return errors.New("it belongs to another pool or network")
	case t.FeeRecipient == duty.Address{}:
		return errors.New("the fee recipient is zero, which would burn the fees")
	case len(t.Graffiti) > maxGraffiti || !utf8.ValidString(t.Graffiti):
		return fmt.Errorf("graffiti is UTF-8, of at most %d bytes", maxGraffiti)
	case t.Imported() && t.Credentials != deposit.Credentials{}:
		return errors.New("it has withdrawal credentials but no deposit")
	case t.Imported():
		return nil
	case t.Credentials.Address() != c.Withdrawal:
		return fmt.Errorf("the withdrawal credentials %v do not lead to %v, the address in the pool's charter", t.Credentials, c.Withdrawal)
	}
	return deposit.Message{Credentials: t.Credentials, Gwei: t.Gwei}.Check()
}
