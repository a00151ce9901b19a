package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func (c *command) newRunner() *keyjob.Runner {
	r := &keyjob.Runner{
		Folder: c.folder, Log: c.log, Sender: c.sender, Caller: c.Caller, Backer: c.backer,
		Without: c.options.Without, Pace: c.FirstBatch, Progress: c.Progress,
		AtOnce: c.AtOnce, Retire: c.signDeposits, ManyBatches: c.keepConnections,
	}
	return r.Begin(c.silent)
}

// backer returns what shows the members that the command is no thief's, or nil.
func (c *command) backer() *mandate.Backer {
	if !c.HasQuorum() {
		return c.draftsBacker
	}
	backer := mandate.NewBacker()
	for _, key := range c.signingKeys() {
		backer.Sign(key, c.State().LastMandate)
	}
	return backer
}

// finish waits for the command's switches, unless it has failed already. In any case it publishes what is done.
func (c *command) finish(r *keyjob.Runner, err error) (*report.Outcome, error) {
	if err == nil {
		err = c.await(r)
	}
	return c.conclude(r, err)
}

// conclude writes the deposits and the cluster file, and sums the command up. It waits for nothing.
func (c *command) conclude(r *keyjob.Runner, err error) (*report.Outcome, error) {
	c.Progress("saving", 0, len(r.Jobs()))
	_ = c.folder.NoteTenures(r.Begun) // the next survey of those keys notes them too
	unsigned := c.signDeposits(filter(r.Jobs(), func(j *keyjob.Job) bool { return j.Certificate != nil }))
	outcome := r.Outcome()
	// Only a validator's last job counts. An earlier one may have had the same deposit signed.
	var signed []deposits.Signed
	for _, j := range r.Jobs() {
		if first, isOwed := c.deposits[j]; first != nil {
			signed = append(signed, *first)
		} else if isOwed {
			outcome.NoDeposit++
		}
	}
	c.deposits = nil
	// The cluster file comes first, since `splitkey verify` needs it to check the deposits.
	err = errors.Join(err, unsigned, c.publish(r))
	if c.ledger != nil {
		err = errors.Join(err, c.writeDeposits(signed, outcome))
	}
	return outcome, err
}

// await bars the cheats that the jobs have caught, and then waits for finality and for the certificates.
func (c *command) await(r *keyjob.Runner) error {
	if pool := c.planner(); len(pool.Cheats) > 0 && c.HasQuorum() && c.Payment.ExportTo == "" {
		// A failure loses nothing: the evidence stays, and the next command tries again.
		_ = c.order(func() ([]mandate.Order, error) { return []mandate.Order{c.planner().BarsAlone(pool.Cheats...)}, nil })
	}
	if c.sender.HasSent() {
		_ = c.announceMoves() // the next command that pays for records tries again
	}
	if err := r.Finish(c.ctx); err != nil {
		return err
	}
	if err := c.awaitIzarParts(r); err != nil {
		return err
	}
	clear(c.silent) // that was long ago
	return c.settle()
}

// signDeposits has the members sign the first deposit of each finished job that lacks one. It notes nil for the resharings
// that get none, and yet do not fail for that: they have taken effect.
func (c *command) signDeposits(jobs []*keyjob.Job) error {
	if c.deposits == nil {
		c.deposits = map[*keyjob.Job]*deposits.Signed{}
	}
	done := map[manifest.Digest]*keyjob.Job{}
	var validatorIDs []manifest.Digest
	for _, j := range filter(jobs, func(j *keyjob.Job) bool { return j.Err == nil && j.Phase == keyjob.Done }) {
		done[j.ValidatorID], validatorIDs = j, append(validatorIDs, j.ValidatorID)
	}
	validators, err := c.unwritten(filter(c.current(validatorIDs), takesDeposit))
	if err == nil {
		err = c.keepReceipts(done)
	}
	if err != nil {
		return err
	}
	isMadeNow := func(v *validator) bool { return done[v.ValidatorID].MadeNow() }
	earlier, unseen := c.unstaked(slices.DeleteFunc(slices.Clone(validators), isMadeNow))
	var all []*deposits.First
	kept := c.folder.Receipts()
	for _, v := range slices.Concat(earlier, filter(validators, isMadeNow)) {
		j := done[v.ValidatorID]
		receipts := j.AllReceipts()
		if receipts == nil && kept[v.ValidatorID].Sharing == j.Certificate.Digest() {
			receipts = kept[v.ValidatorID].Signatures
		}
		if len(j.Holders) == len(j.Certificate.Members) && receipts != nil {
			all = append(all, &deposits.First{Certificate: j.Certificate, Receipts: receipts})
		} else {
			c.deposits[j] = nil
		}
	}
	if len(all) > 0 {
		err = c.checkTakesDeposits(c.ctx)
	}
	if err != nil {
		for _, first := range all {
			if j := done[first.Certificate.ValidatorID]; j.Generation == 0 {
				j.Err = err
			} else {
				c.deposits[j] = nil
			}
		}
		return nil
	}
	c.ask(func(conns *calls.Conns) { deposits.SignFirst(conns, c.Definition().Network, all) })
	for _, first := range all {
		j := done[first.Certificate.ValidatorID]
		j.Faults = append(j.Faults, first.Faults...)
		switch {
		case first.Err == nil:
			sharing := c.State().Validator(j.ValidatorID).Generations[0].Sharing
			c.deposits[j] = &deposits.Signed{
				Data: first.Data, ValidatorID: j.ValidatorID, FirstSharing: sharing, MadeNow: j.MadeNow(), Unstaked: unseen == nil,
			}
		case j.Generation == 0:
			j.Err = fmt.Errorf("it has no deposit yet, since %w", first.Err)
		default:
			c.deposits[j] = nil
		}
	}
	return nil
}

// keepReceipts stores the receipts of the resharings whose first deposits are left to a Request.
func (c *command) keepReceipts(done map[manifest.Digest]*keyjob.Job) error {
	notes, err := c.notes()
	if err != nil {
		return err
	}
	isOwed := func(v *validator) bool {
		return v != nil && v.ByDelegate() && takesDeposit(v) && !notes.HasDeposit(v.PublicKey)
	}
	added := map[manifest.Digest]folder.Receipts{}
	for id, j := range done {
		if v := c.State().Validator(id); j.Generation > 0 && isOwed(v) && !c.mayFund(v) && j.AllReceipts() != nil {
			added[id] = folder.Receipts{ValidatorID: id, Sharing: j.Certificate.Digest(), Signatures: j.AllReceipts()}
		}
	}
	if len(added) == 0 {
		return nil
	}
	kept := c.folder.Receipts()
	maps.DeleteFunc(kept, func(id manifest.Digest, _ folder.Receipts) bool { return !isOwed(c.State().Validator(id)) })
	maps.Copy(kept, added)
	return c.folder.SaveReceipts(kept)
}
