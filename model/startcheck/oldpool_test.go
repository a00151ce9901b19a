package startcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// This file walks one key of a pool that began with witnesses. Until the pool's lane opens, a view can lack a move, and
// a halt can come at any time. The f liars sign everything and agree with every view, so f+1 honest members are a quorum.

// oldPoolRules are the rules for such a pool. The zero value of each switch is the rule.
type oldPoolRules struct {
	haltInMemory     bool // a halt does not go into the vault
	vouchUnread      bool // a vouch counts although the lane may have opened unseen
	vouchWithoutView bool // a vouch with no flag counts with no view
	viewPassesIdle   bool // a view from before the opening passes a disk that has no recent plan
	openingTrustsOld bool // such a view counts in full once the member has seen the opening
	passNeverLapses  bool // a key with no recent vote needs no recent reading
	unservedIsOpen   bool // a pool that the member no longer serves counts as migrated
	vouchNeverLapses bool // a vouch stands for a reading in every later epoch
	viewDropsHalt    bool // a view of the final records, which lack the opening, takes a halt back
	anyWatermark     bool // views pass a generation with no plan, whenever it took office
	anyQueuedKey     bool // views pass a key that was never active, on any disk
	restIsForgotten  bool // they pass it on a disk that has planned for other keys since it lay idle
	passOutlastsHalt bool // a proven start keeps its pass by a plan from before a halt that it has read
	limitOnlyInVault bool // the store does not note the handover of a key that was never active
	trustsAnyOpening bool // an opening lets views pass a key that its log lacks

	// youngImages lifts an assumption: that no image from before a hidden move runs within idleEpochs of its last plan.
	youngImages bool
}

// oldPoolSetting adds to what can happen.
type oldPoolSetting struct {
	failedSaves bool // a halt may not reach the vault
	newSeats    bool // the members have just taken office, and have no plan yet
	queued      bool // the key is not active yet, and the members plan for other keys
	keepers     bool // a start may be proven, with any vault
	oldVaults   bool // while the key is queued, a vault may go back without its store
	leftOut     bool // the opening's log lacks the key's creation, so it shows no move and no halt
}

const idleEpochs = 2

type oldDisk struct {
	limited, halted, unserved bool
	planned, voted            int
	tookOffice, plannedOthers int
	rested                    bool // a start has found no recent plan of any key
	notedLimit                bool // in the store
}

type oldMember struct {
	oldDisk
	images   []oldDisk
	restored bool
	sawHalt  bool // since its disk was last restored

	up, cut                   bool
	start, readIn, vouchedIn  int
	revoked                   int // in the keeper's stamp: only a plan for a later epoch keeps a pass
	knowsOpening, knowsHalt   bool
	hasView, viewOpened, ends bool
	passed                    bool // by plans or by a vouch
}

type oldPool struct {
	oldPoolRules
	oldPoolSetting
	*rand.Rand
	f          int
	members    []oldMember // the honest ones
	epoch      int
	activeFrom int

	moved, opened, halted bool
	signedIn              int  // or the epoch of the halt, if that is later
	allWereDown           bool // at one moment after the halt
	broken                string
	story                 []string
}

// The epochs of a walk.
const oldPoolBegins, oldPoolEnds = 5, 16

func (r oldPoolRules) begin(setting oldPoolSetting, f int, seed uint64) *oldPool {
	p := &oldPool{oldPoolRules: r, Rand: rand.New(rand.NewPCG(seed, 1)), f: f, epoch: oldPoolBegins, signedIn: oldPoolBegins}
	disk := oldDisk{planned: oldPoolBegins, voted: oldPoolBegins}
	switch p.oldPoolSetting = setting; {
	case p.newSeats:
		disk = oldDisk{tookOffice: oldPoolBegins}
	case p.queued:
		disk, p.activeFrom = oldDisk{plannedOthers: oldPoolBegins}, oldPoolBegins+p.IntN(oldPoolEnds-oldPoolBegins)
	}
	for range 2*f + 1 {
		p.members = append(p.members, oldMember{oldDisk: disk, images: []oldDisk{disk}, up: true, passed: true, readIn: oldPoolBegins})
	}
	return p
}

func (r oldPoolRules) walk(setting oldPoolSetting, f int, seed uint64) *oldPool {
	p := r.begin(setting, f, seed)
	for p.epoch < oldPoolEnds && p.broken == "" {
		p.step()
	}
	return p
}

var oldPoolActs = []struct {
	name string
	do   func(*oldPool, *oldMember)
}{
	{"some stop", func(_ *oldPool, m *oldMember) { m.up = false }},
	{"some restart", (*oldPool).restartWorker},
	{"some are restored", (*oldPool).restore},
	{"some are cut off", func(_ *oldPool, m *oldMember) { m.cut = true }},
	{"some are linked again", func(_ *oldPool, m *oldMember) { m.cut = false }},
	{"some stop serving the pool", func(_ *oldPool, m *oldMember) { m.unserved = true }},
	{"some read the lane", (*oldPool).read},
	{"some take a view", (*oldPool).takeView},
	{"some vouch", (*oldPool).vouch},
}

func (p *oldPool) step() {
	switch draw := p.IntN(len(oldPoolActs) + 6); {
	case draw < len(oldPoolActs):
		all := p.IntN(2) == 0
		for i := range p.members {
			if all || p.IntN(2) == 0 {
				oldPoolActs[draw].do(p, &p.members[i])
			}
		}
		p.story = append(p.story, oldPoolActs[draw].name)
	case draw == len(oldPoolActs) && !p.moved && !p.halted && (!p.opened || !p.leftOut):
		p.move()
	case draw == len(oldPoolActs)+1 && !p.opened:
		p.opened, p.halted, p.signedIn = true, p.IntN(2) == 0 && !p.leftOut, p.epoch
		p.story = append(p.story, "the lane opens")
	default:
		p.nextEpoch()
	}
	p.allWereDown = p.allWereDown || p.halted && !slices.ContainsFunc(p.members, func(m oldMember) bool { return m.up })
}

func (p *oldPool) move() {
	p.moved, p.story = true, append(p.story, "the key moves")
	for i := range p.f + 1 {
		m := &p.members[i]
		m.limited, m.notedLimit, m.revoked = true, !p.limitOnlyInVault, p.epoch
	}
}

func (p *oldPool) restart(m *oldMember) {
	sawHalt := m.sawHalt && (m.halted || !p.failedSaves)
	*m = oldMember{oldDisk: m.oldDisk, images: m.images, restored: m.restored, sawHalt: sawHalt, up: true, start: p.epoch, revoked: p.epoch}
	m.rested = m.rested && !p.restIsForgotten || m.plannedOthers+idleEpochs < p.epoch
}

// restartWorker may spare the keeper, whose stamp does not show an old vault.
func (p *oldPool) restartWorker(m *oldMember) {
	isProven, revoked := p.keepers && m.up && p.IntN(2) == 0, m.revoked
	if p.restart(m); !isProven {
		return
	}
	m.revoked, m.passed = revoked, m.planned > revoked
	if vault := m.images[p.IntN(len(m.images))]; p.opened {
		m.limited, m.halted, m.restored = vault.limited, vault.halted, true
		m.sawHalt = m.sawHalt && (m.halted || m.passed)
	}
}

func (p *oldPool) restore(m *oldMember) {
	image := m.images[p.IntN(len(m.images))]
	if p.oldVaults && m.planned == 0 && !p.opened && p.IntN(2) == 0 { // the vault alone
		m.limited, m.restored = image.limited, true
		p.restart(m)
	} else if max(image.planned, image.plannedOthers, image.tookOffice)+idleEpochs < p.epoch || p.showsMoves() || p.youngImages {
		m.oldDisk, m.restored, m.sawHalt = image, true, false
		p.restart(m)
	}
}

func (p *oldPool) showsMoves() bool { return p.opened && !p.leftOut }

func (m *oldMember) canRead() bool { return m.up && !m.cut && !m.unserved }

func (p *oldPool) read(m *oldMember) {
	if m.canRead() {
		m.readIn, m.knowsOpening, m.knowsHalt, m.sawHalt = p.epoch, p.opened, p.halted, p.halted
		m.halted = m.halted || p.halted && !p.haltInMemory && (!p.failedSaves || p.IntN(4) == 0)
		if p.halted && !p.passOutlastsHalt {
			m.revoked = max(m.revoked, m.planned)
		}
	}
}

// takeView gives the worst view that there can be. Before the opening it lacks the move.
func (p *oldPool) takeView(m *oldMember) {
	if p.read(m); m.canRead() {
		m.hasView, m.viewOpened, m.ends = true, p.showsMoves() || p.opened && p.trustsAnyOpening, p.showsMoves() && p.moved
		m.knowsHalt = m.knowsHalt && !p.viewDropsHalt
	}
}

// vouch has no flag. A person vouches for a restored disk only where the log would show a move.
func (p *oldPool) vouch(m *oldMember) {
	isTrue := !m.restored
	isChecked := p.showsMoves() && !m.ends && (m.viewOpened || p.vouchWithoutView && !m.hasView)
	hasRead := m.knowsOpening || m.readIn+1 >= p.epoch || p.vouchUnread
	if (isTrue || isChecked) && hasRead {
		m.passed, m.vouchedIn = true, p.epoch
	}
}

func (p *oldPool) mayPlan(m *oldMember) bool {
	if !m.up || m.cut || m.limited || m.halted || m.knowsHalt {
		return false
	}
	isOpen := m.knowsOpening || m.unserved && p.unservedIsOpen
	readLately := max(m.readIn, m.vouchedIn)+1 >= p.epoch || m.vouchedIn != 0 && p.vouchNeverLapses
	if !isOpen && m.voted+idleEpochs < p.epoch && !readLately && !p.passNeverLapses {
		return false
	}
	trusted := m.viewOpened || p.showsUse(m) || p.viewPassesIdle || p.openingTrustsOld && m.knowsOpening
	return m.passed || m.hasView && !m.ends && trusted
}

func (p *oldPool) showsUse(m *oldMember) bool {
	if m.planned == 0 && (p.anyWatermark || p.queued && (!m.rested && !m.notedLimit || p.anyQueuedKey)) {
		return true
	}
	return max(m.planned, m.tookOffice)+idleEpochs >= m.start
}

func (p *oldPool) nextEpoch() {
	p.epoch++
	p.story = append(p.story, "an epoch begins")
	var planners []*oldMember
	for i := range p.members {
		if m := &p.members[i]; p.mayPlan(m) && p.activeFrom <= p.epoch {
			m.planned, planners = p.epoch, append(planners, m)
		}
	}
	if len(planners) > p.f {
		p.sign(planners)
	}
	for i := range p.members {
		m := &p.members[i]
		m.passed = m.passed || len(planners) > p.f && !m.cut
		if p.queued && m.up && !m.cut {
			m.plannedOthers = p.epoch
		}
		m.images = append(m.images, m.oldDisk)
	}
}

func (p *oldPool) sign(signers []*oldMember) {
	switch {
	case p.moved:
		p.broken = "former members sign"
	case slices.ContainsFunc(signers, func(m *oldMember) bool { return m.sawHalt }):
		p.broken = "a member signs after it has read the halt"
	case p.halted && p.signedIn+idleEpochs < p.epoch:
		p.broken = "a halted key signs after a silence that passes a doppelganger check"
	case p.allWereDown:
		p.broken = "a halted key signs although every member has started since the halt"
	}
	p.signedIn = p.epoch
	for _, m := range signers {
		m.voted = p.epoch
	}
}

func TestNoMovedOrHaltedKeyOfAnOldPoolSignsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		rules   oldPoolRules
		setting oldPoolSetting
	}{
		"the rules":        {},
		"haltInMemory":     {rules: oldPoolRules{haltInMemory: true}},
		"vouchUnread":      {rules: oldPoolRules{vouchUnread: true}},
		"vouchWithoutView": {rules: oldPoolRules{vouchWithoutView: true}},
		"viewPassesIdle":   {rules: oldPoolRules{viewPassesIdle: true}},
		"openingTrustsOld": {rules: oldPoolRules{openingTrustsOld: true}},
		"passNeverLapses":  {rules: oldPoolRules{passNeverLapses: true}},
		"unservedIsOpen":   {rules: oldPoolRules{unservedIsOpen: true}},
		"vouchNeverLapses": {rules: oldPoolRules{vouchNeverLapses: true}},
		"youngImages":      {rules: oldPoolRules{youngImages: true}},
		"failed saves":     {setting: oldPoolSetting{failedSaves: true}},
		"viewDropsHalt":    {rules: oldPoolRules{viewDropsHalt: true}, setting: oldPoolSetting{failedSaves: true}},
		"new seats":        {setting: oldPoolSetting{newSeats: true}},
		"anyWatermark":     {rules: oldPoolRules{anyWatermark: true}, setting: oldPoolSetting{newSeats: true}},
		"a queued key":     {setting: oldPoolSetting{queued: true}},
		"anyQueuedKey":     {rules: oldPoolRules{anyQueuedKey: true}, setting: oldPoolSetting{queued: true}},
		"restIsForgotten":  {rules: oldPoolRules{restIsForgotten: true}, setting: oldPoolSetting{queued: true}},
		"old vaults":       {setting: oldPoolSetting{queued: true, oldVaults: true}},
		"limitOnlyInVault": {rules: oldPoolRules{limitOnlyInVault: true}, setting: oldPoolSetting{queued: true, oldVaults: true}},
		"a left-out key":   {setting: oldPoolSetting{leftOut: true}},
		"trustsAnyOpening": {rules: oldPoolRules{trustsAnyOpening: true}, setting: oldPoolSetting{leftOut: true}},
		"proven starts":    {setting: oldPoolSetting{keepers: true}},
		"passOutlastsHalt": {rules: oldPoolRules{passOutlastsHalt: true}, setting: oldPoolSetting{keepers: true}},
	} {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s, f=%d", name, f), func(t *testing.T) {
				t.Parallel()
				isControl, signToTheEnd := c.rules != oldPoolRules{}, 0
				for seed := range uint64(walks) {
					p := c.rules.walk(c.setting, f, seed)
					if p.broken != "" {
						if t.Logf("in walk %d, %s:\n%s", seed, p.broken, strings.Join(p.story, "\n")); !isControl {
							t.Fail()
						}
						return
					}
					if p.signedIn == p.epoch {
						signToTheEnd++
					}
				}
				if t.Logf("the key signs to the end in %d of %d walks", signToTheEnd, walks); isControl || signToTheEnd == 0 {
					t.Error("wanted a failure from a control, and a key that goes on signing from the rules")
				}
			})
		}
	}
}
