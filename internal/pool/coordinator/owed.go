package coordinator

import (
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file says which keys are owed their first deposit.

func (c *command) notes() (*folder.Notes, error) {
	if c.folder.ReadOnly() {
		return c.folder.NotesBy(c.State().HotKey.Key)
	}
	return c.folder.Notes()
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

// withoutDeposit returns those of some validators of whose first deposit neither the folder nor the chain knows.
// If the beacon node cannot tell, the keys stay in the list, and signDeposits then marks them as perhaps sent.
func (c *command) withoutDeposit(validators []*validator) ([]*validator, error) {
	unwritten, err := c.unwritten(validators)
	unstaked, _ := c.unstaked(unwritten)
	return unstaked, err
}

// unwritten returns those of some validators that may get a first deposit, and whose deposit we have not written.
// It reads the files of deposits only if the notes leave that open.
func (c *command) unwritten(validators []*validator) ([]*validator, error) {
	validators = filter(validators, func(v *validator) bool { return v.HasSeats() && v.CheckFirstDeposit() == nil })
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
	queued, err := c.Beacon.QueuedDeposits(c.ctx)
	if err != nil {
		return validators, err
	}
	// A deposit may have gone from the queue to the registry between the two answers.
	validators, err = c.unregistered(filter(validators, func(v *validator) bool { return !queued[v.PublicKey] }))
	if err != nil {
		return validators, err
	}
	return validators, c.checkHeadIsRecent(c.ctx)
}

func (c *command) unregistered(validators []*validator) ([]*validator, error) {
	if len(validators) == 0 {
		return nil, nil
	}
	onChain, err := c.OnChain(c.ctx, keysOf(validators))
	return filter(validators, func(v *validator) bool { return onChain[v.PublicKey].Status == "" }), err
}
