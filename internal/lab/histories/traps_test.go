package histories

import (
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// trap is a fault that waits for one request of a command.
type trap struct {
	kind trapKind
	when moment
	step string
	skip int // how many requests of that step pass first
}

type trapKind string

const (
	poolCrash     trapKind = "the pool crashes"
	operatorCrash trapKind = "an operator crashes"
	restore       trapKind = "an operator is restored"
	departure     trapKind = "an operator leaves for good"
	partition     trapKind = "the pool loses some operators"
	lateRequest   trapKind = "a request comes late"
)

type moment string

const (
	before   moment = "before"
	writing  moment = "while it writes for"
	after    moment = "after"           // the operator has done the step, and its answer is lost
	answered moment = "having answered" // the pool has the answer
)

var (
	// steps has every step of the commands that a history draws.
	steps = slices.Concat(vaultSteps, []string{
		keyapi.Greet.Name, keyapi.Survey.Name, keyapi.Show.Name, keyapi.Rehearse.Name, keyapi.Open.Name, keyapi.Deal.Name,
		keyapi.Receive.Name, keyapi.ProveSwitch.Name, keyapi.ShowSwitch.Name, keyapi.SignDeposit.Name,
	})
	vaultSteps = []string{keyapi.Store.Name, keyapi.Commit.Name}
)

// drawTrap prefers the steps in which an operator promises something.
func drawTrap(d dice) *trap {
	t := &trap{
		kind: pick(d, poolCrash, poolCrash, poolCrash, operatorCrash, operatorCrash, restore, restore,
			partition, partition, lateRequest, pick(d, lateRequest, departure)),
		when: pick(d, before, after),
		step: pick(d, pick(d, steps, steps, vaultSteps)...),
		skip: d.IntN(4),
	}
	switch {
	case t.kind == restore || t.kind == departure:
		t.when = answered
	case t.kind == lateRequest:
		t.when = before
	case t.kind == operatorCrash && slices.Contains(vaultSteps, t.step) && d.oneIn(2):
		t.when = writing
	}
	return t
}

func (t trap) String() string {
	return strings.Join([]string{string(t.kind), string(t.when), "the step", t.step}, " ")
}

// trapFor returns the trap that waits for this request, or nil.
func (c *command) trapFor(step string) (sprung *trap) {
	for _, t := range c.traps {
		if t.step != step {
			continue
		}
		if t.skip == 0 {
			sprung = t
		}
		t.skip--
	}
	return sprung
}

// spring lets a trap's fault happen if its moment has come. It reports whether the message is lost.
func (x *wire) spring(t *trap, now moment) (lost bool) {
	o := x.process.operator
	if t == nil || x.w.calm || x.ended || o.process != x.process {
		return false
	}
	if t.when == writing && now == before {
		x.process.crashWhileWriting(x.dice, func() { x.note(t) })
	}
	if t.when != now {
		return false
	}
	x.note(t)
	switch t.kind {
	case poolCrash:
		x.crash()
	case operatorCrash:
		o.crash()
		o.startLater()
	case restore:
		o.restore()
	case departure:
		o.leave()
	case partition:
		x.cutOffSome(x.dice)
	case lateRequest:
		return false
	}
	return true
}

func (x *wire) note(t *trap) {
	x.w.tell("%s, at %v: %v", x.copy.name, x.process, t)
	x.w.cameUp(t.String())
}

// crashWhileWriting cuts the power before one of the next operations on the operator's disk, and calls note first.
func (p *process) crashWhileWriting(d dice, note func()) {
	o, left := p.operator, d.IntN(6)
	o.disk.SetHook(func(memdisk.Op) error {
		if o.w.planning.Load() {
			return nil
		}
		o.w.locked(func() {
			if left == 0 && o.process == p && !o.w.calm {
				note()
				o.crash()
				o.startLater()
			}
			left--
		})
		return nil
	})
}

// failBeforeLimit may strike a member that is about to save a signing limit.
func (p *process) failBeforeLimit() {
	if p.dice.oneIn(20) {
		p.crashWhileWriting(p.dice, func() {
			p.w.tell("%v crashes while it saves a signing limit", p)
			p.w.cameUp(caseFailsBeforeLimit)
		})
	}
}

// failAfterHandover may strike a member whose handover has just reached somebody. No command's trap could, since the
// members hand over by themselves. In a truce a handover may be shown for many epochs, so each showing counts less.
func (x *wire) failAfterHandover() {
	o := x.process.operator
	if x.w.calm || o.process != x.process || !x.dice.oneIn(pickIf(x.w.truce, 1000, 60)) {
		return
	}
	x.w.tell("%v fails just after its handover", o)
	x.w.cameUp(caseFailsAfterHandover)
	if x.dice.oneIn(2) {
		o.restore()
		return
	}
	o.crash()
	o.startLater()
}
