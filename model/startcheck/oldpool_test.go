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

	// youngImages lifts an assumption: that no image from before a hidden move runs within idleEpochs of its last plan.
	youngImages bool
}

const idleEpochs = 2

type oldDisk struct {
	limited, halted, unserved bool
	planned, voted            int
}

type oldMember struct {
	oldDisk
	images   []oldDisk
	restored bool
	sawHalt  bool // since its disk was last restored

	up, cut                   bool
	start, readIn             int
	knowsOpening              bool
	hasView, viewOpened, ends bool
	passed                    bool // by plans or by a vouch
}

type oldPool struct {
	oldPoolRules
	*rand.Rand
	f       int
	members []oldMember // the honest ones
	epoch   int

	moved, opened, halted bool
	signedIn              int  // or the epoch of the halt, if that is later
	allWereDown           bool // at one moment after the halt
	broken                string
	story                 []string
}

func (r oldPoolRules) walk(f int, seed uint64) *oldPool {
	const first, last = 5, 16
	p := &oldPool{oldPoolRules: r, Rand: rand.New(rand.NewPCG(seed, 1)), f: f, epoch: first, signedIn: first}
	disk := oldDisk{planned: first, voted: first}
	for range 2*f + 1 {
		p.members = append(p.members, oldMember{oldDisk: disk, images: []oldDisk{disk}, up: true, passed: true, readIn: first})
	}
	for p.epoch < last && p.broken == "" {
		p.step()
	}
	return p
}

var oldPoolActs = []struct {
	name string
	do   func(*oldPool, *oldMember)
}{
	{"some stop", func(_ *oldPool, m *oldMember) { m.up = false }},
	{"some restart", (*oldPool).restart},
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
	case draw == len(oldPoolActs) && !p.moved && !p.halted:
		p.moved, p.story = true, append(p.story, "the key moves")
		for i := range p.f + 1 {
			p.members[i].limited = true
		}
	case draw == len(oldPoolActs)+1 && !p.opened:
		p.opened, p.halted, p.signedIn = true, p.IntN(2) == 0, p.epoch
		p.story = append(p.story, "the lane opens")
	default:
		p.nextEpoch()
	}
	p.allWereDown = p.allWereDown || p.halted && !slices.ContainsFunc(p.members, func(m oldMember) bool { return m.up })
}

func (p *oldPool) restart(m *oldMember) {
	*m = oldMember{oldDisk: m.oldDisk, images: m.images, restored: m.restored, sawHalt: m.sawHalt, up: true, start: p.epoch}
}

func (p *oldPool) restore(m *oldMember) {
	if image := m.images[p.IntN(len(m.images))]; image.planned+idleEpochs < p.epoch || p.opened || p.youngImages {
		m.oldDisk, m.restored, m.sawHalt = image, true, false
		p.restart(m)
	}
}

func (m *oldMember) canRead() bool { return m.up && !m.cut && !m.unserved }

func (p *oldPool) read(m *oldMember) {
	if m.canRead() {
		m.readIn, m.knowsOpening, m.sawHalt = p.epoch, p.opened, p.halted
		m.halted = p.halted && !p.haltInMemory
	}
}

// takeView gives the worst view that there can be. Before the opening it lacks the move.
func (p *oldPool) takeView(m *oldMember) {
	if p.read(m); m.canRead() {
		m.hasView, m.viewOpened, m.ends = true, p.opened, p.opened && p.moved
	}
}

// vouch has no flag. A person vouches for a restored disk only where the log would show a move.
func (p *oldPool) vouch(m *oldMember) {
	isTrue := !m.restored
	isChecked := p.opened && !m.ends && (m.viewOpened || p.vouchWithoutView && !m.hasView)
	hasRead := m.knowsOpening || m.readIn+1 >= p.epoch || p.vouchUnread
	m.passed = m.passed || (isTrue || isChecked) && hasRead
}

func (p *oldPool) mayPlan(m *oldMember) bool {
	if !m.up || m.cut || m.limited || m.halted || m.knowsOpening && p.halted {
		return false
	}
	isOpen := m.knowsOpening || m.unserved && p.unservedIsOpen
	if !isOpen && m.voted+idleEpochs < p.epoch && m.readIn+1 < p.epoch && !p.passNeverLapses {
		return false
	}
	trusted := m.viewOpened || m.planned+idleEpochs >= m.start || p.viewPassesIdle || p.openingTrustsOld && m.knowsOpening
	return m.passed || m.hasView && !m.ends && trusted
}

func (p *oldPool) nextEpoch() {
	p.epoch++
	p.story = append(p.story, "an epoch begins")
	var planners []*oldMember
	for i := range p.members {
		if m := &p.members[i]; p.mayPlan(m) {
			m.planned, planners = p.epoch, append(planners, m)
		}
	}
	if len(planners) > p.f {
		p.sign(planners)
	}
	for i := range p.members {
		m := &p.members[i]
		m.passed = m.passed || len(planners) > p.f && !m.cut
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
	for name, r := range map[string]oldPoolRules{
		"the rules":        {},
		"haltInMemory":     {haltInMemory: true},
		"vouchUnread":      {vouchUnread: true},
		"vouchWithoutView": {vouchWithoutView: true},
		"viewPassesIdle":   {viewPassesIdle: true},
		"openingTrustsOld": {openingTrustsOld: true},
		"passNeverLapses":  {passNeverLapses: true},
		"unservedIsOpen":   {unservedIsOpen: true},
		"youngImages":      {youngImages: true},
	} {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s, f=%d", name, f), func(t *testing.T) {
				t.Parallel()
				isControl, signToTheEnd := r != oldPoolRules{}, 0
				for seed := range uint64(walks) {
					p := r.walk(f, seed)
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
