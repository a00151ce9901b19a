package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// proposals is what the nodes remember of our proposals under Gloas.
type proposals struct {
	mu          sync.Mutex
	preferences map[preferenceKey]ethspec.Extra // gossip takes them to every node and builder
	hearings    map[preferenceKey][]hearing
	asked       map[nodeSlot]time.Duration    // when each node was first asked for a slot's block
	payloadGwei map[phase0.Hash32]uint64      // what each payload that a node built pays
	published   map[duty.Root]*publishedBlock // the valid blocks

	// Each node's latest self-built block. It is kept until a node builds for a later slot.
	built map[nodeSlot]*apigloas.BlockContents
}

type preferenceKey struct {
	slot          duty.Slot
	dependentRoot duty.Root
}

func newProposals() *proposals {
	return &proposals{
		preferences: map[preferenceKey]ethspec.Extra{},
		hearings:    map[preferenceKey][]hearing{},
		asked:       map[nodeSlot]time.Duration{},
		payloadGwei: map[phase0.Hash32]uint64{},
		published:   map[duty.Root]*publishedBlock{},
		built:       map[nodeSlot]*apigloas.BlockContents{},
	}
}

// preferenceKey returns the name of the preferences that hold for a slot on this node's chain.
func (v View) preferenceKey(s duty.Slot) preferenceKey {
	return preferenceKey{s, v.DependentRoot(duty.KindAttestation, v.world.epochOf(s))}
}

// hearPreferences applies the rules of gossip, and returns why they refuse the preferences, or "".
// The first valid preferences for a slot and a dependent root stand. A repeat of them is no error.
func (s *server) hearPreferences(view View, e ethspec.Extra) string {
	proposal, ours := s.world.proposal(e.Slot, view.at)
	key := view.preferenceKey(e.Slot)
	switch {
	case e.Slot <= view.slot:
		return "the proposal's slot has begun"
	case s.world.epochOf(e.Slot) > view.epoch()+1:
		return "the proposal is later than the next epoch"
	case s.world.epochOf(e.Slot) == s.world.IzarEpoch():
		return "the proposal's epoch is that of Izar's upgrade"
	case e.DependentRoot != key.dependentRoot:
		return "the proposal's epoch does not depend on that root"
	case !ours || proposal.Validator != e.Validator:
		return "that validator does not propose in that slot"
	case !s.network.ClaimOf(e, s.registry.keys(e.Validator)).True():
		return "the signature is not that validator's"
	}
	s.proposals.mu.Lock()
	defer s.proposals.mu.Unlock()
	if first, heard := s.proposals.preferences[key]; heard && first.Root != e.Root {
		return "other preferences for that slot came first"
	}
	s.proposals.preferences[key] = e
	s.proposals.hearings[key] = append(s.proposals.hearings[key], hearing{view.operator, view.at})
	return ""
}

// noteRequest notes that a node was asked for a slot's block, and returns the preferences that hold for that block.
func (p *proposals) noteRequest(view View, s duty.Slot) (preferences ethspec.Extra, heard bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, asked := p.asked[nodeSlot{view.operator, s}]; !asked {
		p.asked[nodeSlot{view.operator, s}] = view.at
	}
	key := view.preferenceKey(s)
	if !view.recalls(s, p.hearings[key]) {
		return preferences, false
	}
	return p.preferences[key], true
}

func (p *proposals) keepBuilt(operator uint32, contents *apigloas.BlockContents, gwei uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slot := duty.Slot(contents.Block.Slot)
	maps.DeleteFunc(p.built, func(old nodeSlot, _ *apigloas.BlockContents) bool { return old.slot < slot })
	p.built[nodeSlot{operator, slot}] = contents
	p.payloadGwei[contents.ExecutionPayloadEnvelope.Payload.BlockHash] = gwei
}

// cached returns what a node built for the current slot, if that is the block with this root. Otherwise it returns nil.
func (p *proposals) cached(view View, block duty.Root) *apigloas.BlockContents {
	p.mu.Lock()
	defer p.mu.Unlock()
	contents := p.built[nodeSlot{view.operator, view.slot}]
	if contents == nil || duty.Root(contents.ExecutionPayloadEnvelope.BeaconBlockRoot) != block {
		return nil
	}
	return contents
}

// produceGloasBlock takes the best offer that the node has when it is asked, and answers build_ms later.
// Without the proposer's preferences no builder bids, and the node's own payload pays whom the node was last told of.
func (s *server) produceGloasBlock(c *call) error {
	q, err := s.blockQuery(c)
	if err != nil {
		return err
	}
	if !s.world.underGloas(q.Slot) {
		return errBeforeGloas
	}
	includePayload, err := strconv.ParseBool(c.request.URL.Query().Get("include_payload"))
	if err != nil {
		return badRequest(errors.New("include_payload must be true or false"))
	}
	var reveal *vrf.Proof
	if s.world.underIzar(q.Slot) {
		reveal, err = s.readVRFProof(c, q.Slot, q.Proposer)
	}
	if err := cmp.Or(err, s.checkAccepted(c, q.Slot)); err != nil {
		return err
	}
	market, err := s.readMarket(c, q)
	if err != nil {
		return err
	}
	preferences, heard := s.proposals.noteRequest(c.view, q.Slot)
	switch {
	case heard:
		q.FeeRecipient = preferences.FeeRecipient
	case s.world.epochOf(q.Slot) == s.world.IzarEpoch(): // it has no preferences, so builders bid directly
		market.Gossip = nil
	default:
		market = Market{}
	}
	offer := c.view.BestOffer(q.Slot, market)
	contents, bait := c.view.GloasBlock(q, GloasOrder{s.network, offer, preferences.GasTarget})
	forms := s.formsOf(contents, reveal)
	if _, err := s.whenUp(c.request.Context(), c.view.operator, c.view.at+milliseconds(s.Plan.BuildMS)); err != nil {
		return err
	}
	s.countBait(bait)
	if offer.SelfBuilt {
		s.proposals.keepBuilt(c.view.operator, contents, offer.Gwei)
	}

	included := includePayload && offer.SelfBuilt
	wei := weigh(offer.Gwei, 1e9).String() // like Prysm, it leaves out the execution payment
	c.Header().Set(versionHeader, s.forkName(q.Slot))
	c.Header().Set("Eth-Execution-Payload-Included", fmt.Sprint(included))
	c.Header().Set("Eth-Execution-Payload-Value", wei)
	c.Header().Set("Eth-Consensus-Block-Value", "0")
	if offer.Direct {
		c.Header().Set("Eth-Builder-Url", offer.Builder.URL())
	}
	fields := object{
		"version":                    s.forkName(q.Slot),
		"execution_payload_included": included,
		"execution_payload_value":    wei,
		"consensus_block_value":      "0",
	}
	if included {
		return c.sendEncoded(forms.Contents, fields)
	}
	return c.sendEncoded(forms.Block, fields)
}

// builderConfig is the Beacon API's, with keys and signatures of either scheme.
type builderConfig struct {
	MinBid   uint64 `json:"min_bid,string"`
	Boost    uint64 `json:"builder_boost_factor,string"`
	Builders []*struct {
		URL        string          `json:"url"`
		Auth       json.RawMessage `json:"auth"`
		Keys       []string        `json:"builder_pubkeys"`
		MaxPayment uint64          `json:"max_execution_payment,string"`
		MinBid     uint64          `json:"min_bid,string"`
		Boost      uint64          `json:"builder_boost_factor,string"`
	} `json:"builders"`
}

// readBuilderConfig holds a request from before Izar to the published type.
func (s *server) readBuilderConfig(c *call, slot duty.Slot) (config builderConfig, err error) {
	text := c.body
	if !s.world.underIzar(slot) {
		published := new(gloas.BuilderConfig)
		if err := decode(c.body, c.hasSSZ(), published); err != nil {
			return config, err
		}
		if text, err = json.Marshal(published); err != nil {
			return config, err
		}
	}
	err = json.Unmarshal(text, &config)
	return config, err
}

// readMarket reads a request's builder configuration, and records its auths.
// A builder that refuses its auth just does not bid. As on a real node, the client hears nothing of that.
func (s *server) readMarket(c *call, q duty.Query) (Market, error) {
	config, err := s.readBuilderConfig(c, q.Slot)
	if err != nil {
		return Market{}, badRequest(fmt.Errorf("the builder configuration: %w", err))
	}
	market := Market{Gossip: &Terms{MinBidGwei: config.MinBid, BoostPercent: config.Boost}, Direct: map[builders.Builder]Terms{}}
	var auths []extra
	for _, entry := range config.Builders {
		if entry == nil {
			continue
		}
		auth, err := s.network.Read(ethspec.BuilderAuth, entry.Auth)
		if err != nil {
			return Market{}, badRequest(err)
		}
		auth.Validator = q.Proposer
		builder, flaw := s.askBuilder(entry.URL, auth, q)
		auths = append(auths, extra{Extra: auth, signed: entry.Auth, at: s.start.Add(c.view.at), flaw: flaw})
		if flaw == "" && (len(entry.Keys) == 0 || slices.Contains(entry.Keys, s.builderKey(builder, q.Slot))) {
			market.Direct[builder] = Terms{MinBidGwei: entry.MinBid, MaxPaymentGwei: entry.MaxPayment, BoostPercent: entry.Boost}
		}
	}
	return market, s.recorder.receive(func(q *inbox) { q.extras = append(q.extras, auths...) })
}

// askBuilder returns the builder at an entry's URL, or else why no builder answers.
func (s *server) askBuilder(url string, auth ethspec.Extra, q duty.Query) (builders.Builder, string) {
	for b := range builders.Thief {
		if url != b.URL() {
			continue
		}
		if !b.Answers(auth.BuilderURL) || auth.Slot != q.Slot {
			return b, "it is for another builder or slot"
		}
		if !s.network.ClaimOf(auth, s.registry.keys(q.Proposer)).True() {
			return b, "the signature is not the proposer's"
		}
		return b, ""
	}
	return 0, "no builder has that URL"
}

func (s *server) cachedEnvelope(c *call) error {
	slot, err := c.number("slot")
	if err != nil {
		return err
	}
	var root duty.Root
	if err := root.UnmarshalText([]byte(c.request.PathValue("block"))); err != nil {
		return badRequest(err)
	}
	contents := s.proposals.cached(c.view, root)
	if contents == nil || duty.Slot(slot) != c.view.slot {
		return &apiError{Code: http.StatusNotFound, Message: "the node has not built that block in the current slot"}
	}
	fork := s.forkName(c.view.slot)
	c.Header().Set(versionHeader, fork)
	if err := s.checkAccepted(c, c.view.slot); err != nil {
		return err
	}
	if fork == ethspec.Izar {
		return c.sendEncoded(heze.Wrap(builders.IzarEnvelope(contents.ExecutionPayloadEnvelope)), nil)
	}
	return c.sendEncoded(builders.FormsOf(s.network, contents).Envelope, object{"version": fork})
}

// offersOf returns the most that each operator's node could have earned with a slot's proposal.
// The chain knows only a validator's first members, and a resharing can give it any others.
func (s *server) offersOf(proposal duty.Duty) []record.Offer {
	if s.Cluster.Validator(proposal.Validator) == nil || !s.world.underGloas(proposal.Slot) {
		return nil
	}
	s.proposals.mu.Lock()
	defer s.proposals.mu.Unlock()
	var offers []record.Offer
	for id := uint32(1); id <= uint32(s.Plan.Operators); id++ {
		at, asked := s.proposals.asked[nodeSlot{id, proposal.Slot}]
		if !asked {
			at = s.world.Start(proposal.Slot)
		}
		best := s.world.View(id, at).BestOffer(proposal.Slot, s.world.PoolsMarket())
		offers = append(offers, record.Offer{
			Slot:     proposal.Slot,
			Operator: id,
			AtMS:     s.start.Add(at).UnixMilli(),
			Gwei:     best.Gwei + best.PaymentGwei,
		})
	}
	return offers
}
