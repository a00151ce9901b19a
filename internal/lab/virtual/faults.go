package virtual

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// begin records that a fault begins now. Its times are Unix milliseconds, and its ToMS is 0 while it lasts.
func (n *Network) begin(f scenario.Fault) *scenario.Fault {
	f.FromMS = time.Now().UnixMilli()
	f.ToMS = 0
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults = append(n.faults, &f)
	return &f
}

// beginScripted is begin for a fault that the test's script makes, and that no event of the scenario explains.
func (n *Network) beginScripted(id uint32, do scenario.Action, details scenario.Details) *scenario.Fault {
	return n.begin(scenario.Fault{Operator: id, Do: do, Details: details, Unplanned: true})
}

// end ends the fault in a variable, if there is one, and clears the variable.
func (n *Network) end(variable **scenario.Fault) {
	if f := *variable; f != nil {
		f.ToMS = max(time.Now().UnixMilli(), f.FromMS+1)
	}
	*variable = nil
}

func (n *Network) carriedOut() (all scenario.Faults) {
	for _, f := range n.faults {
		all = append(all, *f)
	}
	return all
}

// planCuts tells the network of each route that the scenario cuts.
func (n *Network) planCuts() {
	for _, f := range n.Plan.Faults {
		for _, peer := range f.Peers {
			near, far := machineOf(f.Operator, 0), machineOf(peer, 0)
			if f.LosesPackets(peer, scenario.DirectionOut) {
				n.wires.Cut(near, far, momentOf(f.FromMS), momentOf(f.ToMS))
			}
			if f.LosesPackets(peer, scenario.DirectionIn) {
				n.wires.Cut(far, near, momentOf(f.FromMS), momentOf(f.ToMS))
			}
		}
	}
}

// timetable carries out the scenario's kills, pauses and twins for one operator.
// The scenario's other faults keep their own time, in the chain or in the operator's seams.
type timetable struct {
	*Operator
	steps        []step
	kills        []*scenario.Fault // those that have begun since the operator last ran
	downs        int               // kills in force
	pauses       int               // in force
	keeperPauses int               // those of the pauses that hit the keeper too
}

// step is something to do at a time of the plan.
type step struct {
	atMS int64
	rank int // 1 for an end. Where one fault ends as the next begins, there is then no gap
	do   func() error
}

// followPlan returns after the operator's last step, or when the run ends.
func (o *Operator) followPlan() {
	n := o.network
	t := &timetable{Operator: o}
	for place, f := range n.Plan.Faults {
		if f.Operator != o.ID {
			continue
		}
		switch f.Do {
		case scenario.Kill:
			t.addKill(f, place)
		case scenario.Pause:
			t.addPause(f)
		case scenario.Twin:
			t.addTwin(f, place)
		}
	}
	slices.SortStableFunc(t.steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.atMS, b.atMS), cmp.Compare(a.rank, b.rank))
	})
	for _, s := range t.steps {
		if !wait.Sleep(n.ctx, time.Until(momentOf(s.atMS))) {
			return
		}
		if err := s.do(); err != nil {
			n.T.Errorf("an event of operator %d: %v", o.ID, err)
			return
		}
	}
}

func (t *timetable) add(f scenario.Fault, begin, end func() error) {
	t.steps = append(t.steps, step{atMS: f.FromMS, do: begin})
	if f.ToMS < t.network.Plan.EndMS() {
		t.steps = append(t.steps, step{atMS: f.ToMS, rank: 1, do: end})
	}
}

func (t *timetable) addKill(f scenario.Fault, place int) {
	var backup faults.Folder
	if f.Disk == scenario.DiskStale {
		t.steps = append(t.steps, step{atMS: f.FromMS - t.network.Plan.MS(f.StaleSlots), do: func() (err error) {
			backup, err = faults.ReadFolder(t.dataDir())
			return err
		}})
	}
	begin := func() error {
		// A paused process cannot shut down.
		t.halt(scenario.Details{Graceful: f.Graceful && t.pauses == 0, Only: t.only(f)})
		t.downs++
		t.kills = append(t.kills, t.network.begin(f))
		return t.damage(f, place, backup)
	}
	t.add(f, begin, t.endKill)
}

// damage does to the slashing store what a kill says. It records what is left, unless the operator has lost its disk.
func (t *timetable) damage(f scenario.Fault, place int, backup faults.Folder) error {
	switch f.Disk {
	case scenario.DiskStale:
		return t.writeStore(backup)
	case scenario.DiskEmpty:
		return t.writeStore(nil)
	case scenario.DiskCorrupt:
		store, err := faults.ReadFolder(t.dataDir())
		if err != nil {
			return err
		}
		store.Corrupt(rand.New(rand.NewPCG(t.network.Plan.Seed, uint64(place))))
		return t.writeStore(store)
	case scenario.DiskPowerLoss:
		if err := t.syncedCopy().CutPower(t.dataDir()); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(t.kills, (*scenario.Fault).LosesDisk) {
		return nil
	}
	return t.recordStore()
}

// endKill starts the operator, if no other kill is in force.
func (t *timetable) endKill() error {
	t.downs--
	if t.downs > 0 {
		return nil
	}
	t.start()
	t.applyPauses()
	for i := range t.kills {
		t.network.end(&t.kills[i])
	}
	t.kills = nil
	return nil
}

// only returns what a kill or a pause is confined to.
func (t *timetable) only(f scenario.Fault) string {
	if t.network.spareKeepers {
		return scenario.OnlyWorker
	}
	return f.Only
}

// countPause adds a pause to those in force, or with -1 takes it away.
func (t *timetable) countPause(f scenario.Fault, change int) {
	t.pauses += change
	if t.only(f) == "" {
		t.keeperPauses += change
	}
	t.applyPauses()
}

func (t *timetable) addPause(f scenario.Fault) {
	var begun *scenario.Fault
	t.add(f, func() error {
		t.countPause(f, 1)
		begun = t.network.begin(f)
		return nil
	}, func() error {
		t.countPause(f, -1)
		t.network.end(&begun)
		return nil
	})
}

func (t *timetable) applyPauses() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current != nil {
		t.current.setPaused(t.pauses > 0, t.keeperPauses > 0)
	} else if t.spared != nil {
		t.spared.paused.Store(t.keeperPauses > 0)
	}
}

func (t *timetable) addTwin(f scenario.Fault, place int) {
	var begun *scenario.Fault
	var twin *process
	t.add(f, func() error {
		dir := t.scratch(fmt.Sprint("twin-", place))
		if err := devnet.CopyForTwin(t.Dir, dir); err != nil {
			return err
		}
		twin = t.spawn(dir, fmt.Sprint(t.ID, "-twin"), "", nil)
		begun = t.network.begin(f)
		return nil
	}, func() error {
		twin.kill()
		t.network.end(&begun)
		return nil
	})
}
