package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

const maxRequest = 64 << 20

// call is a request to one operator's beacon node, at the moment when the node takes it up.
type call struct {
	http.ResponseWriter
	request *http.Request
	body    []byte
	view    View
}

func (s *server) routeBeaconAPI(mux *http.ServeMux) {
	for route, serve := range map[string]func(*call) error{
		"GET /eth/v1/beacon/genesis":                     s.genesis,
		"GET /eth/v1/config/spec":                        s.spec,
		"GET /eth/v1/config/fork_schedule":               s.forkSchedule,
		"GET /eth/v1/node/syncing":                       syncing,
		"GET /eth/v1/node/version":                       version,
		"GET /eth/v1/events":                             s.events,
		"POST /eth/v1/validator/duties/attester/{epoch}": s.attesterDuties,
		"GET /eth/v1/validator/duties/proposer/{epoch}":  s.proposerDuties,
		"GET /eth/v1/validator/attestation_data":         s.attestationData,
		"GET /eth/v3/validator/blocks/{slot}":            s.produceBlock,
		"POST /eth/v2/beacon/pool/attestations":          s.submitAttestations,
		"POST /eth/v2/beacon/blocks":                     s.submitBlock,
	} {
		mux.Handle(strings.Replace(route, " ", " /operators/{operator}", 1), s.node(serve))
	}
}

// node hands a request to the operator's beacon node. One that is down holds it until it is back.
func (s *server) node(serve func(*call) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		operator, err := strconv.ParseUint(r.PathValue("operator"), 10, 32)
		if err != nil || operator == 0 || operator > uint64(s.Plan.Operators) {
			return &problem{http.StatusNotFound, "no such operator"}
		}
		if !s.hasStarted() {
			return &problem{http.StatusNotFound, "chain genesis info is not yet known"}
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
		if err != nil {
			return badRequest(err)
		}
		for {
			view := s.world.View(uint32(operator), s.now())
			if !view.Down() {
				return serve(&call{w, r, body, view})
			}
			if !s.sleepUntil(r.Context(), view.NextChange()) {
				return r.Context().Err()
			}
		}
	}
}

func (c *call) sendData(data any) error { return sendJSON(c, object{"data": data}) }

// number reads a slot or an epoch from the path or the query.
func (c *call) number(name string) (uint64, error) {
	text := c.request.PathValue(name)
	if text == "" {
		text = c.request.URL.Query().Get(name)
	}
	n, err := strconv.ParseUint(text, 10, 28) // keeps its time within a Duration
	if err != nil {
		return 0, badRequest(fmt.Errorf("%s: %w", name, err))
	}
	return n, nil
}

func (s *server) count(bait bool) {
	if bait {
		s.baits.Add(1)
	}
}

func (s *server) genesis(c *call) error {
	return c.sendData(object{
		"genesis_time":            fmt.Sprint(s.chain.Genesis.Unix()),
		"genesis_validators_root": s.chain.GenesisValidatorsRoot,
		"genesis_fork_version":    s.chain.GenesisForkVersion,
	})
}

func (s *server) spec(c *call) error {
	return c.sendData(object{
		"CONFIG_NAME":            "splitkey-devnet",
		"PRESET_BASE":            "mainnet",
		"SLOT_DURATION_MS":       fmt.Sprint(s.Plan.SlotMS),
		"SECONDS_PER_SLOT":       fmt.Sprint(max(s.Plan.SlotMS/1000, 1)),
		"SLOTS_PER_EPOCH":        fmt.Sprint(s.Plan.SlotsPerEpoch),
		"GENESIS_FORK_VERSION":   s.chain.GenesisForkVersion,
		"CAPELLA_FORK_VERSION":   s.chain.CapellaVersion,
		"FULU_FORK_VERSION":      s.chain.GenesisForkVersion,
		"FULU_FORK_EPOCH":        "0",
		"DOMAIN_BEACON_PROPOSER": "0x00000000",
		"DOMAIN_BEACON_ATTESTER": "0x01000000",
		"DOMAIN_RANDAO":          "0x02000000",
	})
}

func (s *server) forkSchedule(c *call) error {
	return c.sendData([]object{{"previous_version": s.chain.GenesisForkVersion, "current_version": s.chain.GenesisForkVersion, "epoch": "0"}})
}

func syncing(c *call) error {
	head := c.view.headSlot()
	return c.sendData(object{
		"head_slot":     fmt.Sprint(head),
		"sync_distance": fmt.Sprint(c.view.slot - head),
		"is_syncing":    false,
		"is_optimistic": false,
		"el_offline":    false,
	})
}

func version(c *call) error { return c.sendData(object{"version": "splitkey-devnet"}) }

// events streams changes of the head. Like a real node, it says nothing of the head that it had at the start.
func (s *server) events(c *call) error {
	topics := strings.Split(strings.Join(c.request.URL.Query()["topics"], ","), ",")
	if !slices.Contains(topics, "head") {
		return badRequest(errors.New("the only topic is head"))
	}
	c.Header().Set("Content-Type", "text/event-stream")
	stream := http.NewResponseController(c.ResponseWriter)
	view, announced := c.view, c.view.Head()
	for stream.Flush() == nil && s.sleepUntil(c.request.Context(), view.NextChange()) {
		view = s.world.View(view.operator, s.now())
		if head := view.Head(); head != announced && !view.Down() {
			data, err := json.Marshal(head)
			if err != nil {
				return err
			}
			_, _ = fmt.Fprintf(c, "event: head\ndata: %s\n\n", data) // Flush reports a failure
			announced = head
		}
	}
	return nil
}

type proposerDuty struct {
	PublicKey bls.PublicKey       `json:"pubkey"`
	Validator duty.ValidatorIndex `json:"validator_index,string"`
	Slot      duty.Slot           `json:"slot,string"`
}

// attesterDuty's length and position only serve aggregation, which is not simulated: they are merely in range.
type attesterDuty struct {
	proposerDuty
	Committee  uint64 `json:"committee_index,string"`
	Committees uint64 `json:"committees_at_slot,string"`
	Length     uint64 `json:"committee_length,string"`
	Position   uint64 `json:"validator_committee_index,string"`
}

func (s *server) attesterDuties(c *call) error {
	epoch, err := c.number("epoch")
	if err != nil {
		return err
	}
	var indices []string
	if err := json.Unmarshal(c.body, &indices); err != nil {
		return badRequest(err)
	}
	validators := make([]duty.ValidatorIndex, len(indices))
	for i, text := range indices {
		index, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return badRequest(err)
		}
		validators[i] = duty.ValidatorIndex(index)
	}
	duties, bait := c.view.AttesterDuties(duty.Epoch(epoch), validators)
	s.count(bait)
	committees := s.world.committeesPerSlot()
	length := uint64(len(s.Plan.Committees))/s.chain.SlotsPerEpoch/committees + 1
	data := make([]attesterDuty, len(duties))
	for i, d := range duties {
		data[i] = attesterDuty{s.proposerDuty(d), d.CommitteeIndex, committees, length, uint64(d.Validator) % length}
	}
	return c.sendDuties(duty.KindAttestation, duty.Epoch(epoch), data)
}

func (s *server) proposerDuties(c *call) error {
	epoch, err := c.number("epoch")
	if err != nil {
		return err
	}
	duties, bait := c.view.ProposerDuties(duty.Epoch(epoch))
	s.count(bait)
	data := make([]proposerDuty, len(duties))
	for i, d := range duties {
		data[i] = s.proposerDuty(d)
	}
	return c.sendDuties(duty.KindProposal, duty.Epoch(epoch), data)
}

func (s *server) proposerDuty(d duty.Duty) proposerDuty {
	return proposerDuty{s.Cluster.Validator(d.Validator).PublicKey, d.Validator, d.Slot}
}

func (c *call) sendDuties(kind duty.Kind, e duty.Epoch, data any) error {
	return sendJSON(c, object{"dependent_root": c.view.DependentRoot(kind, e), "execution_optimistic": false, "data": data})
}

func (s *server) attestationData(c *call) error {
	slot, err := c.number("slot")
	if err != nil {
		return err
	}
	data, bait := c.view.Attestation(duty.Slot(slot))
	s.count(bait)
	return c.sendData(data)
}

func (s *server) produceBlock(c *call) error {
	q, err := s.blockQuery(c)
	if err != nil {
		return err
	}
	block, bait, err := c.view.Block(q)
	if err != nil {
		return err
	}
	s.count(bait)
	c.Header().Set(versionHeader, forkName)
	c.Header().Set("Eth-Execution-Payload-Blinded", "false")
	c.Header().Set("Eth-Execution-Payload-Value", "0")
	c.Header().Set("Eth-Consensus-Block-Value", "0")
	if strings.HasPrefix(c.request.Header.Get("Accept"), contentSSZ) {
		send(c, contentSSZ, block.Bytes())
		return nil
	}
	return sendJSON(c, object{
		"version":                   forkName,
		"execution_payload_blinded": false,
		"execution_payload_value":   "0",
		"consensus_block_value":     "0",
		"data":                      block.Contents(),
	})
}

// blockQuery checks that a request for a block comes with its proposer's RANDAO reveal.
func (s *server) blockQuery(c *call) (duty.Query, error) {
	slot, err := c.number("slot")
	if err != nil {
		return duty.Query{}, err
	}
	proposal, ours := s.world.proposal(duty.Slot(slot), c.view.at)
	if !ours {
		return duty.Query{}, badRequest(fmt.Errorf("none of our validators proposes in slot %d", slot))
	}
	var reveal bls.Signature
	if err := reveal.UnmarshalText([]byte(c.request.URL.Query().Get("randao_reveal"))); err != nil {
		return duty.Query{}, badRequest(fmt.Errorf("randao_reveal: %w", err))
	}
	proposer := s.Cluster.Validator(proposal.Validator)
	root := s.chain.SigningRoot(proposal.As(duty.KindReveal).OnlyMessage(s.chain, duty.Wishes{}))
	if !bls.Verify(proposer.PublicKey, bls.Hash(root[:]), reveal) {
		return duty.Query{}, badRequest(fmt.Errorf("randao_reveal is not that of validator %d", proposer.Index))
	}
	return duty.NewQuery(proposal, duty.Wishes{FeeRecipient: proposer.FeeRecipient}, reveal, duty.Root{}), nil
}
