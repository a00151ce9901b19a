package chain

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

const maxRequest = 64 << 20

// call is a request to one operator's beacon node, at the moment when the node takes it up.
type call struct {
	http.ResponseWriter
	request *http.Request
	body    []byte
	view    View
	reached time.Time // when its last byte came
}

func (s *server) beaconRoutes() map[string]func(*call) error {
	return map[string]func(*call) error{
		"GET /eth/v1/beacon/genesis":                             s.genesis,
		"GET /eth/v1/config/spec":                                s.spec,
		"GET /eth/v1/config/fork_schedule":                       s.forkSchedule,
		"GET /eth/v1/node/syncing":                               syncing,
		"GET /eth/v1/node/health":                                health,
		"GET /eth/v1/node/version":                               version,
		"GET /eth/v1/beacon/states/{state}/finality_checkpoints": s.finality,
		"GET /eth/v1/beacon/states/{state}/committees":           s.beaconCommittee,
		"GET /eth/v1/beacon/states/{state}/sync_committees":      s.syncCommittee,
		"GET /eth/v1/beacon/states/{state}/pending_deposits":     s.untilIzar(s.pendingDeposits),
		"GET /eth/v2/debug/beacon/states/{state}":                s.debugState,
		"GET /eth/v1/beacon/states/{state}/fork":                 s.stateFork,
		"GET /eth/v1/beacon/states/{state}/validators":           s.validators,
		"POST /eth/v1/beacon/states/{state}/validators":          s.validators,
		"POST /eth/v1/beacon/states/{state}/validator_balances":  s.validatorBalances,
		"GET /eth/v1/beacon/states/{state}/validators/{id}":      s.validator,
		"POST /eth/v1/validator/liveness/{epoch}":                s.liveness,
		"POST /eth/v1/beacon/rewards/attestations/{epoch}":       s.attestationRewards,
		"GET /eth/v1/beacon/rewards/blocks/{block}":              s.blockRewards,
		"POST /eth/v1/beacon/rewards/sync_committee/{block}":     s.syncRewards,
		"GET /eth/v2/beacon/blocks/{block}":                      s.pastBidBlock,
		"GET /eth/v1/beacon/blinded_blocks/{block}":              s.pastBlindedBlock,
		"POST /eth/v1/beacon/pool/voluntary_exits":               s.untilIzar(s.submitExit),
		"GET /eth/v1/beacon/pool/voluntary_exits":                s.untilIzar(pooledExits),
		"POST /eth/v1/validator/prepare_beacon_proposer":         s.untilGloas(s.prepareProposers),
		"GET /eth/v1/events":                                     s.events,
		"POST /eth/v1/validator/duties/attester/{epoch}":         s.attesterDuties,
		"GET /eth/v1/validator/duties/proposer/{epoch}":          s.proposerDuties,
		"GET /eth/v1/validator/attestation_data":                 s.attestationData,
		"GET /eth/v3/validator/blocks/{slot}":                    s.produceBlock,
		"POST /eth/v2/beacon/pool/attestations":                  s.submitAttestations,
		"POST /eth/v2/beacon/blinded_blocks":                     s.repeatable(s.submitBlindedBlock, blockAgain),
		"POST /eth/v1/validator/register_validator":              s.untilGloas(s.submitExtras(ethspec.Registration)),
		"POST /eth/v1/validator/beacon_committee_subscriptions":  s.subscribeAttesters,
		"GET /eth/v2/validator/aggregate_attestation":            s.untilIzar(s.aggregate),
		"POST /eth/v2/validator/aggregate_and_proofs":            s.submitExtras(ethspec.Aggregate),
		"POST /eth/v1/validator/duties/sync/{epoch}":             s.untilIzar(s.syncDuties),
		"POST /eth/v1/validator/sync_committee_subscriptions":    s.subscribeSyncMembers,
		"GET /eth/v1/beacon/blocks/{block}/root":                 s.blockRoot,
		"GET /eth/v1/beacon/headers/{block}":                     s.blockHeader,
		"POST /eth/v1/beacon/pool/sync_committees":               s.submitExtras(ethspec.SyncMessage),
		"GET /eth/v1/validator/sync_committee_contribution":      s.untilIzar(s.contribution),
		"POST /eth/v1/validator/contribution_and_proofs":         s.submitExtras(ethspec.Contribution),
		"POST /eth/v2/beacon/blocks":                             s.repeatable(s.submitBlock, blockAgain),

		"GET /eth/v1/beacon/states/{state}/pending_partial_withdrawals": s.pendingWithdrawals,
		"GET /eth/v1/beacon/states/{state}/pending_consolidations":      s.pendingConsolidations,
		"GET /eth/v1/beacon/states/{state}/proposer_lookahead":          s.proposerLookahead,
	}
}

func (s *server) routeBeaconAPI(mux *http.ServeMux) {
	routes := s.beaconRoutes()
	if s.Plan.HasGloas() {
		maps.Copy(routes, s.gloasRoutes())
	}
	for route, serve := range routes {
		mux.Handle(route, s.node(serve))
		mux.Handle(strings.Replace(route, " ", " /operators/{operator}", 1), s.node(serve))
	}
}

// node hands a request to the operator's beacon node. One that is down holds it until it is back.
// A path that names no operator leads to node 0, which no fault touches.
// Package http gives every response a Date header, from the true clock.
func (s *server) node(serve func(*call) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		operator, err := strconv.ParseUint(cmp.Or(r.PathValue("operator"), "0"), 10, 32)
		if err != nil || operator > uint64(s.Plan.Operators) {
			return &apiError{Code: http.StatusNotFound, Message: "no such operator"}
		}
		if !s.hasStarted() {
			return &apiError{Code: http.StatusNotFound, Message: "chain genesis info is not yet known"}
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
		if err != nil {
			return badRequest(err)
		}
		reached := reachedAt(r)
		view, err := s.whenUp(r.Context(), uint32(operator), s.takenUp(uint32(operator)))
		if err != nil {
			return err
		}
		if s.Plan.HasIzar() {
			s.catchUp()
		}
		c := &call{w, r, body, view, reached}
		if slot, named := c.stateSlot(); named && !s.hasState(view, slot) {
			return errNoState
		}
		return serve(c)
	}
}

// takenUp returns when a node takes up a request that comes now, unless it is down then.
func (s *server) takenUp(operator uint32) time.Duration {
	view := s.world.View(operator, s.now())
	return view.at + view.Slowness()
}

// whenUp waits for a moment, and then for as long as the operator's node is down. It returns what the node then shows.
func (s *server) whenUp(ctx context.Context, operator uint32, earliest time.Duration) (View, error) {
	for {
		view := s.world.View(operator, s.now())
		if view.Down() {
			earliest = max(earliest, view.NextChange())
		}
		if view.at >= earliest {
			return view, nil
		}
		if !s.sleepUntil(ctx, earliest) {
			return view, ctx.Err()
		}
	}
}

func (c *call) sendData(data any) error { return sendJSON(c, object{"data": data}) }

func (c *call) sendState(data any) error {
	return sendJSON(c, object{"execution_optimistic": c.view.optimistic(), "finalized": false, "data": data})
}

// list reads a query parameter that may be repeated, or hold several values between commas.
func (c *call) list(name string) []string {
	return strings.FieldsFunc(strings.Join(c.request.URL.Query()[name], ","), func(r rune) bool { return r == ',' })
}

// epochAndValidators reads a request with an epoch in its path, and a list of indices as its body.
func (c *call) epochAndValidators() (duty.Epoch, []duty.ValidatorIndex, error) {
	epoch, err := c.number("epoch")
	if err != nil {
		return 0, nil, err
	}
	var texts []string
	if err := json.Unmarshal(c.body, &texts); err != nil {
		return 0, nil, badRequest(err)
	}
	validators := make([]duty.ValidatorIndex, len(texts))
	for i, text := range texts {
		index, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, nil, badRequest(err)
		}
		validators[i] = duty.ValidatorIndex(index)
	}
	return duty.Epoch(epoch), validators, nil
}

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

func (s *server) countBait(bait bool) {
	if bait {
		s.baits.Add(1)
	}
}

type proposerDuty struct {
	PublicKey record.Hex          `json:"pubkey"`
	Validator duty.ValidatorIndex `json:"validator_index,string"`
	Slot      duty.Slot           `json:"slot,string"`
}

type attesterDuty struct {
	proposerDuty
	Committee  uint64 `json:"committee_index,string"`
	Committees uint64 `json:"committees_at_slot,string"`
	Length     uint64 `json:"committee_length,string"`
	Position   uint64 `json:"validator_committee_index,string"`
}

func (s *server) attesterDuties(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	duties, bait := c.view.AttesterDuties(epoch, validators)
	s.countBait(bait)
	data := make([]attesterDuty, len(duties))
	for i, d := range duties {
		position := s.world.draw(s.world.shuffleOf(d.Slot, c.view.at)).position(d.Validator)
		data[i] = attesterDuty{s.proposerDuty(d), d.CommitteeIndex, d.CommitteesAtSlot, d.CommitteeLength, uint64(position) % d.CommitteeLength} // a bait mixes two draws
	}
	return c.sendDuties(duty.KindAttestation, epoch, data)
}

func (s *server) proposerDuties(c *call) error {
	epoch, err := c.number("epoch")
	if err != nil {
		return err
	}
	if s.hasPruned(c.view, s.world.firstSlotOf(duty.Epoch(epoch))) {
		return errNoState
	}
	duties, bait := c.view.ProposerDuties(duty.Epoch(epoch))
	s.countBait(bait)
	return c.sendDuties(duty.KindProposal, duty.Epoch(epoch), s.describeDuties(duties))
}

// describeDuties gives each duty's validator and slot, which is all there is to a proposal or a payload attestation.
func (s *server) describeDuties(duties []duty.Duty) []proposerDuty {
	data := make([]proposerDuty, len(duties))
	for i, d := range duties {
		data[i] = s.proposerDuty(d)
	}
	return data
}

func (s *server) proposerDuty(d duty.Duty) proposerDuty {
	return proposerDuty{s.keyIn(s.world.epochOf(d.Slot), d.Validator), d.Validator, d.Slot}
}

func (c *call) sendDuties(kind duty.Kind, e duty.Epoch, data any) error {
	return sendJSON(c, object{"dependent_root": c.view.DependentRoot(kind, e), "execution_optimistic": c.view.optimistic(), "data": data})
}

func (s *server) attestationData(c *call) error {
	slot, err := c.number("slot")
	if err != nil {
		return err
	}
	if c.view.dialect().needsCommitteeIndex && !c.request.URL.Query().Has("committee_index") {
		return &apiError{Code: http.StatusBadRequest, Message: "BAD_REQUEST: invalid query"}
	}
	data, bait := c.view.AnswerAttestation(duty.Slot(slot))
	s.countBait(bait)
	return c.sendData(data)
}
