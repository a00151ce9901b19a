package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// status returns a validator's status in the Beacon API.
func (s *server) status(v duty.ValidatorIndex, now duty.Epoch) string {
	activation, exit := s.activeEpochs(v, now)
	slashed := s.isSlashed(v)
	switch {
	case now < activation:
		return "pending_queued"
	case s.isPaidOut(v, now):
		return "withdrawal_done"
	case now >= s.withdrawableEpoch(v, now):
		return "withdrawal_possible"
	case now >= exit && slashed:
		return "exited_slashed"
	case now >= exit:
		return "exited_unslashed"
	case slashed:
		return "active_slashed"
	case exit != ethspec.Never:
		return "active_exiting"
	}
	return "active_ongoing"
}

func (s *server) describeValidator(c *call, v duty.ValidatorIndex) object {
	a, epoch := s.registry.account(v), c.stateEpoch()
	status := s.status(v, epoch)
	balance, slashed := s.balance(v, epoch), s.isSlashed(v)
	if slot, named := c.stateSlot(); named && slashed {
		slashed = s.slashedBy(v, epoch)
		balance -= min(s.finesUntil(v, slot), balance)
	}
	activation, exit := s.activeEpochs(v, epoch)
	if s.NewFounders {
		activation = max(activation, firstEpoch)
	}
	validator := object{
		"pubkey":                       s.keyIn(epoch, v),
		"withdrawal_credentials":       a.credentials,
		"effective_balance":            fmt.Sprint(s.effectiveBalance(v, epoch)),
		"slashed":                      slashed,
		"activation_eligibility_epoch": fmt.Sprint(max(activation, Lookahead) - Lookahead),
		"activation_epoch":             fmt.Sprint(activation),
		"exit_epoch":                   fmt.Sprint(exit),
		"withdrawable_epoch":           fmt.Sprint(s.withdrawableEpoch(v, epoch)),
	}
	if epoch >= s.world.IzarEpoch() {
		a.izarFields(validator)
	}
	return object{"index": fmt.Sprint(v), "balance": fmt.Sprint(balance), "status": status, "validator": validator}
}

// stateEpoch returns the epoch of the state that a request names. A root names the head's.
func (c *call) stateEpoch() duty.Epoch {
	if slot, named := c.stateSlot(); named {
		return c.view.world.epochOf(slot)
	}
	if c.request.PathValue("state") == "finalized" {
		return c.view.finalized()
	}
	return c.view.epoch()
}

func (s *server) validators(c *call) error {
	filter := struct{ IDs, Statuses []string }{c.list("id"), c.list("status")}
	if c.request.Method == http.MethodPost {
		if err := json.Unmarshal(c.body, &filter); err != nil {
			return badRequest(err)
		}
	}
	var asked []duty.ValidatorIndex
	for _, id := range filter.IDs {
		v, known, err := s.registry.findIn(c.stateEpoch() >= s.world.IzarEpoch(), id)
		if err != nil {
			return badRequest(err)
		}
		if known {
			asked = append(asked, v)
		}
	}
	if len(filter.IDs) == 0 {
		for v := range s.registry.size() {
			asked = append(asked, v)
		}
	}
	data := []object{}
	for _, v := range asked {
		status := s.status(v, c.stateEpoch())
		if len(filter.Statuses) == 0 || slices.ContainsFunc(filter.Statuses, func(want string) bool { return strings.HasPrefix(status, want) }) {
			data = append(data, s.describeValidator(c, v))
		}
	}
	return c.sendState(data)
}

func (s *server) validator(c *call) error {
	v, known, err := s.registry.findIn(c.stateEpoch() >= s.world.IzarEpoch(), c.request.PathValue("id"))
	if err != nil {
		return badRequest(err)
	} else if !known {
		return &apiError{Code: http.StatusNotFound, Message: "no such validator"}
	}
	return c.sendState(s.describeValidator(c, v))
}

func (s *server) liveness(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	if epoch > c.view.epoch() {
		return badRequest(fmt.Errorf("epoch %d has not begun", epoch))
	}
	data := make([]object, len(validators))
	for i, v := range validators {
		if v >= s.registry.size() {
			return badRequest(fmt.Errorf("there is no validator %d", v))
		}
		data[i] = object{"index": fmt.Sprint(v), "is_live": s.registry.hasDoppelganger(v, epoch) || s.recorder.voted(v, epoch)}
	}
	return c.sendData(data)
}

// submitExit does not make a validator serve 256 epochs first, as Ethereum does: see SHARD_COMMITTEE_PERIOD.
func (s *server) submitExit(c *call) error {
	var signed struct {
		Message struct {
			Epoch     duty.Epoch          `json:"epoch,string"`
			Validator duty.ValidatorIndex `json:"validator_index,string"`
		}
		Signature tbls.Signature
	}
	if err := json.Unmarshal(c.body, &signed); err != nil {
		return badRequest(err)
	}
	v, now := signed.Message.Validator, c.view.epoch()
	exit := ethspec.Pair(ethspec.Number(signed.Message.Epoch), ethspec.Number(v))
	root := ethspec.SigningRoot(ethspec.VoluntaryExit, ethspec.CapellaVersion, s.network.ValidatorsRoot, exit)
	if !(ethspec.Claim{Key: s.registry.key(v), Root: root, Signature: signed.Signature}).True() {
		return badRequest(errors.New("the signature is not that validator's, under the Capella fork version"))
	}
	if signed.Message.Epoch > now {
		return badRequest(fmt.Errorf("the exit is for epoch %d, and this is %d", signed.Message.Epoch, now))
	}
	if status := s.status(v, now); status != "active_ongoing" {
		return badRequest(fmt.Errorf("validator %d is %s", v, status))
	}
	s.world.active.leave(v, now+Lookahead)
	return nil
}
