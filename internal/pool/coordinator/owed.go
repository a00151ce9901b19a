package coordinator

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file says which keys are owed their first deposit.

func (p *Pool) notes() (*folder.Notes, error) {
	if p.folder.ReadOnly() {
		return p.folder.NotesBy(p.State().HotKey.Key)
	}
	return p.folder.Notes()
}

func (c *command) openLedger() error {
	if c.ledger != nil {
		return nil
	}
	notes, err := c.notes()
	if err == nil {
		c.ledger, err = deposits.OpenLedger(c.folder, notes)
	}
	return err
}

func takesDeposit(v *validator) bool { return v.HasSeats() && v.CheckFirstDeposit() == nil }

// withoutDeposit returns those of some validators of whose first deposit neither the folder nor the chain knows.
// If the beacon node cannot tell, the keys stay in the list, and signDeposits then marks them as perhaps sent.
func (c *command) withoutDeposit(validators []*validator) ([]*validator, error) {
	unwritten, err := c.unwritten(filter(validators, func(v *validator) bool {
		return takesDeposit(v) && !planner.IsNeverCertified(c.keys[v.ValidatorID])
	}))
	unstaked, _ := c.unstaked(unwritten)
	return unstaked, err
}

// unwritten returns those of some validators that are generated keys, and whose deposit we have not written.
// It reads the files of deposits only if the notes leave that open.
func (c *command) unwritten(validators []*validator) ([]*validator, error) {
	validators = filter(validators, func(v *validator) bool { return v.HasSeats() && !v.Imported() })
	if len(validators) == 0 {
		return nil, nil
	}
	notes, err := c.notes()
	if err != nil {
		return nil, err
	}
	validators = filter(validators, func(v *validator) bool { return !notes.HasDeposit(v.PublicKey) && c.mayFund(v) })
	if len(validators) == 0 {
		return nil, nil
	}
	if err := c.openLedger(); err != nil {
		return nil, err
	}
	return filter(validators, func(v *validator) bool { return c.isUnwritten(v, c.keys[v.ValidatorID]) }), nil
}

// isUnwritten takes the validator's survey, or nil. A row with no seal may be from an earlier hot key. It counts once
// the members have found the key on the chain.
func (c *command) isUnwritten(v *validator, k *survey.Key) bool {
	return !c.ledger.Written(v.PublicKey) && (!c.ledger.MayBeWritten(v.PublicKey) || k == nil || !k.IsOnChain())
}

// unstaked returns those of some validators that are neither in the chain's registry nor in its queue of deposits.
// Only the chain can say that, since a snapshot of the disk puts all of the folder's own records back.
// With an error, the list has every validator that the node has not shown as staked.
func (c *command) unstaked(validators []*validator) ([]*validator, error) {
	validators, err := c.unregistered(validators)
	if err != nil || len(validators) == 0 {
		return validators, err
	}
	queued, err := c.Beacon.SignedDeposits(c.ctx, keysOf(validators), c.Definition().Network.GenesisForkVersion)
	if err != nil {
		return validators, err
	}
	// A deposit may have gone from the queue to the registry between the two answers.
	return c.unregistered(filter(validators, func(v *validator) bool { return !queued[v.PublicKey] }))
}

func (c *command) unregistered(validators []*validator) ([]*validator, error) {
	if len(validators) == 0 {
		return nil, nil
	}
	onChain, err := c.OnChain(c.ctx, keysOf(validators))
	return filter(validators, func(v *validator) bool { return onChain[v.PublicKey].Status == "" }), err
}

// writeDeposits gives each order its own files. An order is the command's plan or request, or else one mandate to create.
func (c *command) writeDeposits(signed []deposits.Signed, outcome *report.Outcome) error {
	orders := map[manifest.Digest]int{}
	for _, key := range c.planned {
		orders[manifest.TryGroup(key.ValidatorID)] = math.MaxInt
	}
	if c.options.request == "" && slices.ContainsFunc(signed, func(s deposits.Signed) bool { return orders[manifest.TryGroup(s.ValidatorID)] == 0 }) {
		for event, err := range c.Events() {
			if err != nil {
				return err
			}
			if event.Void != nil {
				continue
			}
			for _, key := range newKeysIn(event.Entry) { // the first mandate counts, since one that exchanges a member may span orders
				group := manifest.TryGroup(key.ValidatorID)
				orders[group] = cmp.Or(orders[group], int(event.After.Records))
			}
		}
	}
	for i := range signed {
		signed[i].Order = orders[manifest.TryGroup(signed[i].ValidatorID)]
	}
	return c.ledger.Write(signed, c.recipient(), outcome)
}

func (c *command) recipient() deposits.Recipient {
	fundable := sync.OnceValue(func() map[tbls.PublicKey]bool {
		keys := map[tbls.PublicKey]bool{}
		for v := range c.State().Validators() {
			keys[v.PublicKey] = keys[v.PublicKey] || c.mayFund(v)
		}
		return keys
	})
	return deposits.Recipient{Batch: c.options.batch, Gets: func(keys []tbls.PublicKey) bool {
		return slices.ContainsFunc(keys, func(key tbls.PublicKey) bool { return fundable()[key] })
	}}
}

func firstDeposits(validators []*validator) (messages []deposit.Message) {
	for _, v := range validators {
		messages = append(messages, deposit.Message{PublicKey: v.PublicKey, Credentials: v.Credentials, Gwei: v.Gwei})
	}
	return messages
}
