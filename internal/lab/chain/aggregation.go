package chain

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// subscriptions holds the subnets that any node was asked to join. Votes reach every node all the same.
type subscriptions struct {
	mu          sync.Mutex
	aggregators map[duty.ValidatorIndex][]duty.Slot // the latest few
	syncUntil   map[duty.ValidatorIndex]duty.Epoch
}

// cover reports whether some node was asked to join the subnet that an extra needs.
func (s *subscriptions) cover(e ethspec.Extra, epoch duty.Epoch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.Kind == ethspec.Aggregate {
		return slices.Contains(s.aggregators[e.Validator], e.Slot)
	}
	return e.Kind != ethspec.Registration && epoch < s.syncUntil[e.Validator]
}

func (s *server) subscribeAttesters(c *call) error {
	var list []struct {
		Validator  duty.ValidatorIndex `json:"validator_index,string"`
		Slot       duty.Slot           `json:"slot,string"`
		Committee  uint64              `json:"committee_index,string"`
		Committees uint64              `json:"committees_at_slot,string"`
		Aggregator bool                `json:"is_aggregator"`
	}
	if err := json.Unmarshal(c.body, &list); err != nil {
		return badRequest(err)
	}
	s.subscribed.mu.Lock()
	defer s.subscribed.mu.Unlock()
	for _, sub := range list {
		if sub.Committee >= sub.Committees {
			return badRequest(fmt.Errorf("there is no committee %d among %d", sub.Committee, sub.Committees))
		}
		if sub.Aggregator {
			slots := slices.DeleteFunc(s.subscribed.aggregators[sub.Validator], func(old duty.Slot) bool { return old < c.view.slot || old == sub.Slot })
			s.subscribed.aggregators[sub.Validator] = append(slots, sub.Slot)
		}
	}
	return nil
}

func (s *server) subscribeSyncMembers(c *call) error {
	var list []struct {
		Validator duty.ValidatorIndex `json:"validator_index,string"`
		Until     duty.Epoch          `json:"until_epoch,string"`
	}
	if err := json.Unmarshal(c.body, &list); err != nil {
		return badRequest(err)
	}
	s.subscribed.mu.Lock()
	defer s.subscribed.mu.Unlock()
	for _, sub := range list {
		s.subscribed.syncUntil[sub.Validator] = max(s.subscribed.syncUntil[sub.Validator], sub.Until)
	}
	return nil
}

func (s *server) syncDuties(c *call) error {
	epoch, validators, err := c.epochAndValidators()
	if err != nil {
		return err
	}
	syncPositions, data := s.world.SyncPositions(epoch), []object{}
	for _, v := range validators {
		var positions []string
		for _, position := range slices.Sorted(slices.Values(syncPositions[v])) {
			positions = append(positions, fmt.Sprint(position))
		}
		if positions != nil {
			data = append(data, object{"pubkey": s.registry.key(v), "validator_index": fmt.Sprint(v), "validator_sync_committee_indices": positions})
		}
	}
	return sendJSON(c, object{"execution_optimistic": c.view.optimistic(), "data": data})
}

var errNoVotes = &apiError{Code: http.StatusNotFound, Message: "the node has no such votes"}

// aggregateQuery reads the request for an aggregate or a contribution.
func (c *call) aggregateQuery(committeeName, rootName string) (slot duty.Slot, committee uint64, root duty.Root, err error) {
	number, errSlot := c.number("slot")
	committee, errCommittee := c.number(committeeName)
	if err := root.UnmarshalText([]byte(c.request.URL.Query().Get(rootName))); err != nil {
		return 0, 0, root, badRequest(fmt.Errorf("%s: %w", rootName, err))
	}
	return duty.Slot(number), committee, root, cmp.Or(errSlot, errCommittee)
}

func (s *server) aggregate(c *call) error {
	slot, committee, root, err := c.aggregateQuery("committee_index", "attestation_data_root")
	if err != nil {
		return err
	}
	var sum *electra.Attestation
	if s.recorder.withVotePool(func(p *VotePool) { sum = p.Aggregate(c.view.operator, slot, committee, root) }); sum == nil {
		return errNoVotes
	}
	c.Header().Set(versionHeader, s.forkName(slot))
	return sendJSON(c, object{"version": s.forkName(slot), "data": sum})
}

func (s *server) contribution(c *call) error {
	slot, subnet, head, err := c.aggregateQuery("subcommittee_index", "beacon_block_root")
	if err != nil {
		return err
	}
	var sum *altair.SyncCommitteeContribution
	if s.recorder.withVotePool(func(p *VotePool) { sum = p.Contribution(c.view.operator, slot, subnet, head) }); sum == nil {
		return errNoVotes
	}
	return c.sendData(sum)
}

// submitExtras takes a list of one kind. Like attestations, they are verified later.
func (s *server) submitExtras(kind ethspec.Kind) func(*call) error {
	return func(c *call) error {
		if c.hasSSZ() {
			return errNotJSON
		}
		var list []json.RawMessage
		if err := json.Unmarshal(c.body, &list); err != nil {
			return badRequest(err)
		}
		extras := make([]extra, 0, len(list))
		for i, signed := range list {
			e, err := s.network.Read(kind, signed)
			if err == nil && kind == ethspec.Aggregate {
				err = s.checkVersion(c, e.Slot)
			}
			if err == nil && e.Slot > c.view.slot+1 {
				err = fmt.Errorf("slot %d is yet to come", e.Slot)
			}
			if err != nil {
				return badRequest(fmt.Errorf("%s %d: %w", kind, i, err))
			}
			if kind != ethspec.Registration || s.builder.register(e) {
				extras = append(extras, extra{
					Extra:      e,
					signed:     signed,
					at:         s.start.Add(c.view.at),
					subscribed: s.subscribed.cover(e, c.view.epoch()),
				})
			}
		}
		return s.recorder.receive(func(q *inbox) {
			if kind == ethspec.SyncMessage {
				q.syncMessages = append(q.syncMessages, extras...)
			} else {
				q.extras = append(q.extras, extras...)
			}
		})
	}
}
