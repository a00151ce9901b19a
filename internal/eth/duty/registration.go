package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// registrationEpochs is how long a registration keeps its timestamp. Relays take note only
// of a newer one, so a change of policy brings a new timestamp too.
const registrationEpochs = 16

var registrationTraits = traits{
	name:         "registration",
	domain:       builderDomain,
	phase:        idling,
	forEveryNode: true,
	part:         func(d Duty) uint64 { return uint64(d.Validator) },
	parseMessage: parseRegistration,
	onlyMessage: func(c *Chain, d Duty, config ProposerConfig) Message {
		timestamp := max(c.registeredAt(d.Slot), c.timestampOf(config.Since))
		return Registration{config.FeeRecipient, c.GasLimitFor(config, d.Slot), timestamp, config.Key}
	},
}

// Registration is the builder specification's ValidatorRegistrationV1, and marshals to the Beacon API's JSON.
type Registration struct {
	FeeRecipient Address        `json:"fee_recipient"`
	GasLimit     uint64         `json:"gas_limit,string"`
	Timestamp    uint64         `json:"timestamp,string"`
	Key          tbls.PublicKey `json:"pubkey"`
}

// registeredAt depends on the slot and on nobody's clock, so that all members sign the same.
func (c *Chain) registeredAt(s Slot) uint64 {
	epoch := c.EpochOf(s)
	return c.timestampOf(epoch - epoch%registrationEpochs)
}

func (c *Chain) timestampOf(epoch Epoch) uint64 { return uint64(c.Start(c.FirstSlot(epoch)).Unix()) }

// Kind implements Message.
func (Registration) Kind() Kind { return KindRegistration }

// Root implements Message.
func (r Registration) Root() Root {
	var recipient, keyEnd Root
	copy(recipient[:], r.FeeRecipient[:])
	copy(keyEnd[:], r.Key[32:])
	return merkle(merkle(recipient, leaf(r.GasLimit)), merkle(leaf(r.Timestamp), merkle(Root(r.Key[:32]), keyEnd)))
}

// SignedIn implements Message. A registration is the same under every fork.
func (Registration) SignedIn(*Chain) Epoch { return 0 }

// Bytes implements Message.
func (r Registration) Bytes() []byte { return must(binary.Append(nil, binary.LittleEndian, r)) }

// Check implements Message.
func (r Registration) Check(c *Chain, d Duty) error {
	nearest := min(max(r.Timestamp, c.registeredAt(d.Slot)), c.timestampOf(c.EpochOf(d.Slot)))
	return cmp.Or(differs("kind", r.Kind(), d.Kind), differs("timestamp", r.Timestamp, nearest))
}

func parseRegistration(b []byte) (Message, error) {
	var r Registration
	if n, err := binary.Decode(b, binary.LittleEndian, &r); err != nil || n != len(b) {
		return nil, fmt.Errorf("a registration has %d bytes, not %d", binary.Size(r), len(b))
	}
	return r, nil
}
