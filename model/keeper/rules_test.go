package keeper

// flaw weakens one rule, or names a goal. The rules have none.
type flaw string

const (
	outlivesStop   flaw = "the stamp outlives a stop"
	diskFirst      flaw = "the plan is written before the stamp"
	rolledBack     flaw = "the stamp goes back with a snapshot"
	noStamp        flaw = "a living keeper proves any disk"
	noDoubt        flaw = "the stamp has no doubt epoch"
	ownsDoubt      flaw = "a proven start owns the doubt epoch"
	believesUnused flaw = "a plan with no signature is ignored"
	earlyReports   flaw = "reports for an earlier epoch count"
	oldAdoption    flaw = "an older adopted plan counts"
	noStartSlot    flaw = "a proven start signs in its slot"
	earlyProof     flaw = "a proven start is placed before its epoch"
	skipTPM        flaw = "the TPM keeps an older stamp"
	noPin          flaw = "a member plans away from its TPM"
	ownGeneration  flaw = "a plan of another generation counts as none"
	outlivesWorker flaw = "the stamp of an absent worker proves a start in any epoch"
	awayBesideTPM  flaw = "after an absence the keeper's stamp counts beside a TPM's"
	twinKeepsTPM   flaw = "the TPM takes a stamp from before a twin"
	movesEarly     flaw = "a plan moves before its slot is past"
	movesAtOnce    flaw = "a plan moves while a slower member can be in its slot"
	movesConfirmed flaw = "a plan moves after it was confirmed"
	movesFound     flaw = "a plan moves that was found on the disk"

	raisesSource   flaw = "an unused plan takes a higher source"
	adoptsOn2f     flaw = "2f confirmations are enough"
	confirmerFalls flaw = "a member that has only confirmed goes back on 2f reports"

	goalMove  flaw = "all sign under a plan that they have moved"
	goalEdge  flaw = "all sign the latest source after proven starts with no plan"
	goalSpell flaw = "all sign an older source after proven starts with no plan"
)

// image is what a start takes from a disk: the later of its doubt epoch and its last plan's epoch, and any plan for that.
// A stamp is a digest of just that, so it is modelled by the one image that matches it.
type image struct {
	epoch int8 // 0: a blank place, which no disk matches
	plan  plan
}

// The places of a stamp.
const (
	inKeeper = iota
	inTPM
)

// firstDisk is a disk from before the search, with a plan of source 0.
var firstDisk = image{firstEpoch - 1, 0}

// lowestFor returns the lowest source of a start in the image's epoch.
func (r *rules) lowestFor(x image) int8 {
	if x.plan == none {
		return r.highest(x.epoch)
	}
	return x.plan.source()
}

// keeping is a member's part in the keeper's rules.
type keeping struct {
	kept    [2]image // by place
	saved   image    // the stamp in the other keeper. For the controls also one in a snapshot, or on the other machine
	held    int8     // the last start epoch that the other keeper's stamp proves
	adopted uint32   // by epoch and source, the plans that any image has adopted. The stamp does not cover these
	keeps   bool     // this member has a keeper
	plain   bool     // as in rules
	away    bool     // the process runs on another machine than the TPM's
	untold  bool     // for diskFirst: the plan is on the disk, and the keeper has not been told
}

// stamp never blanks in place of stamping, since a blank place only allows less.
func (r *rules) stamp(m *member, disk image) {
	m.kept[inKeeper] = disk
	if r.tpm && !m.plain && !m.away && r.flaw != skipTPM {
		m.kept[inTPM] = disk
	}
}

// planned follows each write of a plan.
func (r *rules) planned(m *member, disk image) {
	if r.flaw == diskFirst && m.keeps && !m.plain {
		m.untold = true
	} else if m.keeps {
		r.stamp(m, disk)
	}
}

func (r *rules) mayPlanHere(m *member) bool { return !r.tpm || !m.away || r.flaw == noPin }

// keeperSteps lists the stamping of a doubt epoch, the moves between machines, and the proven starts in slot c.
func (r *rules) keeperSteps(m *member, c int8, try attempt) {
	e := c / r.slots
	if p := m.in[e%2].own; m.untold && p != none {
		try("tells its keeper", p, func(n *member) { r.stamp(n, image{e, p}); n.untold = false })
	}
	oneOf(m.in[e%2].written, func(p plan) {
		disk := image{e, p}
		if r.flaw == noDoubt && p == none {
			disk = firstDisk
		}
		try("starts unproven, and stamps that", p, func(n *member) { r.start(n, c, p); r.stamp(n, disk) })
		if (r.tpm || r.flaw == outlivesStop) && !m.plain {
			try("starts on its other machine", p, func(n *member) { r.start(n, c, p); r.move(n) })
		}
	})
	// The store has one plan for a key, so another generation's plan takes the place of this one's.
	if r.generations && e == m.latest && e >= m.owns && r.mayPlanHere(m) {
		disk := image{e, none}
		if r.flaw == ownGeneration {
			disk = firstDisk
		}
		try("plans for another generation", none, func(n *member) { n.acted = c; r.stamp(n, disk) })
	}
	if r.flaw == rolledBack && !m.plain {
		try("has a snapshot taken", none, func(n *member) { n.saved = n.kept[inKeeper] })
		try("starts from that snapshot", none, func(n *member) { r.start(n, c, none); n.kept[inKeeper] = n.saved })
	}
	if r.failovers && !m.plain {
		r.failoverSteps(m, c, try)
	}
	for place, disk := range m.kept {
		if disk.epoch == 0 || place == inTPM && m.away {
			continue
		}
		if r.flaw == noStamp {
			disk = firstDisk
		}
		r.provenStarts(m, c, disk, try)
	}
}

// failoverSteps pass the member from one living keeper to another, on one machine, any number of times. The last one's
// worker hangs, is missing, or runs idle as a twin. The next starts once that absence has begun, so its start
// epoch is the latest that the last one can hold.
func (r *rules) failoverSteps(m *member, c int8, try attempt) {
	e := c / r.slots
	oneOf(m.in[e%2].written, func(p plan) {
		try("starts under its other keeper", p, func(n *member) {
			r.start(n, c, p)
			n.kept[inKeeper], n.saved, n.held = n.saved, n.kept[inKeeper], e
			if e > m.held && r.flaw != outlivesWorker || r.flaw == twinKeepsTPM {
				n.kept[inKeeper] = image{}
			}
			if m.kept[inTPM].epoch != 0 && r.flaw != awayBesideTPM && r.flaw != twinKeepsTPM {
				n.saved, n.held = image{}, 0
			}
		})
	})
	if r.tpm {
		try("has its TPM blanked, or its idle twin stop", none, func(n *member) {
			if n.kept[inTPM] = (image{}); r.flaw == twinKeepsTPM {
				n.kept[inTPM] = n.saved
			}
		})
	}
}

// move ends the old process, and so its keeper.
func (r *rules) move(m *member) {
	m.away = !m.away
	switch {
	case r.flaw == outlivesStop: // each machine has a token in tmpfs
		m.kept[inKeeper], m.saved = m.saved, m.kept[inKeeper]
	case m.away:
		m.kept[inKeeper] = image{}
	default: // the same starts as with a blank keeper, in fewer states
		m.kept[inKeeper] = m.kept[inTPM]
	}
}

// provenStarts have lost every signature, and have any adopted plan or none, since the stamp covers neither.
func (r *rules) provenStarts(m *member, c int8, disk image, try attempt) {
	e := c / r.slots
	resume := func(lowest, setIn int8) {
		try("starts proven, with the lowest source of", plan(lowest), func(n *member) {
			found := none
			if disk.epoch == e {
				found = disk.plan
			}
			r.start(n, c, found)
			n.owns, n.lowest, n.setIn = disk.epoch+1, lowest, setIn
			n.marked = m.in[e%2].written|m.in[e%2].signed == 0 && (r.flaw == goalEdge || r.flaw == goalSpell)
			if r.flaw != earlyProof {
				n.acted = max(n.acted, e*r.slots) // the start epoch has begun
			}
			switch {
			case r.flaw == ownsDoubt && disk.plan == none:
				n.owns = disk.epoch
			case r.flaw == noStartSlot:
				n.quiet = -1
			case r.flaw == earlyReports:
				n.setIn = max(setIn-1, 0)
			}
		})
	}
	resume(r.lowestFor(disk), disk.epoch)
	if r.flaw == believesUnused && disk.plan != none {
		resume(0, disk.epoch)
	}
	from := disk.epoch
	if r.flaw == oldAdoption {
		from--
	}
	for epoch := from; epoch <= r.epochs; epoch++ {
		for source := range r.sources {
			if m.adopted>>(4*epoch+source)&1 == 1 {
				resume(source, epoch)
			}
		}
	}
}

// tidyKeeping forgets what cannot give a later start a lower source, or another epoch.
func (r *rules) tidyKeeping(m *member) {
	now := m.acted / r.slots
	if r.failovers && r.flaw != twinKeepsTPM && r.flaw != outlivesWorker && m.held < now {
		m.saved, m.held = image{}, 0
	}
	// An adoption that is forgotten here can be made again in its own epoch, should a later image need it.
	useful := ^uint32(0) << (4 * (now + 1))
	for _, x := range []*image{&m.kept[inKeeper], &m.kept[inTPM], &m.saved} {
		if x.epoch == 0 {
			continue
		}
		if x.epoch < now { // only its source still counts
			if x.plan = planFor(0, r.lowestFor(*x)); x.plan == 0 {
				*x = firstDisk
			}
		}
		for epoch := x.epoch; epoch <= now; epoch++ {
			useful |= (1<<r.lowestFor(*x) - 1) << (4 * epoch)
		}
	}
	if r.flaw != oldAdoption {
		m.adopted &= useful
	}
}
