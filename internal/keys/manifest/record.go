package manifest

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	maxLabels    = 16
	maxAddresses = 4
)

// DefaultPort is the port that help texts and documents suggest. It lies outside the range of Prometheus's exporters.
const DefaultPort = "7535"

// OperatorRecordFormat is for whoever stores a record by itself.
var OperatorRecordFormat = codec.Define[OperatorRecord]("operator record", 1) // `record.json`; signed

// Names and labels come from strangers, and end up in terminals and file names.
var (
	plainName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	plainAddress = regexp.MustCompile(`^[!-~]{1,260}$`)
)

// CheckLabel fails unless an operator record could have this label.
func CheckLabel(key, value string) error {
	return errors.Join(checkName("the label", key), checkName("the label's value", value))
}

// CheckName fails unless an operator or a pool could have this name.
func CheckName(name string) error { return checkName("the name", name) }

func checkName(what, name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("%s %.70q must be 1 to 64 letters, digits, dots, dashes or underscores", what, name)
	}
	return nil
}

func checkAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	if host == "" || port == "" || !plainAddress.MatchString(address) {
		return fmt.Errorf("the address %.70q is not host:port, such as alice.example.org:%s", address, DefaultPort)
	}
	return nil
}

// OperatorRecord is what an operator hands to pools.
type OperatorRecord struct {
	ID        cluster.OperatorID `codec:"1,id"`                 // the operator's id
	Name      string             `codec:"2,name"`               // the operator's name
	Identity  Key                `codec:"3,identity"`           // the operator's Ed25519 key
	Network   duty.Network       `codec:"4,network"`            // the chain
	Address   string             `codec:"5,address"`            // host:port, as peers and pools reach it
	Capacity  int                `codec:"6,capacity"`           // the most validators that it will serve, for all pools together
	Labels    map[string]string  `codec:"7,labels"`             // what the operator may share with others, such as a provider
	Sequence  int                `codec:"8,sequence_number"`    // a higher one replaces a lower
	Signature Signature          `codec:"9,signature,unsigned"` // by `identity`

	// ConfirmedSpec is the chain spec that a person has confirmed. Use ChainSpec, which knows the built-in ones too.
	ConfirmedSpec duty.ChainSpec `codec:"100,chain_spec"`
	// MoreAddresses are tried after Address.
	MoreAddresses []string `codec:"101,more_addresses"` // at most three
	// MovedAt is when the addresses last changed, in Unix milliseconds. See package addressbook.
	MovedAt uint64 `codec:"102,moved_at_ms"`
	// TPMIndex, unless it is zero, is the operator's cell in the TPM of the machine on which it was made. It never changes.
	TPMIndex uint32 `codec:"103,tpm_index"`

	Unknown  codec.Unknown
	Original codec.Original
}

// readsFold2 is optional field 110 with the value 2. It stays among the unknown fields, since a record can be part of a log's
// entry, where v0.3.1 takes any value for it.
const readsFold2 codec.Unknown = "\x18\x6e\x02"

// OfThisBuild returns a new operator's record, which says that the operator reads version 2 of a pool's log.
func (r OperatorRecord) OfThisBuild() OperatorRecord {
	r.Unknown = readsFold2
	return r
}

// ReadsLatestFold reports whether the record says so. The operator of an older record may have upgraded since.
func (r OperatorRecord) ReadsLatestFold() bool { return r.Unknown == readsFold2 }

// Sign returns the record with its identity and signature filled in. A record with no id gets one that is derived from the identity.
func (r OperatorRecord) Sign(identity ed25519.PrivateKey) (OperatorRecord, error) {
	r.Original = "" // a new signature is on this build's version
	r.Identity = KeyOf(identity)
	if r.ID == 0 {
		r.ID = cluster.OperatorID(max(1, binary.BigEndian.Uint32(r.Identity[:])))
	}
	r.Signature = Sign(identity, r.digest())
	return r, r.Verify()
}

func (r OperatorRecord) digest() Digest { return SignedDigest(OperatorRecordFormat, r) }

// Verify returns why a record is malformed, or not as its operator signed it.
func (r OperatorRecord) Verify() error {
	err := r.checkForm()
	if err == nil && !r.Identity.Signed(r.digest(), r.Signature) {
		return fmt.Errorf("the record of %s is not as its operator signed it: ask for a new copy", r.Name)
	}
	return err
}

func (r OperatorRecord) checkForm() error {
	err := errors.Join(CheckName(r.Name), checkConfirmedSpec(r.ConfirmedSpec))
	for key, value := range r.Labels {
		err = errors.Join(err, CheckLabel(key, value))
	}
	for _, address := range r.Addresses() {
		err = errors.Join(err, checkAddress(address))
	}
	switch {
	case err != nil:
		return err
	case r.ID == 0:
		return errors.New("the operator record has no id")
	case len(r.Addresses()) > maxAddresses:
		return fmt.Errorf("an operator record has at most %d addresses", maxAddresses)
	case r.Capacity < 0:
		return fmt.Errorf("a capacity of %d is below zero", r.Capacity)
	case len(r.Labels) > maxLabels:
		return fmt.Errorf("an operator record has at most %d labels", maxLabels)
	}
	return nil
}

// ChainSpec returns the chain spec that the operator goes by, or zero if a person has yet to confirm one.
func (r OperatorRecord) ChainSpec() duty.ChainSpec { return r.Network.Spec(r.ConfirmedSpec) }

// Addresses returns where the operator may be reached, the best first.
func (r OperatorRecord) Addresses() []string { return append([]string{r.Address}, r.MoreAddresses...) }

// MovedTo returns the record with other addresses, of which there must be one. The caller signs it.
func (r OperatorRecord) MovedTo(addresses []string, now time.Time) OperatorRecord {
	r.Address = addresses[0]
	r.MoreAddresses = append([]string(nil), addresses[1:]...)
	r.MovedAt = max(r.MovedAt+1, uint64(max(0, now.UnixMilli())))
	return r
}

// Member returns the operator as a committee names it.
func (r OperatorRecord) Member() Member { return Member{r.ID, r.Identity} }

// Operator returns the operator as package cluster needs it.
func (r OperatorRecord) Operator() cluster.Operator {
	return cluster.Operator{ID: r.ID, Address: r.Address, Identity: r.Identity[:]}
}

// LoadOperatorRecord reads and verifies a record.
func LoadOperatorRecord(path string) (OperatorRecord, error) {
	return loadVerified(path, OperatorRecordFormat)
}

// Text returns the text form, which Save writes.
func (r OperatorRecord) Text() []byte { return OperatorRecordFormat.EncodeText(&r) }
