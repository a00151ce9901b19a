package sim

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// machine is one operator's computer, which outlives its processes. Faults happen to it.
type machine struct {
	*simulation
	id         cluster.OperatorID
	firstVault *sharedb.Contents
	plans      map[planKey]*planHistory // that any image of it has written
	rolledBack bool                     // its disk is an old image, or comes from one
	promised   bool                     // it has signed a handover of its shares

	keeper     *keeper // of the main process, or nil
	volume     *volume
	backups    []backup // one from before each write
	main, twin *process
	standIn    *process // waits to carry on when the next snapshot is taken
	suspended  *process // the snapshot that will be resumed

	active  []*fault
	waiting []fault // in ambush
}

// inject begins a fault, or puts it in ambush.
func (s *simulation) inject(f fault) {
	if f.Operator == 0 {
		s.counts.Faults.add(string(f.Do), 1)
		s.happened = append(s.happened, f.Fault)
		return
	}
	switch m := s.machineOf(cluster.OperatorID(f.Operator)); {
	case f.Do == doVouch:
		m.vouch()
	case f.ambush == onTime:
		m.begin(&f)
	default:
		m.waiting = append(m.waiting, f)
	}
}

// trigger begins the first fault that waits for this moment, within a time.
func (m *machine) trigger(moment ambush, within time.Duration) {
	if i := slices.IndexFunc(m.waiting, func(f fault) bool { return f.ambush == moment }); i >= 0 {
		f := m.waiting[i]
		m.waiting = slices.Delete(m.waiting, i, i+1)
		m.after(m.upTo(within), func() { m.begin(&f) })
	}
}

func (m *machine) begin(f *fault) {
	f.FromMS, f.ToMS = m.now.Milliseconds(), m.now.Milliseconds()+f.ToMS-f.FromMS
	// A snapshot needs a process to take, and must stand still for longer than a healthy clock may be off.
	// One whose process carries on may be of any age, since it counts as Byzantine if it acts unnoticed.
	longEnough := f.carriesOn || f.ToMS-f.FromMS > 2*maxSkew.Milliseconds()
	f.snapshot = f.snapshot && m.main != nil && m.suspended == nil && longEnough
	m.log("operator %d: %s until %.3f %+v", m.id, f.name(), milliseconds(f.ToMS).Seconds(), f.Details)
	m.counts.Faults.add(f.name(), 1)
	if f.ambush == inDiskOperation {
		m.counts.Faults.add(string(f.Do)+" in a write or fsync", 1)
	}
	m.happened = append(m.happened, m.asJudged(f.Fault))
	m.active = append(m.active, f)
	if f.Do == scenario.Kill && f.Disk == scenario.DiskStale {
		m.rolledBack = true
	}
	m.at(milliseconds(f.ToMS), func() { m.end(f) })
	m.keeper.watch(f)

	switch {
	case f.snapshot:
		m.suspended, m.main, m.volume = m.main, nil, m.volume.fork()
		m.keeper = m.newKeeper()
		m.suspended.suspend()
		m.suspended.rollback = m.suspended.describeRollback(f)
		if f.carriesOn {
			m.carryOn()
		}
		m.revive()
	case f.Do == scenario.Kill:
		m.main.kill()
		m.main = nil
		if !f.sparesKeeper {
			m.keeper = m.newKeeper()
		}
		m.backUp(m.volume)
		m.damageDisk(f.Details)
	case f.Do == scenario.Twin && m.twin == nil:
		m.twin = m.launch(m.volume.fork())
		m.twin.keeper = m.newKeeper()
	}
}

// asJudged lengthens a bait that can spoil a plan to the end of its epoch. The audit excuses a reshuffle for as long, and for the same reason.
func (s *script) asJudged(f scenario.Fault) scenario.Fault {
	if f.With == baitRedraw || f.With == baitLagging || f.With == baitHigher {
		epochEndMS := f.ToMS + (s.epochMS()-f.ToMS%s.epochMS())%s.epochMS()
		f.ToMS = max(f.ToMS, epochEndMS-s.plan.SlotMS) // a fault also counts for the slot after its end
	}
	return f
}

func (m *machine) end(f *fault) {
	m.log("operator %d: %s ends", m.id, f.name())
	m.active = slices.DeleteFunc(m.active, func(other *fault) bool { return other == f })
	m.keeper.watch(f)
	switch {
	case f.snapshot:
		m.main.kill()
		m.main, m.volume, m.suspended = m.suspended, m.suspended.volume, nil
		m.keeper = m.main.keeper
		m.keeper.forget() // since the clock is set
		m.rollBack()
		m.keepOldTime(f, m.now-m.main.suspendedAt)
		if m.main.resume(); m.dead() {
			m.main.kill()
			m.main = nil
		}
	case f.Do == scenario.Kill:
		m.revive()
	case f.Do == scenario.Twin:
		m.twin.kill()
		m.twin = nil
	}
	m.main.thaw()
	m.twin.thaw()
}

// keepOldTime leaves a resumed snapshot's wall clock behind by the time for which it stood still, if its fault says so.
func (m *machine) keepOldTime(f *fault, away time.Duration) {
	const slewStepMS, slewPauseMS = 400, 100
	lengthMS := f.oldTimeMS
	for leftMS := away.Milliseconds(); leftMS > 0 && f.oldTimeMS > 0; lengthMS += slewPauseMS {
		stepMS := leftMS
		if f.slewed {
			stepMS = min(leftMS, slewStepMS)
		}
		m.begin(&fault{Fault: scenario.Fault{Operator: f.Operator, Do: scenario.Clock, ToMS: lengthMS, Details: scenario.Details{OffsetMS: -stepMS}}})
		leftMS -= stepMS
	}
}

func (f *fault) name() string {
	switch {
	case f.snapshot && f.oldTimeMS > 0:
		return "resumed snapshot with its old time"
	case f.snapshot:
		return "resumed snapshot"
	case f.Disk+f.With != "":
		return string(f.Do) + " " + f.Disk + f.With
	}
	return string(f.Do)
}

func (m *machine) revive() {
	if m.main == nil && !m.dead() {
		m.main = m.launch(m.volume)
	}
}

func (m *machine) shutDown() {
	m.main.kill()
	m.twin.kill()
	m.suspended.kill()
	m.standIn.kill()
}

func (m *machine) damageDisk(d scenario.Details) {
	vault := m.volume.vault
	if d.Disk == scenario.DiskStale || d.Disk == scenario.DiskEmpty {
		vault = m.vaultAfterLoss()
	}
	switch d.Disk {
	case scenario.DiskPowerLoss:
		m.volume.PowerCut(m.random)
	case scenario.DiskStale:
		m.volume = m.restore(m.now - milliseconds(m.plan.MS(d.StaleSlots)))
	case scenario.DiskEmpty:
		m.volume = &volume{Disk: memdisk.New()}
		m.rolledBack = m.suspended != nil // a snapshot will bring its own disk back
	case scenario.DiskCorrupt:
		m.volume = m.volume.fork()
		for _, name := range m.volume.Names() {
			m.volume.Corrupt(name, m.random)
		}
	}
	m.volume.vault = vault
}

func (m *machine) dead() bool {
	return slices.ContainsFunc(m.active, func(f *fault) bool { return f.Do == scenario.Kill && !f.snapshot })
}

func (m *machine) under(do scenario.Action) bool {
	return slices.ContainsFunc(m.active, func(f *fault) bool { return f.Do == do })
}

// baitWith returns the latest active bait of one kind, or nil.
func (m *machine) baitWith(with string) *fault {
	for _, f := range slices.Backward(m.active) {
		if f.Do == scenario.Bait && f.With == with {
			return f
		}
	}
	return nil
}

// delayBy adds up the delays, or the clock offsets, of the active faults of one kind.
func (m *machine) delayBy(do scenario.Action) (sum time.Duration) {
	for _, f := range m.active {
		if f.Do == do {
			sum += milliseconds(f.DelayMS + f.OffsetMS)
		}
	}
	return sum
}

// wall is what the operator's own clock shows.
func (m *machine) wall() time.Time { return origin.Add(m.now + m.delayBy(scenario.Clock)) }

func (m *machine) lyingHow(time.Time) (how []string) {
	for _, f := range m.active {
		if f.Do == scenario.Lie {
			how = append(how, f.How)
		}
	}
	return how
}
