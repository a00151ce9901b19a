package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Registry is what the chain says of the pool's validators. It never changes.
type Registry struct {
	Read     time.Time // zero if it never was
	Problem  string    // why the last reading failed; the accounts are then those of an earlier one
	Head     duty.Slot
	Accounts map[tbls.PublicKey]*Account // nil for a key that was looked up, and has no account
	Deposits DepositQueue
	// SyncSeats has those that have exited or been slashed, and still sit in a sync committee.
	SyncSeats map[duty.ValidatorIndex]bool

	stops map[tbls.PublicKey]duty.Epoch // see Roster.stopsAfter
}

// signsFor is false from the epoch in which a key's stop takes effect.
func (r *Registry) signsFor(key tbls.PublicKey, epoch duty.Epoch) bool {
	end, isStopped := r.stops[key]
	return !isStopped || epoch < end
}

// Account is as much of a validator's entry in the head state as the watch needs.
type Account struct {
	Index            duty.ValidatorIndex
	Status           beacon.ValidatorStatus
	Gwei             uint64
	Activation, Exit duty.Epoch
	Slashed          bool
}

func accountOf(a *beacon.Account) *Account {
	return &Account{a.Index, unique.Make(a.Status).Value(), a.Gwei, a.Validator.Activation, a.Validator.Exit, a.Validator.Slashed}
}

var errNoNode = errors.New("no beacon node is named")

// chainReader follows the registry, and our blocks. It serves one goroutine.
type chainReader struct {
	node    *beacon.Client // may be nil
	history *History

	last      Registry
	wholeFrom duty.Epoch // every account is read again once the head is in this epoch
	headers   *beacon.History
	proposals map[duty.Epoch][]duty.Duty
}

// read returns the registry as it is now, or else the last one with a Problem.
func (c *chainReader) read(ctx context.Context, r *Roster, patience time.Duration) *Registry {
	if err := c.update(ctx, r, patience); err != nil {
		c.last.Problem = err.Error()
	}
	return new(c.last)
}

func (c *chainReader) update(ctx context.Context, r *Roster, patience time.Duration) error {
	chain, err := c.checkNode(ctx, patience)
	if err != nil {
		return err
	}
	slot, begun := chain.SlotAt(time.Now())
	first := max(chain.EpochOf(slot), 2) - 2
	blocks := []beacon.Header{{}}
	if c.headers == nil {
		c.headers = c.node.History()
	}
	if begun {
		blocks, err = c.headers.Since(ctx, max(1, chain.FirstSlot(first)))
		if err != nil {
			return err
		}
	}
	head := blocks[0].Slot
	if head+duty.Slot(chain.SlotsPerEpoch) < slot {
		return fmt.Errorf("the beacon node's head is of slot %d, and this is slot %d", head, slot)
	}
	stops := r.stopsAfter(max(first, 1) - 1) // an epoch's votes are counted two epochs later, by a head that may lag
	accounts, err := c.readAccounts(ctx, slices.AppendSeq(r.keys(), maps.Keys(stops)), chain.EpochOf(head))
	if err != nil {
		return err
	}
	deposits := readDepositQueue(ctx, c.node, accounts, chain.EpochOf(head), chain.GenesisForkVersion, c.last.Deposits)
	var ended []duty.ValidatorIndex
	for _, account := range accounts {
		if account != nil && account.Status.MayOweSyncMessages() {
			ended = append(ended, account.Index)
		}
	}
	seats, _ := c.node.SyncSeats(ctx, chain, chain.EpochOf(head), ended) // which has them all, if the node does not tell
	c.last = Registry{Read: time.Now(), Head: head, Accounts: accounts, Deposits: deposits, SyncSeats: seats, stops: stops}
	c.countBlocks(ctx, chain, first, blocks)
	return nil
}

// checkNode fails unless some node is on our network, and in sync.
func (c *chainReader) checkNode(ctx context.Context, patience time.Duration) (*duty.Chain, error) {
	if c.node == nil {
		return nil, errNoNode
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	chain, err := c.node.Chain(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := c.node.CurrentSlot(ctx); err != nil {
		return nil, err
	}
	nodes := c.node.Health()
	if !slices.ContainsFunc(nodes, beacon.Health.Usable) {
		return nil, fmt.Errorf("beacon node %s: %s", nodes[0].Address, nodes[0].Cause())
	}
	return chain, nil
}

// readAccounts reads every account once an epoch: that is 20 MB for 40,000 validators.
// Within an epoch a block can only slash a validator or begin its exit, so only those two statuses are asked for.
func (c *chainReader) readAccounts(
	ctx context.Context, keys []tbls.PublicKey, epoch duty.Epoch,
) (map[tbls.PublicKey]*Account, error) {
	const mostAwaited = 500 // keys with no deposit that are worth a request in every slot
	whole := epoch >= c.wholeFrom
	accounts := make(map[tbls.PublicKey]*Account, len(keys))
	unread := make([]tbls.PublicKey, 0, max(0, len(keys)-len(c.last.Accounts)))
	var awaited []tbls.PublicKey
	var known []duty.ValidatorIndex
	keyOf := map[duty.ValidatorIndex]tbls.PublicKey{}
	for _, key := range keys {
		account, read := c.last.Accounts[key]
		if read {
			accounts[key] = account
		}
		switch {
		case account != nil:
			known, keyOf[account.Index] = append(known, account.Index), key
		case read:
			awaited = append(awaited, key)
		default:
			unread = append(unread, key)
		}
	}
	if whole || len(awaited) <= mostAwaited {
		unread = append(unread, awaited...)
	}
	err := c.node.AccountsByKey(ctx, unread, func(key tbls.PublicKey, a *beacon.Account) { accounts[key] = accountOf(a) })
	if err != nil {
		return nil, err
	}
	if len(awaited) == 0 && len(accounts) == len(keys) {
		unread = nil
	}
	unread = slices.DeleteFunc(unread, func(key tbls.PublicKey) bool { return accounts[key] != nil })
	for _, key := range unread {
		accounts[key] = nil
	}
	found, err := c.node.Validators(ctx, unread) // under Izar only this finds them
	if err != nil {
		return nil, err
	}
	var wanted []duty.ValidatorIndex
	for key, state := range found {
		wanted, keyOf[state.Index] = append(wanted, state.Index), key
	}
	if whole {
		wanted = append(wanted, known...)
		known = nil
	}
	fresh, err := c.node.Accounts(ctx, wanted)
	if err != nil {
		return nil, err
	}
	if len(fresh) != len(wanted) {
		c.last.Accounts = nil // a reorganisation may have changed an index, so all keys are looked up again
		return nil, fmt.Errorf("the beacon node gave %d accounts of %d", len(fresh), len(wanted))
	}
	leaving, err := c.node.Accounts(ctx, known, "active_exiting", "active_slashed", "exited_slashed")
	if err != nil {
		return nil, err
	}
	for _, account := range slices.Concat(fresh, leaving) {
		key, ours := keyOf[account.Index]
		if listed := account.Validator.PublicKey; !ours || !listed.UnderIzar() && tbls.PublicKey(listed) != key {
			c.last.Accounts = nil
			return nil, fmt.Errorf("the beacon node gave validator %d, which is not the pool's", account.Index)
		}
		accounts[key] = accountOf(&account)
	}
	c.wholeFrom = epoch + 1
	return accounts, nil
}

// countBlocks judges each proposal that the head has passed, from the epoch first on.
// It does so anew in each slot, since a block may be orphaned. An epoch whose proposers the node will not name has no count.
func (c *chainReader) countBlocks(ctx context.Context, chain *duty.Chain, first duty.Epoch, blocks []beacon.Header) {
	head := blocks[0].Slot
	if c.proposals == nil {
		c.proposals = map[duty.Epoch][]duty.Duty{}
	}
	maps.DeleteFunc(c.proposals, func(epoch duty.Epoch, _ []duty.Duty) bool { return epoch < first })
	ours := sync.OnceValue(c.last.byIndex)
	for epoch := first; epoch <= chain.EpochOf(head); epoch++ {
		owed, err := c.proposalsIn(ctx, chain, epoch, ours)
		if err != nil {
			continue
		}
		rechecking, cancel := withReplayLimit(ctx, chain)
		c.headers.Recheck(rechecking, blocks, owed)
		cancel()
		count := new(Blocks)
		for _, d := range owed {
			switch fate := beacon.FateOf(d, blocks); {
			case d.Slot == 0 || d.Slot > head || len(c.last.stops) > 0 && !c.last.signsFor(ours().lookUp(d.Validator).PublicKey, epoch):
			case fate == beacon.Missed:
				count.Missed = append(count.Missed, MissedBlock{Slot: d.Slot, Validator: d.Validator})
			case fate == beacon.Proposed:
				count.Proposed++
			case d.Slot < head:
				count.Unjudged++
			}
		}
		c.history.update(epoch, func(e *Epoch) { e.Blocks = count })
	}
}

// indexed has the validators that have accounts. It sorts no keys, since only the few that propose are looked for.
type indexed struct {
	keys            []tbls.PublicKey
	indices, sorted []duty.ValidatorIndex
}

func (x indexed) lookUp(index duty.ValidatorIndex) beacon.FollowedValidator {
	if at := slices.Index(x.indices, index); at >= 0 {
		return beacon.FollowedValidator{Index: index, PublicKey: x.keys[at]}
	}
	return beacon.FollowedValidator{}
}

func (r *Registry) byIndex() indexed {
	keys, indices := make([]tbls.PublicKey, 0, len(r.Accounts)), make([]duty.ValidatorIndex, 0, len(r.Accounts))
	for key, account := range r.Accounts {
		if account != nil {
			keys, indices = append(keys, key), append(indices, account.Index)
		}
	}
	return indexed{keys, indices, slices.Sorted(slices.Values(indices))}
}

func (c *chainReader) proposalsIn(ctx context.Context, chain *duty.Chain, epoch duty.Epoch, index func() indexed) ([]duty.Duty, error) {
	if owed, known := c.proposals[epoch]; known {
		return owed, nil
	}
	ours := index()
	ctx, cancel := withReplayLimit(ctx, chain)
	defer cancel()
	owed, err := c.node.Proposals(ctx, chain, epoch, ours.sorted, ours.lookUp)
	if err == nil {
		c.proposals[epoch] = owed
	}
	return owed, err
}

// withReplayLimit is for a question for which a node may have to replay a state. That must not hold up the next reading.
func withReplayLimit(ctx context.Context, chain *duty.Chain) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, max(chain.SlotLength/4, time.Second))
}
