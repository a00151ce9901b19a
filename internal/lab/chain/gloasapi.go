package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

var errBeforeGloas = &apiError{Code: http.StatusBadRequest, Message: "that is before the Gloas fork"}

// gloasRoutes are those that a node has only if its chain has a Gloas fork. Any other node is an old one.
func (s *server) gloasRoutes() map[string]func(*call) error {
	return map[string]func(*call) error{
		"GET /eth/v2/validator/duties/proposer/{epoch}":                    s.proposerDutiesV2,
		"POST /eth/v1/validator/duties/ptc/{epoch}":                        s.payloadDuties,
		"GET /eth/v1/validator/payload_attestation_data":                   s.payloadAttestationData,
		"POST /eth/v1/beacon/pool/payload_attestations":                    s.submitList(ethspec.PayloadAttestation),
		"POST /eth/v1/validator/proposer_preferences":                      s.submitList(ethspec.Preferences),
		"POST /eth/v4/validator/blocks/{slot}":                             s.produceGloasBlock,
		"GET /eth/v1/validator/execution_payload_envelopes/{slot}/{block}": s.cachedEnvelope,
		"POST /eth/v1/beacon/execution_payload_envelopes":                  s.repeatable(s.submitEnvelope, envelopeAgain),
		"GET /eth/v1/beacon/execution_payload_envelopes/{block}":           s.importedEnvelope,
		"POST /eth/v1/beacon/states/{state}/builders":                      s.listBuilders,
		"GET /eth/v1/beacon/states/{state}/builder_pending_payments":       s.pendingPayments,
		"GET /eth/v1/beacon/states/{state}/builder_pending_withdrawals":    s.noDebts,
		"POST /eth/v1/validator/builder_preferences":                       s.tellBuilders,
	}
}

// untilGloas serves an endpoint that the Beacon API lets a node remove at the fork.
func (s *server) untilGloas(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		switch retired := c.view.dialect().retired; {
		case !s.world.underGloas(c.view.slot) || retired == stillServed:
			return serve(c)
		case retired == ignored:
			return nil
		}
		return &apiError{Code: http.StatusGone, Message: "since Gloas, send proposer preferences instead"}
	}
}

func (c *call) checkLookahead(e duty.Epoch) error {
	if e > c.view.epoch()+1 {
		return badRequest(fmt.Errorf("epoch %d is later than the next one", e))
	}
	return nil
}

// proposerDutiesV2 gives the duties of the first version, but with the root that the epoch's attesters depend on.
func (s *server) proposerDutiesV2(c *call) error {
	number, err := c.number("epoch")
	if err != nil {
		return err
	}
	epoch := duty.Epoch(number)
	if err := c.checkLookahead(epoch); err != nil {
		return err
	}
	duties, bait := c.view.ProposerDuties(epoch)
	s.countBait(bait)
	return c.sendDuties(duty.KindAttestation, epoch, s.describeDuties(duties))
}

// payloadDuties knows no committee until the fork has come, since the fork itself puts them into the state.
func (s *server) payloadDuties(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	if !s.world.underGloas(min(s.world.firstSlotOf(epoch), c.view.slot)) {
		return errBeforeGloas
	}
	if err := c.checkLookahead(epoch); err != nil {
		return err
	}
	return c.sendDuties(duty.KindPayloadAttestation, epoch, s.describeDuties(c.view.PayloadDuties(epoch, validators)))
}

func (s *server) payloadAttestationData(c *call) error {
	number, err := c.number("slot")
	if err != nil {
		return err
	}
	slot := duty.Slot(number)
	if !s.world.underGloas(slot) {
		return errBeforeGloas
	}
	if slot != c.view.slot {
		return badRequest(fmt.Errorf("slot %d is not the current slot, %d", slot, c.view.slot))
	}
	if c.view.HoldsPayloadAttestation(slot) {
		return &apiError{Code: http.StatusServiceUnavailable, Message: "the data may still change"}
	}
	data := c.view.AnswerPayloadAttestation(slot)
	if data == nil {
		c.WriteHeader(http.StatusNoContent)
		return nil
	}
	if c.view.dialect().untimedPayloads {
		data.PayloadPresent = c.view.hasPayload(c.view.ancestor(slot))
	}
	fork := s.forkName(slot)
	if c.view.dialect().votesAsGloas {
		fork = ethspec.Gloas
	}
	c.Header().Set(versionHeader, fork)
	return c.sendEncoded(data, object{"version": fork})
}

// sendEncoded sends data as SSZ if the client asks for that, and else as JSON among some other fields.
func (c *call) sendEncoded(data interface{ MarshalSSZ() ([]byte, error) }, fields object) error {
	if !c.wantsSSZ() {
		fields["data"] = data
		return sendJSON(c, fields)
	}
	encoded, err := data.MarshalSSZ()
	if err == nil {
		send(c, contentSSZ, encoded)
	}
	return err
}

func (c *call) namesFork(name string) bool {
	return strings.EqualFold(c.request.Header.Get(versionHeader), name)
}

// checkGloasHeader passes a request that names Gloas or a later fork. Its slot must still be held against that fork.
func (c *call) checkGloasHeader() error {
	if !c.namesFork(ethspec.Gloas) && !c.namesFork(ethspec.Heze) && !c.namesFork(ethspec.Izar) {
		return badRequest(fmt.Errorf("%s must be %s, %s or %s", versionHeader, ethspec.Gloas, ethspec.Heze, ethspec.Izar))
	}
	return nil
}

// submitList takes payload attestations or preferences. Like a real node, it keeps the good ones of a bad list.
func (s *server) submitList(kind ethspec.Kind) func(*call) error {
	return func(c *call) error {
		if err := c.checkGloasHeader(); err != nil {
			return err
		}
		list, err := c.signedList(kind)
		if err != nil {
			return badRequest(err)
		}
		var extras []extra
		refusal := &apiError{Code: http.StatusBadRequest, Message: "some messages failed validation"}
		for i, signed := range list {
			e, err := s.network.Read(kind, signed)
			if err != nil {
				refusal.Failures = append(refusal.Failures, failure{i, err.Error()})
				continue
			}
			flaw := s.gossipFlaw(c.view, e)
			if err := s.checkVersion(c, e.Slot); flaw == "" && err != nil {
				flaw = err.Error()
			}
			if flaw != "" {
				refusal.Failures = append(refusal.Failures, failure{i, flaw})
			}
			extras = append(extras, extra{Extra: e, signed: signed, at: s.start.Add(c.view.at), flaw: flaw})
		}
		err = s.recorder.receive(func(q *inbox) { q.extras = append(q.extras, extras...) })
		if err == nil && refusal.Failures != nil {
			return refusal
		}
		return err
	}
}

func (c *call) signedList(kind ethspec.Kind) (list []json.RawMessage, err error) {
	if c.hasSSZ() && kind == ethspec.Preferences && c.namesFork(ethspec.Izar) {
		return ethspec.IzarPreferencesFromSSZ(c.body)
	}
	if c.hasSSZ() {
		return ethspec.ListFromSSZ(kind, c.body)
	}
	err = json.Unmarshal(c.body, &list)
	return list, err
}

// gossipFlaw returns why a node does not pass on a payload attestation or preferences, or "".
// A payload attestation's signature and seat are checked later, with the rest of its slot.
func (s *server) gossipFlaw(view View, e ethspec.Extra) string {
	if !s.world.underGloas(e.Slot) {
		return "its slot is before the Gloas fork"
	}
	if e.Kind == ethspec.Preferences {
		return s.hearPreferences(view, e)
	}
	if e.Slot != view.slot {
		return "its slot is not the current one"
	}
	if own := view.PayloadAttestation(e.Slot); own == nil || duty.Root(own.BeaconBlockRoot) != e.Head {
		return "the node has no such block in that slot"
	}
	return ""
}

// listBuilders answers for every state as for the head.
func (s *server) listBuilders(c *call) error {
	if !s.world.underGloas(c.view.headSlot()) {
		return errBeforeGloas
	}
	var filter struct{ IDs, Statuses []string }
	if len(c.body) > 0 && json.Unmarshal(c.body, &filter) != nil {
		return badRequest(errors.New("give ids and statuses as lists of strings"))
	}
	data := []object{}
	for b := range builders.Count {
		index := fmt.Sprint(uint64(b))
		key := s.builderKey(b, c.view.slot)
		named := slices.Contains(filter.IDs, index) || slices.Contains(filter.IDs, key)
		if len(filter.IDs) > 0 && !named || len(filter.Statuses) > 0 && !slices.Contains(filter.Statuses, "active") {
			continue
		}
		data = append(data, object{"index": index, "status": "active", "builder": object{
			"pubkey":             key,
			"version":            "0",
			"execution_address":  duty.Address(builderAddress),
			"balance":            fmt.Sprint(uint64(builders.BalanceGwei)),
			"deposit_epoch":      "0",
			"withdrawable_epoch": fmt.Sprint(ethspec.Never),
		}})
	}
	return c.sendState(data)
}
