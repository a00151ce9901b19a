package signing

import (
	"log/slog"
	"maps"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Desk is what all of an operator's signings share.
type Desk struct {
	step    *instance.Stepper
	guard   *slashing.Guard
	keys    slashing.LeafKeys
	cluster *cluster.Cluster

	suspectUntil  map[cluster.OperatorID]duty.Slot // a peer that sent a bad partial has its partials used last until then
	standings     map[cluster.OperatorID]standing  // in the present slot
	registrations duty.ByIndex[keptRegistration]
	firstBorn     time.Time // of the slot's far votes that are decided, or zero
	prepared      prepared
	whole         wholeSets
	hashed        *hashed       // the message whose signing root was last needed, or nil
	lanes         []*leafScheme // the slot's signings that may want the same leaf, in the order of their tasks
}

// NewDesk returns a desk that has no seats yet.
func NewDesk(step *instance.Stepper, guard *slashing.Guard, keys slashing.LeafKeys) *Desk {
	return &Desk{
		step: step, guard: guard, keys: keys, standings: map[cluster.OperatorID]standing{},
		suspectUntil: map[cluster.OperatorID]duty.Slot{},
	}
}

// Reseat takes up a cluster, and forgets the validators and the peers that have gone. No signing may be under way.
func (d *Desk) Reseat(c *cluster.Cluster, isPeer func(cluster.OperatorID) bool) {
	d.cluster = c
	maps.DeleteFunc(d.suspectUntil, func(id cluster.OperatorID, _ duty.Slot) bool { return !isPeer(id) })
	d.registrations.DeleteFunc(func(v duty.ValidatorIndex, _ keptRegistration) bool { return len(c.Generations(v)) == 0 })
}

// BeginSlot forgets the signings of the slot before.
func (d *Desk) BeginSlot() {
	d.lanes, d.firstBorn = nil, time.Time{}
	clear(d.standings)
}

func (d *Desk) validatorOf(owed duty.Duty) *cluster.Validator {
	return d.cluster.During(owed.Validator, d.step.Chain.EpochOf(owed.Slot))
}

// hashed is a message that keeps its root.
type hashed struct {
	duty.Message
	root duty.Root
}

func (h *hashed) Root() duty.Root { return h.root }

// signingRoot hashes a message once for all the tasks that sign it. The domain goes by the forks as they are known now.
func (d *Desk) signingRoot(m duty.Message) duty.Root {
	if d.hashed == nil || d.hashed.Message != m {
		d.hashed = &hashed{m, m.Root()}
	}
	return d.step.Chain.SigningRoot(d.hashed)
}

// blame makes a suspect of the member that sent a bad partial for a duty.
func (d *Desk) blame(culprit cluster.OperatorID, owed duty.Duty) {
	d.step.Counters.BadPartials++
	if culprit == d.step.Self {
		d.step.Notice(slog.LevelError, "our share of validator %d is not the one in its certificate", owed.Validator)
		return
	}
	if owed.Slot >= d.suspectUntil[culprit] {
		d.step.Notice(slog.LevelWarn, "operator %d sent a bad partial signature for validator %d", culprit, owed.Validator)
	}
	d.suspectUntil[culprit] = owed.Slot + instance.SuspectSlots
}
