package keeper

import (
	"cmp"
	"testing"
)

// This search has each command of a TPM as a step of its own. Processes of one operator share the cell, and each may
// hang or be killed between any two steps. Each was proven by the cell, and so owns every epoch that its disk has not planned.

type cellFlaw string

const (
	namesNoClaim   cellFlaw = "a stamp holds under any claim"
	reusesClaim    cellFlaw = "a process has one claim for all its writes"
	claimUnchecked cellFlaw = "the cell is not read after a claim"
	writeUnchecked cellFlaw = "the cell is not read after a write"
	plansOn        cellFlaw = "a process that finds a twin's write still writes its plan"
)

const (
	cellProcesses = 3
	usesEach      = 2
)

// A disk is a set of plans, each of one process.
type planSet uint8

// cellBody is a stamp or a blank, and names the claim under which it was written.
type cellBody struct {
	isBlank bool
	disk    planSet
	under   int8
}

type cell struct {
	cellBody
	claim int8
}

type cellStep uint8

const (
	unborn cellStep = iota
	idle
	claiming
	checkingClaim
	writing
	checkingWrite
	planning
	ended
)

type cellProcess struct {
	next   cellStep
	seen   cell
	disk   planSet
	plan   planSet // the one that it has staged, if any
	blanks bool    // it is to leave the cell blank
	uses   int8
}

type cellWorld struct {
	cell    cell
	written planSet // by any process, on any disk
	p       [cellProcesses]cellProcess
}

// cellSteps calls take with each next world. It reports whether a process can write a plan with a disk that lacks another's.
func cellSteps(w cellWorld, i int, flaw cellFlaw, take func(cellWorld)) (plansTwice bool) {
	step := func(change func(*cell, *cellProcess)) {
		n := w
		change(&n.cell, &n.p[i])
		n.written |= n.p[i].disk
		take(n)
	}
	read := func(c *cell, p *cellProcess, then cellStep, isSkipped bool) {
		switch {
		case isSkipped || *c == p.seen:
			p.next = then
		case flaw == plansOn:
			p.next = planning
		default:
			*p = cellProcess{next: ended}
		}
	}
	use := int8(usesEach*i) + w.p[i].uses
	switch p := w.p[i]; p.next {
	case unborn: // with the disk that the stamp proves, if there is one
		if c := w.cell; !c.isBlank && (c.under == c.claim || flaw == namesNoClaim) && c.disk&^w.written == 0 {
			step(func(_ *cell, p *cellProcess) { *p = cellProcess{next: idle, seen: c, disk: c.disk} })
		}
	case idle:
		for _, next := range []cellProcess{{plan: 1 << use}, {plan: 1 << use, blanks: true}, {}} {
			step(func(c *cell, p *cellProcess) { p.plan, p.blanks = next.plan, next.blanks; read(c, p, claiming, false) })
		}
	case claiming:
		step(func(c *cell, p *cellProcess) {
			if c.claim = use + 1; flaw == reusesClaim {
				c.claim = int8(i + 1)
			}
			p.seen.claim, p.next = c.claim, checkingClaim
		})
	case checkingClaim:
		step(func(c *cell, p *cellProcess) { read(c, p, writing, flaw == claimUnchecked) })
	case writing:
		step(func(c *cell, p *cellProcess) {
			c.cellBody = cellBody{isBlank: p.blanks, disk: p.disk | p.plan, under: p.seen.claim}
			p.seen.cellBody, p.next = c.cellBody, checkingWrite
		})
	case checkingWrite:
		step(func(c *cell, p *cellProcess) { read(c, p, planning, flaw == writeUnchecked) })
	case planning:
		step(func(_ *cell, p *cellProcess) {
			if *p = (cellProcess{next: idle, seen: p.seen, disk: p.disk | p.plan, uses: p.uses + 1}); p.uses == usesEach {
				p.next = ended
			}
		})
		return p.plan != 0 && w.written&^p.disk != 0
	case ended:
	}
	return false
}

func TestProcessesThatShareACellNeverPlanPastEachOther(t *testing.T) {
	for _, flaw := range []cellFlaw{"", namesNoClaim, reusesClaim, claimUnchecked, writeUnchecked, plansOn} {
		t.Run(cmp.Or(string(flaw), "the rules"), func(t *testing.T) {
			seen, queue := map[cellWorld]bool{{}: true}, []cellWorld{{}}
			take := func(n cellWorld) {
				if !seen[n] {
					seen[n], queue = true, append(queue, n)
				}
			}
			var plansTwice, allPlan bool
			for ; len(queue) > 0 && !plansTwice; queue = queue[1:] {
				allPlan = allPlan || queue[0].written == 1<<(cellProcesses*usesEach)-1
				for i := range cellProcesses {
					plansTwice = cellSteps(queue[0], i, flaw, take) || plansTwice
				}
			}
			t.Logf("%d states", len(seen))
			if plansTwice != (flaw != "") || flaw == "" && !allPlan {
				t.Errorf("an epoch is planned twice: %v; each process plans in turn: %v", plansTwice, allPlan)
			}
		})
	}
}
