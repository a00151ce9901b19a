package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const maxGraffiti = 32

// Policy is what all members of a pool must set alike. The deadlines are not in it: the pool's chain spec gives those.
type Policy duty.Policy

// OwnPolicy is where one validator departs from its pool's policy. A zero field follows the pool.
type OwnPolicy struct {
	FeeRecipient duty.Address     `codec:"1,fee_recipient"`        // zeros follow the pool
	Graffiti     string           `codec:"2,graffiti"`             // empty follows the pool
	Builder      BuilderChoice    `codec:"100,builder,critical"`   // 1 takes builders' blocks, and 2 takes none; absent follows the pool
	Builders     duty.BuilderList `codec:"101,builders,critical"`  // URLs, parted by spaces; absent follows the pool
	GasLimit     uint64           `codec:"102,gas_limit,critical"` // absent follows the pool
}

// BuilderChoice says whether a validator takes builders' blocks. The numbers are stored.
type BuilderChoice uint8

// The choices.
const (
	PoolsChoice  BuilderChoice = 0
	UsesBuilders BuilderChoice = 1
	NoBuilders   BuilderChoice = 2
)

// CheckGraffiti returns why no block can have a text as its graffiti.
func CheckGraffiti(text string) error {
	if len(text) > maxGraffiti || !utf8.ValidString(text) {
		return fmt.Errorf("graffiti is UTF-8, of at most %d bytes", maxGraffiti)
	}
	return nil
}

// With returns the policy of a validator that has a policy of its own.
func (p Policy) With(own OwnPolicy) Policy {
	if own.FeeRecipient != (duty.Address{}) {
		p.FeeRecipient = own.FeeRecipient
	}
	if own.Graffiti != "" {
		p.Graffiti = own.Graffiti
	}
	if own.Builder != PoolsChoice {
		p.Builder = own.Builder == UsesBuilders
	}
	p.Builders, p.GasLimit = cmp.Or(own.Builders, p.Builders), cmp.Or(own.GasLimit, p.GasLimit)
	return p
}

// Check returns why no validator on a chain with this spec can have the policy.
func (p Policy) Check(spec duty.ChainSpec) error {
	chain := duty.NewChain(duty.Network{}, spec)
	deadline := chain.Deadline
	switch {
	case p.FeeRecipient == duty.Address{}:
		return errors.New("the fee recipient is zero, which would burn the fees")
	case p.AttestationWait < 0 || p.AttestationWait >= deadline:
		return fmt.Errorf("an attestation wait of %v does not end before the deadline, %v", p.AttestationWait, deadline)
	case p.BlockDelay < 0 || p.BlockDelay > chain.LongestBlockDelay():
		return fmt.Errorf("a block delay of %v leaves too little time to build and sign; give %v at most",
			p.BlockDelay, chain.LongestBlockDelay())
	}
	return cmp.Or(CheckGraffiti(p.Graffiti), p.Builders.Check())
}
