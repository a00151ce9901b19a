package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// maxDutyBytes is the room in an answer for each validator: a few duties of some 260 bytes.
const maxDutyBytes = 1 << 10

// indicesAtOnce bounds a request for duties, or with fee recipients.
// One answer for 200,000 validators would take 200 MiB to read.
const indicesAtOnce = 8192

// listID names one list of duties.
type listID struct {
	kind  duty.Kind
	epoch duty.Epoch
}

// dutyList is a list of duties, which holds for as long as the block it depends on stays in the chain.
type dutyList struct {
	dependentRoot duty.Root
	duties        []duty.Duty
	misnamed      []tbls.PublicKey // ours, to whose index the node gives another key
	syncSubnets   []object         // the subscriptions that a sync committee's list calls for
}

// dutySource fetches the duties of one set of validators.
type dutySource struct {
	client *Client
	chain  *duty.Chain
	*validatorSet
}

// assignment is an entry in any list of duties.
type assignment struct {
	PublicKey  listedKey           `json:"pubkey"`
	Validator  duty.ValidatorIndex `json:"validator_index,string"`
	Slot       duty.Slot           `json:"slot,string"`
	Committee  uint64              `json:"committee_index,string"`
	Length     uint64              `json:"committee_length,string"`
	Committees uint64              `json:"committees_at_slot,string"`
	SyncPlaces []string            `json:"validator_sync_committee_indices"`
}

// fetch returns a list of duties. timeout is the longest that a node may be silent.
func (s dutySource) fetch(ctx context.Context, id listID, timeout time.Duration) (dutyList, error) {
	first, last := s.chain.FirstSlot(id.epoch), s.chain.FirstSlot(id.epoch+1)-1
	if id.kind != duty.KindSyncMessage || (id.epoch+1)%s.chain.SyncPeriod != 0 || s.chain.RulesIn(id.epoch+1).HashBased {
		return s.fetchSlots(ctx, id, first, last, timeout)
	}
	// A sync message goes into the next slot's block, so a period's last one is the next committee's.
	list, err := s.fetchSlots(ctx, id, first, last-1, timeout)
	if err != nil {
		return dutyList{}, err
	}
	next, err := s.fetchSlots(ctx, listID{id.kind, id.epoch + 1}, last, last, timeout)
	return dutyList{
		duties:      append(list.duties, next.duties...),
		syncSubnets: append(list.syncSubnets, next.syncSubnets...),
		misnamed:    list.misnamed,
	}, err
}

func (s dutySource) fetchSlots(
	ctx context.Context, id listID, first, last duty.Slot, timeout time.Duration,
) (dutyList, error) {
	parts := slices.Collect(slices.Chunk(s.indices, indicesAtOnce))
	if id.kind == duty.KindProposal || len(parts) == 0 {
		parts = [][]duty.ValidatorIndex{s.indices}
	}
	return askPatiently(ctx, s.client, func(ctx context.Context, n *node) (whole dutyList, _ error) {
		for i, asked := range parts {
			r := request{path: s.pathOf(id), timeout: timeout}
			if id.kind != duty.KindProposal {
				r.body = encode(numbers(asked))
				r.limit = maxAnswer + maxDutyBytes*int64(len(asked))
			}
			body, _, err := n.call(ctx, r)
			if err != nil {
				return dutyList{}, err
			}
			part, err := s.only(asked).parse(id, first, last, body)
			if err == nil && i > 0 && part.dependentRoot != whole.dependentRoot {
				err = errors.New("the duties changed between two parts of their list")
			}
			if err != nil {
				return dutyList{}, n.failed(r, err)
			}
			whole.dependentRoot = part.dependentRoot
			if i == 0 && len(parts) > 1 && len(part.duties) > 0 { // appending alone would leave four times the list as garbage
				whole.duties = make([]duty.Duty, 0, min(len(part.duties)*len(parts)*9/8, max(len(part.duties), len(s.indices))))
			}
			whole.duties = append(whole.duties, part.duties...)
			whole.misnamed = append(whole.misnamed, part.misnamed...)
			whole.syncSubnets = append(whole.syncSubnets, part.syncSubnets...)
		}
		return whole, nil
	})
}

// only returns a source that takes the duties of some of its validators, and of no others.
func (s dutySource) only(indices []duty.ValidatorIndex) dutySource {
	s.validatorSet = setOf(indices, s.find)
	return s
}

func (s dutySource) pathOf(id listID) string {
	version := 1
	if id.needsPreferences(s.chain) {
		version = 2 // the first version names another dependent root than the preferences need
	}
	return dutiesPath(version, id.kind, id.epoch)
}

func dutiesPath(version int, kind duty.Kind, epoch duty.Epoch) string {
	roles := map[duty.Kind]string{
		duty.KindAttestation:        "attester",
		duty.KindProposal:           "proposer",
		duty.KindSyncMessage:        "sync",
		duty.KindPayloadAttestation: "ptc",
	}
	return fmt.Sprintf("/eth/v%d/validator/duties/%s/%d", version, roles[kind], epoch)
}

// needsPreferences reports whether the list is of proposers that sign preferences.
func (id listID) needsPreferences(chain *duty.Chain) bool {
	return id.kind == duty.KindProposal && chain.RulesIn(id.epoch).Has(duty.KindProposerPreferences)
}

// parse returns the duties of s.indices in some slots, each once. A validator may have
// several: a reorg can ask it twice, and only the signer knows whether that is safe.
func (s dutySource) parse(id listID, first, last duty.Slot, body []byte) (dutyList, error) {
	var answer struct {
		DependentRoot duty.Root `json:"dependent_root"`
		Data          []assignment
	}
	if err := sparsejson.Check(body, sparsejson.Objects); err != nil {
		return dutyList{}, err
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return dutyList{}, err
	}
	if answer.Data == nil {
		return dutyList{}, errNoData
	}
	list := dutyList{dependentRoot: answer.DependentRoot}
	type turn struct {
		slot      duty.Slot
		validator duty.ValidatorIndex
	}
	seen := make(map[turn]bool, min(len(answer.Data), len(s.indices)))
	if id.kind == duty.KindAttestation {
		list.duties = slices.Grow(list.duties, min(len(answer.Data), len(s.indices)))
	}
	for _, a := range answer.Data {
		v := s.find(a.Validator)
		_, ours := slices.BinarySearch(s.indices, a.Validator)
		owed := duty.Duty{Kind: id.kind, Slot: a.Slot, Validator: a.Validator}
		if id.kind == duty.KindSyncMessage {
			owed.Slot = first
		}
		switch {
		case id.kind != duty.KindSyncMessage && (a.Slot < first || a.Slot > last):
			return dutyList{}, fmt.Errorf("slot %d is not in epoch %d", a.Slot, id.epoch)
		case !ours && id.kind != duty.KindProposal:
			return dutyList{}, fmt.Errorf("validator %d was not asked for", a.Validator)
		case ours && !a.PublicKey.mayName(v):
			list.misnamed = append(list.misnamed, v.PublicKey)
			continue
		case !ours || seen[turn{owed.Slot, owed.Validator}]:
			continue
		}
		seen[turn{owed.Slot, owed.Validator}] = true
		if id.kind != duty.KindSyncMessage {
			owed.CommitteeIndex, owed.CommitteeLength, owed.CommitteesAtSlot = a.Committee, a.Length, a.Committees
			list.duties = append(list.duties, owed)
		} else if err := s.addSyncMember(&list, id.epoch, owed, last, a.SyncPlaces); err != nil {
			return dutyList{}, err
		}
	}
	return list, nil
}

// addSyncMember adds a duty for each slot from owed's to the last.
func (s dutySource) addSyncMember(
	list *dutyList, epoch duty.Epoch, owed duty.Duty, last duty.Slot, places []string,
) error {
	size, period := s.chain.SyncCommitteeSize, s.chain.SyncPeriod
	for _, text := range places {
		place, err := strconv.ParseUint(text, 10, 64)
		if err != nil || place >= size {
			return fmt.Errorf("the sync committee has no place %.20q", text)
		}
		owed.Subnets |= 1 << (place * duty.SyncSubnets / size)
	}
	if owed.Subnets == 0 {
		return nil
	}
	for ; owed.Slot <= last; owed.Slot++ {
		list.duties = append(list.duties, owed)
	}
	list.syncSubnets = append(list.syncSubnets, object{
		"validator_index":        number(owed.Validator),
		"sync_committee_indices": places,
		"until_epoch":            number((epoch/period + 1) * period),
	})
	return nil
}

// announce has every node find peers on the subnets where a list's duties will be published.
func (s dutySource) announce(ctx context.Context, list dutyList, now duty.Slot) error {
	if len(list.syncSubnets) > 0 {
		return s.client.post(ctx, request{
			path: syncSubscriptionsPath, body: encode(list.syncSubnets),
		})
	}
	if s.chain.AggregatorsPerCommittee == 0 {
		return nil
	}
	for some := range slices.Chunk(list.duties, indicesAtOnce) {
		ahead := slices.DeleteFunc(slices.Clone(some), func(d duty.Duty) bool {
			return d.Kind != duty.KindAttestation || d.Slot < now || !s.chain.Aggregates(d.Slot)
		})
		if len(ahead) == 0 {
			continue
		}
		if err := s.client.post(ctx, subscription(ahead, false)); err != nil {
			return err
		}
	}
	return nil
}
