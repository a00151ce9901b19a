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
	Listings(ctx context.Context, keys []tbls.PublicKey, izarKeys map[tbls.PublicKey]xmss.PublicKey) (map[tbls.PublicKey]Listing, error)
}

// Asked are the validators whose income is wanted. Each has been activated.
type Asked struct {
	Indices      []duty.ValidatorIndex
	FeeRecipient func(duty.ValidatorIndex) duty.Address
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
	reader := income.Reader{Node: node, Executions: executions}
	return NewKeeper(dir, p.State().Pool, &nodes{reader, draftsIn(dir), map[tbls.PublicKey]*beacon.ValidatorState{}})
}

func draftsIn(dir string) string { return filepath.Join(dir, "drafts") }

type nodes struct {
	income.Reader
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
	n.FeeRecipient, n.Lives = asked.FeeRecipient, make(map[duty.ValidatorIndex]income.Life, len(asked.Indices))
	for _, index := range asked.Indices {
		n.Lives[index] = income.Life{Activation: epoch}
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
	found, err := n.Node.Validators(ctx, keys)
	if err != nil {
		return nil, err
	}
	chain, err := n.Node.Chain(ctx)
	if err != nil {
		return nil, err
	}
	izar, hasCome := izarSince(chain)
	if hasCome && izar > 0 {
		n.addFromBeforeIzar(ctx, chain.FirstSlot(izar)-1, keys, found)
	}
	keyOf := make(map[duty.ValidatorIndex]tbls.PublicKey, len(found))
	indices := make([]duty.ValidatorIndex, 0, len(found))
	for key, state := range found {
		keyOf[state.Index], indices = key, append(indices, state.Index)
	}
	accounts, err := n.Node.Accounts(ctx, indices)
	if err != nil {
		return nil, err
	}
	listings := make(map[tbls.PublicKey]Listing, len(found))
	for _, account := range accounts {
		key, isOurs := keyOf[account.Index]
		if listed := account.Validator.PublicKey; isOurs && (listed.UnderIzar() || tbls.PublicKey(listed) == key) {
			listings[key] = Listing{account.Index, account.Validator.Activation}
		}
	}
	if len(listings) != len(found) {
		return nil, fmt.Errorf("the beacon node gave %d of %d validators' accounts", len(listings), len(found))
	}
	if hasCome && len(listings) < len(keys) {
		return listings, ErrUnnamed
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
