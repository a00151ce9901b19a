package coordinator

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file says when the stored plan ends.

// dropPlanIfMade removes the stored plan once each of its keys is final. Until then the log can lose some: a retirement,
// a bar and the end of a delegation close open moves.
func (c *command) dropPlanIfMade(stored []mandate.NewKey) error {
	isUnlogged := func(key mandate.NewKey) bool { return c.FinalState().Validator(key.ValidatorID) == nil }
	isOpen := func(key mandate.NewKey) bool {
		v := c.FinalState().Validator(key.ValidatorID)
		return v.Newest() == nil && !c.isTakenByOthers(v)
	}
	switch {
	case len(stored) == 0 || slices.ContainsFunc(stored, isUnlogged):
		return nil
	case slices.ContainsFunc(stored, isOpen):
		return c.folder.NotePlanStands(c.FinalState().LastMandate)
	}
	return c.folder.DropPlan()
}

// dropDiscardedPlan removes a plan of which another folder's `pool discard` has withdrawn keys since.
func (c *command) dropDiscardedPlan() error {
	lost := map[manifest.Digest]bool{}
	for _, key := range c.planned {
		if c.State().Validator(key.ValidatorID) == nil && !slices.ContainsFunc(key.Members, c.State().Placement.Barred) {
			lost[key.ValidatorID] = true
		}
	}
	if len(lost) == 0 || c.folder.OnlyReads() {
		return nil
	}
	since, err := c.folder.PlanLoggedBy()
	if err != nil || since == (manifest.Digest{}) {
		return err
	}
	mandates, err := c.log.Mandates()
	later := mandates[slices.IndexFunc(mandates, func(m *mandate.Mandate) bool { return m.Digest() == since })+1:]
	if err != nil || !slices.ContainsFunc(later, func(m *mandate.Mandate) bool {
		return slices.ContainsFunc(m.Withdraw, func(id manifest.Digest) bool { return lost[id] })
	}) {
		return err
	}
	c.planned = nil
	return c.folder.DropPlan()
}

// dropPlansOf gives up the plan if it has one of these validators.
func (c *command) dropPlansOf(validatorIDs []manifest.Digest) error {
	named := map[manifest.Digest]bool{}
	for _, id := range validatorIDs {
		named[id] = true
	}
	if !slices.ContainsFunc(c.planned, func(key mandate.NewKey) bool { return named[key.ValidatorID] }) {
		return nil
	}
	return c.folder.DropPlan()
}

// noteDiscard gives up each key that the log has dropped so far. No mandate can say that, since the log no longer has them.
func (c *command) noteDiscard() error {
	notes, err := c.notes()
	if err != nil {
		return err
	}
	return notes.AddOrders([]manifest.Digest{discardAfter(c.State().Records)})
}

// discardAfter stands, among the folder's orders, for a discard when the log had so many records.
func discardAfter(records uint64) manifest.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "splitkey discard %d", records))
}

// checkNoDiscardSince takes a length of the log, or zero for no check.
func (c *command) checkNoDiscardSince(records uint64) error {
	notes, err := c.notes()
	for ; err == nil && records > 0 && records < c.State().Records; records++ {
		if notes.Ordered(discardAfter(records + 1)) {
			return errors.New("`splitkey pool discard` has given up its validators: a repeat of the request orders them again")
		}
	}
	return err
}
