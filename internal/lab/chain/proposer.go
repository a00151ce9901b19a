package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// preparedEpochs is how long a node keeps a fee recipient after the epoch in which it was told of it.
const preparedEpochs = 2

// nodeAddress is whom a node pays that has not been told better.
var nodeAddress = duty.Address{0xde, 0xad}

// nodeValidator is one validator on one operator's beacon node.
type nodeValidator struct {
	operator  uint32
	validator duty.ValidatorIndex
}

type preparation struct {
	feeRecipient duty.Address
	epoch        duty.Epoch
}

// preparations holds the fee recipients that each node was told of.
type preparations struct {
	mu     sync.Mutex
	latest map[nodeValidator]preparation
}

func (s *server) prepareProposers(c *call) error {
	var list []struct {
		Validator    duty.ValidatorIndex `json:"validator_index,string"`
		FeeRecipient duty.Address        `json:"fee_recipient"`
	}
	if err := json.Unmarshal(c.body, &list); err != nil {
		return badRequest(err)
	}
	s.prepared.mu.Lock()
	defer s.prepared.mu.Unlock()
	for _, p := range list {
		s.prepared.latest[nodeValidator{c.view.operator, p.Validator}] = preparation{p.FeeRecipient, c.view.epoch()}
	}
	return nil
}

// feeRecipient returns whom a node has its own blocks pay.
func (s *server) feeRecipient(view View, v duty.ValidatorIndex) duty.Address {
	s.prepared.mu.Lock()
	defer s.prepared.mu.Unlock()
	if p, told := s.prepared.latest[nodeValidator{view.operator, v}]; told && view.epoch() <= p.epoch+preparedEpochs && view.restartedAt() == 0 {
		return p.feeRecipient
	}
	return s.defaultRecipient(v)
}

// defaultRecipient returns whom a node pays that has not been told of a validator's fee recipient.
func (s *server) defaultRecipient(v duty.ValidatorIndex) duty.Address {
	if s.Plan.Preparation {
		return nodeAddress
	}
	if v == firstStranger {
		v = 0 // the node's default is the pool's
	}
	return s.registry.account(v).feeRecipient
}

// produceBlock builds on the head that the node has when it is asked, and answers build_ms later.
func (s *server) produceBlock(c *call) error {
	q, err := s.blockQuery(c)
	if err != nil {
		return err
	}
	if s.world.underGloas(q.Slot) {
		return badRequest(errors.New("this endpoint has no blocks of Gloas: use POST /eth/v4/validator/blocks"))
	}
	block, bait, err := c.view.Block(q)
	if err != nil {
		return err
	}
	if _, err := s.whenUp(c.request.Context(), c.view.operator, c.view.at+milliseconds(s.Plan.BuildMS)); err != nil {
		return err
	}
	s.countBait(bait)
	var data interface{ MarshalSSZ() ([]byte, error) } = block.Contents()
	blinded := false
	if c.request.URL.Query().Get("builder_boost_factor") != "0" && s.world.builderBidsMost(q.Slot) {
		if bid := s.builder.bid(s.registry.key(q.Proposer), block.Contents().Block, time.Now()); bid != nil {
			data, blinded = bid, true
		}
	}
	c.Header().Set(versionHeader, s.forkName(q.Slot))
	c.Header().Set("Eth-Execution-Payload-Blinded", fmt.Sprint(blinded))
	c.Header().Set("Eth-Execution-Payload-Value", "0")
	c.Header().Set("Eth-Consensus-Block-Value", "0")
	return c.sendEncoded(data, object{
		"version":                   s.forkName(q.Slot),
		"execution_payload_blinded": blinded,
		"execution_payload_value":   "0",
		"consensus_block_value":     "0",
	})
}

// blockQuery checks that a request for a block comes with its proposer's RANDAO reveal.
func (s *server) blockQuery(c *call) (duty.Query, error) {
	slot, err := c.number("slot")
	if err != nil {
		return duty.Query{}, err
	}
	proposal, ours := s.world.proposal(duty.Slot(slot), c.view.at)
	skips, err := skipsReveal(c)
	if err != nil {
		return duty.Query{}, err
	}
	if !ours && skips {
		proposal, ours = duty.Duty{Slot: duty.Slot(slot), Validator: firstStranger}, true
	}
	if !ours {
		return duty.Query{}, badRequest(fmt.Errorf("none of our validators proposes in slot %d", slot))
	}
	reveal := ethspec.Infinity
	if !skips {
		if reveal, err = s.readBLSReveal(c, proposal); err != nil {
			return duty.Query{}, err
		}
	}
	var graffiti duty.Root
	if text := c.request.URL.Query().Get("graffiti"); text != "" && graffiti.UnmarshalText([]byte(text)) != nil {
		return duty.Query{}, badRequest(errors.New("graffiti: give 32 bytes in 0x hex"))
	}
	return duty.Query{
		Slot: proposal.Slot, Proposer: proposal.Validator, RandaoReveal: reveal,
		FeeRecipient: s.feeRecipient(c.view, proposal.Validator), Graffiti: duty.Graffiti(graffiti),
	}, nil
}

// skipsReveal is as strict as Lighthouse, Nimbus and Grandine: the flag has no value, and the reveal is the point at infinity.
func skipsReveal(c *call) (bool, error) {
	const flag = "skip_randao_verification"
	query := c.request.URL.Query()
	if query.Has(flag) && (query.Get(flag) != "" || query.Get("randao_reveal") != ethspec.Infinity.String()) {
		return false, badRequest(errors.New(flag + " takes no value, and the point at infinity as the reveal"))
	}
	return query.Has(flag), nil
}

// readBLSReveal leaves a reveal of Izar to readVRFProof.
func (s *server) readBLSReveal(c *call, proposal duty.Duty) (reveal tbls.Signature, _ error) {
	if s.world.underIzar(proposal.Slot) {
		return reveal, nil
	}
	if err := reveal.UnmarshalText([]byte(c.request.URL.Query().Get("randao_reveal"))); err != nil {
		return reveal, badRequest(fmt.Errorf("randao_reveal: %w", err))
	}
	epoch := s.world.epochOf(proposal.Slot)
	root := s.network.SigningRoot(ethspec.Randao, epoch, ethspec.Number(epoch))
	if !(ethspec.Claim{Key: s.registry.key(proposal.Validator), Root: root, Signature: reveal}).True() {
		return reveal, badRequest(fmt.Errorf("randao_reveal is not that of validator %d", proposal.Validator))
	}
	return reveal, nil
}
