// Package deposit describes the deposit that starts a validator, and writes it as the staking launchpad reads it.
package deposit

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// GweiPerEther converts amounts.
const GweiPerEther = 1_000_000_000

// EtherToActivate is the balance below which a validator does not start.
const EtherToActivate = 32

// The first byte of withdrawal credentials.
const (
	Execution   = 1 // all above 32 ETH is paid out
	Compounding = 2 // up to 2048 ETH is staked
)

// mostEther is what can be staked under each kind of credentials.
var mostEther = map[byte]uint64{Execution: 32, Compounding: 2048}

// Credentials say where a validator's stake and rewards go.
type Credentials [32]byte

// NewCredentials names an execution-layer account.
func NewCredentials(prefix byte, withdrawal duty.Address) (Credentials, error) {
	c := Credentials{prefix}
	copy(c[12:], withdrawal[:])
	return c, c.check()
}

func (c Credentials) check() error {
	switch {
	case mostEther[c[0]] == 0 || [11]byte(c[1:12]) != [11]byte{}:
		return fmt.Errorf("withdrawal credentials %v are neither of type 0x01 nor of type 0x02", c)
	case c.Address() == duty.Address{}:
		return errors.New("the withdrawal address is zero, so the stake would be lost")
	}
	return nil
}

// Address returns the account that is paid.
func (c Credentials) Address() duty.Address { return duty.Address(c[12:]) }

// MarshalText writes 0x hex.
func (c Credentials) MarshalText() ([]byte, error) { return hextext.Encode(c[:]), nil }

// UnmarshalText reads 0x hex.
func (c *Credentials) UnmarshalText(text []byte) error { return hextext.Decode(c[:], text) }

func (c Credentials) String() string { return string(hextext.Encode(c[:])) }

// Message is the specification's DepositMessage.
type Message struct {
	PublicKey   tbls.PublicKey
	Credentials Credentials
	Gwei        uint64
}

// Check returns why a deposit of this amount, to these credentials, would be refused or be a mistake.
func (m Message) Check() error {
	if err := m.Credentials.check(); err != nil {
		return err
	}
	return CheckAmount(m.Credentials[0], m.Gwei)
}

// CheckAmount is Check for the amount alone, under credentials that begin with prefix.
func CheckAmount(prefix byte, gwei uint64) error {
	if most := mostEther[prefix]; gwei < GweiPerEther || gwei > most*GweiPerEther {
		return fmt.Errorf("a deposit with credentials of type %#02x is from 1 to %d ETH, not %v",
			prefix, most, float64(gwei)/GweiPerEther)
	}
	return nil
}

// SigningRoot is what the validator signs.
func (m Message) SigningRoot(genesisForkVersion duty.Version) duty.Root {
	return duty.DepositRoot(m.root(), genesisForkVersion)
}

func (m Message) root() duty.Root {
	return root(&phase0.DepositMessage{
		PublicKey: phase0.BLSPubKey(m.PublicKey), WithdrawalCredentials: m.Credentials[:], Amount: phase0.Gwei(m.Gwei),
	})
}

// Data is a signed deposit. In JSON it is one entry of the launchpad's deposit_data.json.
type Data struct {
	Message
	Signature          tbls.Signature
	GenesisForkVersion duty.Version
}

// Verify returns why the deposit should not be sent. The contract would take it all the same, and the stake be lost.
func (d Data) Verify() error {
	var forged error
	if root := d.SigningRoot(d.GenesisForkVersion); !tbls.Verify(d.PublicKey, tbls.Hash(root[:]), d.Signature) {
		forged = errors.New("its signature is not the validator's")
	}
	if err := cmp.Or(forged, d.Check()); err != nil {
		return fmt.Errorf("the deposit of %v: %w", d.PublicKey, err)
	}
	return nil
}

func (d Data) root() duty.Root {
	return root(&phase0.DepositData{
		PublicKey: phase0.BLSPubKey(d.PublicKey), WithdrawalCredentials: d.Credentials[:], Amount: phase0.Gwei(d.Gwei),
		Signature: phase0.BLSSignature(d.Signature),
	})
}

// root hashes a container whose fields all have their fixed size, which no input can make fail.
func root(container interface{ HashTreeRoot() ([32]byte, error) }) duty.Root {
	r, err := container.HashTreeRoot()
	if err != nil {
		panic(err)
	}
	return r
}
