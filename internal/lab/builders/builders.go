// Package builders holds the block builders that are staked on every simulated chain under Gloas.
// Their keys are no secret: the chain signs the honest builders' bids, and a liar signs those of its own builder.
package builders

import (
	"fmt"
	"strings"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Builder is a builder's index. The honest builders come first.
type Builder uint64

const (
	// Thief is the liars' builder. The chain makes it pay a bid's value, but it never pays an execution payment.
	Thief Builder = scenario.HonestBuilders

	// Count is how many builders there are.
	Count = Thief + 1

	// BalanceGwei is each builder's stake. A bid above it makes its block invalid.
	BalanceGwei = 1 << 60
)

// ThiefAddress is the account to which a liar would have the fees go.
var ThiefAddress = duty.Address{0x7e, 0x1f}

// Host returns the name of the builder's server. The simulated nodes know it, and never dial it.
func (b Builder) Host() string { return fmt.Sprintf("builder-%d.devnet.invalid", b) }

// URL returns the address at which a node asks the builder.
func (b Builder) URL() string { return "https://" + b.Host() }

// Listed returns the builders that the pool's policy names in a scenario. The pool trusts them all.
func Listed(s *scenario.Scenario) duty.BuilderList {
	var urls []string
	for b := range Builder(s.BuildersListed()) {
		urls = append(urls, fmt.Sprintf("https://%v@%s", b.Key(), b.Host()))
	}
	return duty.BuilderList(strings.Join(urls, " "))
}

// Answers reports whether the builder takes a request auth with this data.
// The builder specification asks for the URL. Later clients send the host's name.
func (b Builder) Answers(authData string) bool { return authData == b.URL() || authData == b.Host() }

func (b Builder) secret() *tbls.SecretKey {
	scalar := [32]byte{0: 0x01, 1: 0xb1, 31: byte(b)}
	key, err := tbls.SecretKeyFromBytes(scalar[:])
	if err != nil {
		panic(err) // the scalar is above zero, and under the curve's order
	}
	return key
}

// Staked returns what every node says of the builders.
func Staked() duty.StakedBuilders {
	staked := duty.StakedBuilders{}
	for b := range Count {
		staked[gloas.BuilderIndex(b)] = duty.StakedBuilder{Key: b.Key(), BalanceGwei: BalanceGwei}
	}
	return staked
}

// Key returns the builder's public key.
func (b Builder) Key() tbls.PublicKey { return b.secret().PublicKey() }

// Sign returns a bid with this builder's signature, whichever builder the bid names.
func (b Builder) Sign(n ethspec.Network, bid *gloas.ExecutionPayloadBid) *gloas.SignedExecutionPayloadBid {
	root := n.Bid(bid)
	signature := b.secret().Sign(tbls.Hash(root[:]))
	return &gloas.SignedExecutionPayloadBid{Message: bid, Signature: phase0.BLSSignature(signature)}
}

// BlockHash stands in for the hash of an execution block. Like the real one, it covers the whole payload.
func BlockHash(payload *gloas.ExecutionPayload) phase0.Hash32 {
	unhashed := *payload
	unhashed.BlockHash = phase0.Hash32{}
	return phase0.Hash32(ethspec.RootOf(&unhashed))
}
