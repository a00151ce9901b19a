package histories

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// This file holds what commands and operators say of the log against the true chain.

const (
	caseDoneChecked    = "done: a command's change is found in the final log"
	caseDepositChecked = "done: a deposit is found to have its shares"
)

// aim is what a command that succeeds has brought about for each validator that it concerns.
type aim struct {
	concerns func(*poolstate.Validator) bool // nil for all that have seats
	holds    func(*poolstate.Validator, *poolstate.Generation) bool
}

func (t task) aiming(a aim) task {
	t.aim = &a
	return t
}

func aimOfMembers(holds func(members []id) bool) aim {
	return aim{holds: func(_ *poolstate.Validator, g *poolstate.Generation) bool { return holds(g.Members) }}
}

func aimOfImport(keys []coordinator.WholeKey) aim {
	keys = slices.Clone(keys)
	find := func(v *poolstate.Validator) int {
		return slices.IndexFunc(keys, func(key coordinator.WholeKey) bool { return manifest.ImportID(key.Secret.PublicKey()) == v.ValidatorID })
	}
	return aim{
		concerns: func(v *poolstate.Validator) bool { return find(v) >= 0 },
		holds: func(v *poolstate.Validator, g *poolstate.Generation) bool {
			return g.Kind != poolstate.Stop && g.History.Covers(keys[find(v)].History)
		},
	}
}

// finalLog returns what the true chain's final records fold to.
func (w *world) finalLog() *poolstate.State {
	w.readLog()
	final := 0
	for _, record := range w.ledger.Records(w.log.latest.Lane.ID) {
		if record.Final {
			final++
		}
	}
	return w.log.states[final]
}

// checkDone is the sixth promise, for a command that has succeeded. began is the final log at its start.
// A rival may have undone the change already, so any generation since the start will do.
func (c *command) checkDone(began *poolstate.State) {
	if c.aim == nil {
		return
	}
	w := c.w
	final := w.finalLog()
	for now := range w.log.latest.Validators() {
		earlier, v := began.Validator(now.ValidatorID), final.Validator(now.ValidatorID)
		if c.aim.concerns != nil && !c.aim.concerns(now) {
			continue
		}
		if c.aim.concerns == nil && (earlier.Newest() == nil || !earlier.HasSeats() || !now.HasSeats()) {
			continue
		}
		achieved := c.aim.concerns == nil && w.holdsEitherWay(v, c.aim)
		for number := max(1, earlier.NextGeneration()) - 1; number < v.NextGeneration(); number++ {
			g := v.Generation(number)
			achieved = achieved || c.aim.holds(v, g) && (number == 0 || w.isHandedOver(v, number))
		}
		if !achieved {
			w.fail("not done: `%s` has succeeded, but no final and certified generation of %s is as it asked", c.name, short(now.PublicKey))
		}
		w.cameUp(caseDoneChecked)
	}
}

// holdsEitherWay reports whether an aim holds of the generation that has the key, and of each that still waits for it.
func (w *world) holdsEitherWay(v *poolstate.Validator, a *aim) bool {
	for number := v.NextGeneration() - 1; a.holds(v, v.Generation(number)); number-- {
		if number == 0 || w.isHandedOver(v, number) {
			return true
		}
	}
	return false
}

// isHandedOver reports whether a threshold of the former members cheat, or have at some time stored their limits.
func (w *world) isHandedOver(v *poolstate.Validator, generation uint32) bool {
	former, handed := v.Generations[generation-1].Members, 0
	for _, member := range former {
		o := w.operator(member)
		if o.cheat || o.everLimited[limitName{v.PublicKey, generation - 1}] {
			handed++
		}
	}
	return handed > 2*f(len(former))
}

type limitName struct {
	key        tbls.PublicKey
	generation uint32
}

// checkDeposits holds for a command that has failed or crashed too: the staker may send any deposit that it finds.
func (c *command) checkDeposits(outcome *report.Outcome) {
	if outcome == nil || outcome.Deposits == "" {
		return
	}
	w := c.w
	var deposits []deposit.Data
	check(json.Unmarshal(must(os.ReadFile(outcome.Deposits)), &deposits))
	final := w.finalLog()
	for _, d := range deposits {
		isHeld := func(s *sharing) bool {
			_, err := final.Find(&s.Sharing)
			return err == nil && len(s.everHeld) == len(s.Members)
		}
		if d.Verify() != nil || !slices.ContainsFunc(w.keys.byKey[d.PublicKey], isHeld) {
			w.fail("not done: a deposit is written for %s, which has no final sharing that all members have stored", short(d.PublicKey))
		}
		w.cameUp(caseDepositChecked)
	}
}

// checkReaders is the seventh promise: what an operator has as final is what the true chain's final records fold to.
// It runs without the world's lock, since a log keeper may be waiting for that.
func (w *world) checkReaders() {
	var up []*process
	var pool manifest.Digest
	w.locked(func() { up, pool = w.honestProcesses(), w.log.latest.Pool })
	for _, p := range up {
		theirs := p.logs.Final(pool)
		if theirs == nil || theirs == p.lastFinal {
			continue
		}
		p.lastFinal = theirs
		w.locked(func() {
			if p.liedTo || w.ctx.Err() != nil {
				return
			}
			if theirs.Records > w.finalLog().Records || !bytes.Equal(theirs.Snapshot(), w.log.states[theirs.Records].Snapshot()) {
				w.fail("two logs: the %d records that %v has as final are not the chain's final ones", theirs.Records, p)
			}
		})
	}
}

func (p *process) isContradicted() bool {
	return slices.ContainsFunc(p.logs.Health(), func(h logkeeper.Health) bool { return h.Cause == logkeeper.Contradicted })
}
