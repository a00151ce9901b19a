package accounts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// Chain is what a Keeper reads. All but Listings are as in [income.Reader].
type Chain interface {
	Unsettled(context.Context) (duty.Epoch, error)
	Draft(context.Context, map[duty.ValidatorIndex]income.Life) error
	Read(context.Context, duty.Epoch, Asked) (*income.Epoch, error)
	Forget(duty.Epoch)
	// Listings leaves out the keys that the chain does not know. Since Izar, it then returns the others with ErrUnnamed.
	// izarKeys has further names under which the chain may know them.
	// A key whose index the nodes dispute is listed as not activated, with [income.ErrDisputed].
	Listings(ctx context.Context, keys []tbls.PublicKey, izarKeys map[tbls.PublicKey]xmss.PublicKey) (map[tbls.PublicKey]Listing, error)
}

// Asked are the validators whose income is wanted. Each has been activated.
type Asked struct {
	Indices      []duty.ValidatorIndex
	FeeRecipient func(duty.ValidatorIndex) duty.Address
	HasHad       func(duty.ValidatorIndex, duty.Address) bool // as its fee recipient, then or earlier
}

// Listing is a validator's place in the chain's registry.
type Listing struct {
	Index      duty.ValidatorIndex `codec:"1,index"`            // the validator's
	Activation duty.Epoch          `codec:"2,activation_epoch"` // its first
}

// Open returns a Keeper that reads a pool's own nodes. The beacon client may be nil.
func Open(dir string, p *coordinator.Pool, node *beacon.Client) *Keeper {
	executions := slices.DeleteFunc(slices.Clone(p.Executions), func(c *execution.Client) bool { return c == p.Execution })
	if p.Execution != nil {
		executions = slices.Insert(executions, 0, p.Execution) // it has answered
	}
	reader := &income.Reader{Node: node, Executions: executions}
	return NewKeeper(dir, p.State().Pool, &nodes{reader, draftsIn(dir), map[tbls.PublicKey]*beacon.ValidatorState{}})
}

func draftsIn(dir string) string { return filepath.Join(dir, "drafts") }

type nodes struct {
	*income.Reader
	draftsDir  string
	beforeIzar map[tbls.PublicKey]*beacon.ValidatorState // the keys that we have asked about; nil if one was not found
}

// Unsettled is the first call of each pass, and no other follows its failure.
func (n *nodes) Unsettled(ctx context.Context) (_ duty.Epoch, err error) {
	if n.Node == nil {
		return 0, errors.New("no beacon node is named")
	}
	if n.Drafts, err = disk.OS(n.draftsDir); err != nil {
		return 0, err
	}
	return n.Reader.Unsettled(ctx)
}

func (n *nodes) Draft(ctx context.Context, lives map[duty.ValidatorIndex]income.Life) error {
	n.Lives = lives
	return n.Reader.Draft(ctx, slices.Collect(maps.Keys(lives)))
}

func (n *nodes) Read(ctx context.Context, epoch duty.Epoch, asked Asked) (*income.Epoch, error) {
	n.Lives = make(map[duty.ValidatorIndex]income.Life, len(asked.Indices))
	for _, index := range asked.Indices {
		n.Lives[index] = income.Life{
			Activation:   epoch,
			FeeRecipient: func(duty.Epoch) duty.Address { return asked.FeeRecipient(index) },
			HasHad:       func(account duty.Address) bool { return asked.HasHad(index, account) },
		}
	}
	return n.Reader.Read(ctx, epoch, asked.Indices)
}

func (n *nodes) Listings(
	ctx context.Context, keys []tbls.PublicKey, izarKeys map[tbls.PublicKey]xmss.PublicKey,
) (map[tbls.PublicKey]Listing, error) {
	if izarKeys != nil {
		n.Node.UseHeldIzarKeys(func(key tbls.PublicKey) *xmss.PublicKey {
			if name := izarKeys[key]; name != (xmss.PublicKey{}) {
				return &name
			}
			return nil
		})
	}
	pasts, err := n.Current(ctx)
	if err != nil {
		return nil, err
	}
	var failures []error
	lists := make([]map[tbls.PublicKey]Listing, len(pasts))
	for i, past := range pasts {
		if lists[i], err = n.listingsOf(ctx, past, keys); err != nil {
			failures = append(failures, err)
		}
	}
	all, disputed, dispute := merge(pasts, lists)
	if dispute != nil {
		for i, past := range pasts {
			if mixesUpKeys(ctx, past, disputed, lists[i]) {
				lists[i], failures = nil, append(failures, fmt.Errorf("beacon node %s mixes up the validators' keys", past.Name()))
			}
		}
		all, _, dispute = merge(pasts, lists)
	}
	if len(failures) == len(pasts) {
		return nil, errors.Join(failures...)
	}
	if _, hasCome := izarSince(pasts[0].Chain()); dispute == nil && hasCome && len(all) < len(keys) {
		return all, ErrUnnamed
	}
	return all, dispute
}

// merge joins the nodes' listings, and returns the keys whose indices they dispute. Of two activations it takes the
// earlier: that only says from when to ask, and each epoch's own reading shows whether the validator was active in it.
func merge(
	pasts []beacon.Past, lists []map[tbls.PublicKey]Listing,
) (all map[tbls.PublicKey]Listing, disputed map[tbls.PublicKey]bool, dispute error) {
	all, disputed = map[tbls.PublicKey]Listing{}, map[tbls.PublicKey]bool{}
	for i, listings := range lists {
		for key, its := range listings {
			switch others, isListed := all[key]; {
			case disputed[key]:
			case !isListed || others.Activation == notActivated:
				all[key] = its
			case its.Index == others.Index:
				all[key] = Listing{its.Index, min(its.Activation, others.Activation)}
			case its.Activation != notActivated:
				dispute = income.Disputed(fmt.Sprintf("%s lists %v as %+v, and another as %+v", pasts[i].Name(), key, its, others))
				all[key], disputed[key] = Listing{others.Index, notActivated}, true
			}
		}
	}
	return all, disputed, dispute
}

// mixesUpKeys reports whether a node, asked for one of some keys alone, gives another validator than it has listed.
func mixesUpKeys(ctx context.Context, past beacon.Past, keys map[tbls.PublicKey]bool, listed map[tbls.PublicKey]Listing) bool {
	const mostAsked = 16
	return slices.ContainsFunc(slices.Collect(maps.Keys(keys))[:min(len(keys), mostAsked)], func(key tbls.PublicKey) bool {
		found, err := past.Validators(ctx, beacon.AtHead, []tbls.PublicKey{key})
		now, isFound := found[key]
		before, wasListed := listed[key]
		return errors.Is(err, beacon.ErrOtherValidator) || isFound && wasListed && now.Index != before.Index
	})
}

// notActivated is FAR_FUTURE_EPOCH.
const notActivated = ^duty.Epoch(0)

// listingsOf is Listings by one node's word.
func (n *nodes) listingsOf(ctx context.Context, past beacon.Past, keys []tbls.PublicKey) (map[tbls.PublicKey]Listing, error) {
	found, err := past.Validators(ctx, beacon.AtHead, keys)
	if err != nil {
		return nil, err
	}
	chain := past.Chain()
	if izar, hasCome := izarSince(chain); hasCome && izar > 0 {
		n.addFromBeforeIzar(ctx, chain.FirstSlot(izar)-1, keys, found)
	}
	keyOf := make(map[duty.ValidatorIndex]tbls.PublicKey, len(found))
	for key, state := range found {
		keyOf[state.Index] = key
	}
	accounts, err := past.Accounts(ctx, beacon.AtHead, slices.Sorted(maps.Keys(keyOf)))
	if err != nil {
		return nil, err
	}
	present, _ := chain.SlotAt(time.Now())
	listings := make(map[tbls.PublicKey]Listing, len(found))
	for _, account := range accounts {
		key, entry := keyOf[account.Index], &account.Validator
		if !entry.PublicKey.UnderIzar() && entry.Activation < entry.Eligibility {
			return nil, fmt.Errorf("beacon node %s has validator %d as active before it was eligible", past.Name(), account.Index)
		}
		if entry.Activation > chain.EpochOf(present) { // until it has come, sound nodes may differ
			entry.Activation = notActivated
		}
		if entry.PublicKey.UnderIzar() || tbls.PublicKey(entry.PublicKey) == key {
			listings[key] = Listing{account.Index, entry.Activation}
		}
	}
	if len(listings) != len(found) {
		return nil, fmt.Errorf("beacon node %s gave %d of %d validators' accounts", past.Name(), len(listings), len(found))
	}
	return listings, nil
}

// izarSince returns Izar's first epoch, if that has come.
func izarSince(chain *duty.Chain) (first duty.Epoch, hasCome bool) {
	slot, _ := chain.SlotAt(time.Now())
	present := chain.EpochOf(slot)
	first = duty.Epoch(sort.Search(int(present)+1, func(epoch int) bool {
		rules := chain.RulesIn(duty.Epoch(epoch))
		return rules != nil && rules.HashBased
	}))
	return first, first <= present
}

// addFromBeforeIzar looks for the keys that are not found yet in the last state that lists BLS keys. Most nodes have
// pruned it, and the others take long to load it. So we ask about a key again only if some node has failed to answer.
func (n *nodes) addFromBeforeIzar(
	ctx context.Context, slot duty.Slot, keys []tbls.PublicKey, found map[tbls.PublicKey]beacon.ValidatorState,
) {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	unasked := slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool {
		_, isFound := found[key]
		_, isAsked := n.beforeIzar[key]
		return isFound || isAsked
	})
	var states map[tbls.PublicKey]beacon.ValidatorState
	isAnswered := true
	for _, past := range n.Node.Pasts() {
		var err error
		if states, err = past.Validators(ctx, slot, unasked); err == nil {
			isAnswered = true
			break
		}
		isAnswered = isAnswered && errors.Is(err, beacon.ErrNoHistory)
	}
	for _, key := range unasked {
		if state, isFound := states[key]; isFound {
			n.beforeIzar[key] = &state
		} else if isAnswered {
			n.beforeIzar[key] = nil
		}
	}
	for _, key := range keys {
		if state := n.beforeIzar[key]; state != nil {
			found[key] = *state
		}
	}
}
