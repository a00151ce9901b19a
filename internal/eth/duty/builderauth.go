package duty

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"unicode"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

const (
	// maxAuthData is the builder specification's MAX_DATA_SIZE.
	maxAuthData = 4096
	// authDataOffset is where the data begins in the SSZ: after its own offset, and the slot.
	authDataOffset = 12
)

var builderAuthTraits = traits{
	name:   "builder auth",
	domain: builderAuthDomain,
	phase:  idling,
	part: func(d Duty) uint64 {
		return preparationPart(d, uint64(d.ProposalSlot)*MaxBuilders+d.CommitteeIndex)
	},
	parseMessage: parseBuilderAuth,
	onlyMessage: func(_ *Chain, d Duty, config ProposerConfig) Message {
		return config.Builders.Builders()[d.CommitteeIndex].Auth(d.ProposalSlot)
	},
}

// AskedBuilder is a builder that a beacon node may ask for a bid, in the name of one slot's proposer.
type AskedBuilder struct {
	ListedBuilder
	Signature tbls.Signature // on its Auth for the slot
	// LeafSignature takes the place of Signature under Izar.
	LeafSignature *izar.Signature
}

// BuilderAuth is the builder specification's BuilderRequestAuth.
// It shows one builder that a request for a bid comes from the slot's proposer.
type BuilderAuth struct {
	Data string
	Slot Slot
}

// BuilderAuthFor returns the auth that a builder expects by default. Its data is the host in the builder's URL.
// It has no data, which Check refuses, unless that host is ASCII.
func BuilderAuthFor(builderURL string, s Slot) BuilderAuth {
	parsed, err := url.Parse(builderURL)
	if err != nil || strings.ContainsFunc(parsed.Hostname(), func(r rune) bool { return r > unicode.MaxASCII }) {
		return BuilderAuth{Slot: s}
	}
	host := strings.ToLower(parsed.Hostname())
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is4In6() {
		b := ip.As16() // the specification wants groups of hex, where netip gives the last four bytes as IPv4
		host = fmt.Sprintf("[::ffff:%x:%x]", binary.BigEndian.Uint16(b[12:]), binary.BigEndian.Uint16(b[14:]))
	} else if err == nil && ip.Is6() {
		host = "[" + ip.String() + "]"
	}
	return BuilderAuth{Data: host, Slot: s}
}

// Kind implements Message.
func (BuilderAuth) Kind() Kind { return KindBuilderAuth }

// Root implements Message. go-eth2-client v0.30.1 hashes this container as a progressive one, which it is not.
func (a BuilderAuth) Root() Root {
	return merkle(byteListRoot([]byte(a.Data), maxAuthData), leaf(a.Slot))
}

// SignedIn implements Message. The domain is the same under every fork, but the signer must know the slot's fork.
func (a BuilderAuth) SignedIn(c *Chain) Epoch { return c.EpochOf(a.Slot) }

// Bytes implements Message.
func (a BuilderAuth) Bytes() []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, authDataOffset)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(a.Slot))
	return append(encoded, a.Data...)
}

// Check implements Message.
func (a BuilderAuth) Check(c *Chain, d Duty) error {
	if a.Data == "" {
		return errors.New("the builder auth names no builder")
	}
	return cmp.Or(
		differs("kind", a.Kind(), d.Kind),
		differs("proposal slot", a.Slot, d.ProposalSlot),
		c.checkKind(a.Kind(), a.Slot),
	)
}

func parseBuilderAuth(b []byte) (Message, error) {
	if len(b) < authDataOffset || len(b) > authDataOffset+maxAuthData ||
		binary.LittleEndian.Uint32(b) != authDataOffset {
		return nil, fmt.Errorf("these %d bytes are no builder auth", len(b))
	}
	return BuilderAuth{Data: string(b[authDataOffset:]), Slot: Slot(binary.LittleEndian.Uint64(b[4:]))}, nil
}
