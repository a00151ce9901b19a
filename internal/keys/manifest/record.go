package manifest

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"regexp"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const maxLabels = 16

var operatorRecordFormat = codec.Define[OperatorRecord]("operator record", 1)

// Names and labels come from strangers, and end up in terminals and file names.
var (
	plainName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	plainAddress = regexp.MustCompile(`^[!-~]{1,260}$`)
)

func checkName(what, name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("%s %.70q must be 1 to 64 letters, digits, dots, dashes or underscores", what, name)
	}
	return nil
}

// OperatorRecord is what an operator hands to pools.
type OperatorRecord struct {
	ID        cluster.OperatorID `codec:"1,id"`
	Name      string             `codec:"2,name"`
	Identity  Key                `codec:"3,identity"`
	Network   duty.Network       `codec:"4,network"`
	Address   string             `codec:"5,address"`  // host:port, as peers and pools reach it
	Capacity  int                `codec:"6,capacity"` // the most validators that it will serve, for all pools together
	Labels    map[string]string  `codec:"7,labels"`
	Sequence  int                `codec:"8,sequence_number"` // a higher one replaces a lower
	Signature Signature          `codec:"9,signature"`
	Unknown   codec.Unknown
}

// Sign returns the card with its identity and signature. With no id it gets one from the identity.
func (c OperatorRecord) Sign(identity ed25519.PrivateKey) (OperatorRecord, error) {
	c.Identity = KeyOf(identity)
	if c.ID == 0 {
		c.ID = cluster.OperatorID(max(1, binary.BigEndian.Uint32(c.Identity[:])))
	}
	c.Signature = Sign(identity, c.digest())
	return c, c.Verify()
}

func (c OperatorRecord) digest() Digest {
	c.Signature = Signature{}
	return Hash(operatorRecordFormat, c)
}

// Verify returns why a card is malformed, or not as its operator signed it.
func (c OperatorRecord) Verify() error {
	err := checkName("the name", c.Name)
	for key, value := range c.Labels {
		err = errors.Join(err, checkName("the label", key), checkName("the label's value", value))
	}
	host, port, _ := net.SplitHostPort(c.Address)
	switch {
	case err != nil:
		return err
	case c.ID == 0:
		return errors.New("the card has no id")
	case host == "" || port == "" || !plainAddress.MatchString(c.Address):
		return fmt.Errorf("the address %.70q is not host:port", c.Address)
	case c.Capacity < 0:
		return fmt.Errorf("a capacity of %d is below zero", c.Capacity)
	case len(c.Labels) > maxLabels:
		return fmt.Errorf("a card has at most %d labels", maxLabels)
	case !c.Identity.Signed(c.digest(), c.Signature):
		return fmt.Errorf("the card of %s is not as its operator signed it: ask for a new copy", c.Name)
	}
	return nil
}

// Member returns the card's holder as a committee names it.
func (c OperatorRecord) Member() Member { return Member{c.ID, c.Identity} }

// Operator returns the card's holder as a cluster lists it.
func (c OperatorRecord) Operator() cluster.Operator {
	return cluster.Operator{ID: c.ID, Address: c.Address, Identity: c.Identity[:]}
}

// LoadOperatorRecord reads and verifies a card.
func LoadOperatorRecord(path string) (OperatorRecord, error) {
	return loadVerified(path, operatorRecordFormat)
}

// Text returns the text form, which Save writes.
func (c OperatorRecord) Text() []byte { return operatorRecordFormat.EncodeText(&c) }
