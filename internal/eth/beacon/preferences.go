package beacon

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// From Gloas on, Prysm and Teku know whom a block is to pay only from its proposer preferences. A node forgets those when
// it restarts, and gossip does not bring them again. So we keep them, and give them to each node that may have missed any.

const preferencesPath = "/eth/v1/validator/proposer_preferences"

// keptPreferences are the signed preferences of the coming proposals.
type keptPreferences struct {
	mu     sync.Mutex
	bySlot map[duty.Slot]duty.Signed
}

// keep holds on to the first preferences of a proposal, as gossip does. After a reorg, those are other ones.
func (k *keptPreferences) keep(s duty.Signed) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.bySlot == nil {
		k.bySlot = map[duty.Slot]duty.Signed{}
	}
	first, has := k.bySlot[s.Duty.ProposalSlot]
	if !has || first.Duty.DependentRoot != s.Duty.DependentRoot || first.Duty.Validator != s.Duty.Validator {
		k.bySlot[s.Duty.ProposalSlot] = s
	}
}

// after returns those of later slots, the soonest first, and forgets the rest.
func (k *keptPreferences) after(present duty.Slot) []duty.Signed {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.bySlot, func(slot duty.Slot, _ duty.Signed) bool { return slot <= present })
	return slices.SortedFunc(maps.Values(k.bySlot), func(a, b duty.Signed) int {
		return cmp.Compare(a.Duty.ProposalSlot, b.Duty.ProposalSlot)
	})
}

// owePreferences has a node sent all kept preferences, until it takes them or has refused them a few times.
// A node that has only just started may not know their dependent root yet.
func (n *node) owePreferences() { n.update(func(h *health) { h.preferenceTries = mostRepeats }) }

// preferenceRepeater returns repeatPreferences as a job, whose requests outlive it but not Follow.
func (f *follower) preferenceRepeater(following context.Context) func(context.Context) error {
	return func(context.Context) error {
		f.repeatPreferences(following)
		return nil // a node that fails is reported by its stream
	}
}

// repeatPreferences runs in each slot, and whenever a node comes back.
func (f *follower) repeatPreferences(ctx context.Context) {
	present, _ := f.chain.SlotAt(f.now())
	kept := f.client.preferences.after(present)
	for _, n := range f.client.nodes() {
		var tries int
		n.update(func(h *health) {
			if h.admitted && !h.outOfSync {
				tries, h.preferenceTries = h.preferenceTries, 0
			}
		})
		if tries == 0 || len(kept) == 0 {
			continue
		}
		f.workers.Go(func() { // so that a node that hangs holds no other up
			ctx, cancel := context.WithTimeout(ctx, f.timeout)
			defer cancel()
			if err := f.sendPreferences(ctx, n, kept); err != nil {
				if refusedWith(err, http.StatusBadRequest) {
					tries--
				}
				n.update(func(h *health) { h.preferenceTries = max(h.preferenceTries, tries) })
			}
		})
	}
}

// sendPreferences makes a request for each, since their forks may differ, and a node may refuse a list whole.
func (f *follower) sendPreferences(ctx context.Context, n *node, all []duty.Signed) (failure error) {
	for _, s := range all {
		path, item := itemFor(s)
		fork := f.chain.ForkAt(f.chain.EpochOf(s.Duty.ProposalSlot)).Name
		if err := n.post(ctx, request{path: path, fork: fork, body: encode([]any{item})}); !saysItHas(err) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}
