package coordinator

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The log lets a delegated key order a validator id only once, and withdraw nothing. So each place of a request has several
// ids, its tries. If a member dies before the dealing, or no longer fits, the next try is ordered with other members.
//
// Only the leading try is dealt or gets a deposit. That is the first that has a switch, and until then the last that was
// ordered. A deposit needs its switch final, so every copy of the pool hands out the same one, whatever switch lands late.

const (
	mostTries = 3
	// longestSilence is how long a member gets to come back, unless two epochs are shorter.
	// A try spends the delegation, so no restart should cost one.
	longestSilence = 5 * time.Minute
)

// requestTries has the validator ids of a command's request.
type requestTries struct {
	places [][]manifest.Digest
	rivals map[manifest.Digest][]manifest.Digest // all tries of each one's place
}

func (c *command) noteTries(r Request) {
	pool := c.State().Pool
	c.request = requestTries{rivals: map[manifest.Digest][]manifest.Digest{}}
	for place := range r.Count {
		tries := []manifest.Digest{sha256.Sum256(fmt.Appendf(nil, "splitkey request\x00%x %d %s", pool[:], place, r.Name))}
		for try := 1; try < mostTries; try++ {
			tries = append(tries, sha256.Sum256(fmt.Appendf(nil, "splitkey request, try %d\x00%x %d %s", try, pool[:], place, r.Name)))
		}
		for _, id := range tries {
			c.request.rivals[id] = tries
		}
		c.request.places = append(c.request.places, tries)
	}
}

// isOutranked reports whether a validator is a try of the command's request, and not the leading one.
func (c *command) isOutranked(v *validator) bool {
	return slices.ContainsFunc(c.current(c.request.rivals[v.ValidatorID]), func(rival *validator) bool {
		switch ours, theirs := v.Generation(0), rival.Generation(0); {
		case rival.ValidatorID == v.ValidatorID:
			return false
		case (ours == nil) != (theirs == nil):
			return ours == nil
		case ours != nil && ours.Record != theirs.Record:
			return theirs.Record < ours.Record
		}
		return rival.Position > v.Position
	})
}

func (c *command) leadingTries() []*validator {
	return slices.DeleteFunc(c.current(slices.Concat(c.request.places...)), c.isOutranked)
}

// orderStrandedAnew orders the next try of each place whose members cannot make its key. It orders nothing if the delegation
// or the other operators have no room, and the dealing then names the member.
func (c *command) orderStrandedAnew(r Request) error {
	if c.sender.HasSent() {
		return nil // it has just chosen members that answer
	}
	plan := func() ([]mandate.Order, error) { return c.planRequested(r, c.nextTries()) }
	patience := min(longestSilence, 2*c.State().EpochLength())
	for end := time.Now().Add(patience); ; clear(c.silent) {
		if orders, err := plan(); err != nil || len(orders) == 0 {
			return c.ctx.Err()
		}
		if time.Now().After(end) {
			break
		}
		c.Progress("waiting before a member is given up", 0, 1)
		if !wait.Sleep(c.ctx, patience/16) {
			return c.ctx.Err()
		}
	}
	if err := c.sender.Refresh(c.ctx); err != nil {
		return err
	}
	return c.order(plan)
}

// nextTries calls the members of the undealt leading tries, and returns an unused id for each that has a silent or unfit one.
func (c *command) nextTries() (ids []manifest.Digest) {
	undealt := filter(c.leadingTries(), c.mayMake)
	var committees [][]cluster.OperatorID
	for _, v := range undealt {
		committees = append(committees, v.Open.Members)
	}
	c.callMembers(committees)
	gate := c.planner().Gate()
	for _, v := range undealt {
		unused := filter(c.request.rivals[v.ValidatorID], func(id manifest.Digest) bool { return c.State().Validator(id) == nil })
		hasSilent := slices.ContainsFunc(v.Open.Members, func(id cluster.OperatorID) bool { return c.silent[id] != nil })
		if len(unused) > 0 && (hasSilent || gate.Fits(v, v.Open.Members) != nil) {
			ids = append(ids, unused[0])
		}
	}
	return ids
}
