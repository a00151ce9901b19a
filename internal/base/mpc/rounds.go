package mpc

import (
	"github.com/splitkey/splitkey/internal/base/xmss"
)

const (
	valueWords = 3   // that hold a chain's value. The last has 32 bits to spare, which are never opened
	rowWords   = 5   // of Keccak's state. The value comes from its first row alone
	rate       = 136 // of Keccak-256, in bytes
	lastRound  = rounds - 1
)

// step hashes each chain's value at a position, and leaves the next one's terms.
func (p *Party) step(firstLeaf uint32, position int) {
	p.absorb(firstLeaf, position)
	for round := 0; round < rounds && p.err == nil; round++ {
		size := p.multiply(round)
		e := exchange{p, p.x[:size], p.y[:size], p.crossed[:size], position*rounds + round, round == lastRound}
		switch p.role {
		case checker:
			e.check()
		case supplier:
			e.supply()
		default:
			e.compute()
		}
	}
}

// absorb puts each chain's shared value into a Keccak block. The block's public bytes count as part of v.
func (p *Party) absorb(firstLeaf uint32, position int) {
	const u, b, a, v = checker, first, second, supplier
	parts := [roles][2][]role{
		checker: {{v}, {a, b}}, first: {{v, u}, {a}}, second: {{v, u}, {b}}, supplier: {{u}, {a, b}},
	}[p.role]
	clear(p.x)
	clear(p.y)
	for chain := range len(p.x) / stateWords {
		prefix := xmss.StepPrefix(p.run.parameter, firstLeaf+uint32(chain/xmss.Chains), chain%xmss.Chains, position)
		blocks := [2][]byte{bytesOf(p.x[chain*stateWords:]), bytesOf(p.y[chain*stateWords:])}
		if p.role != supplier {
			copy(blocks[0], prefix)
			blocks[0][len(prefix)+xmss.ValueSize], blocks[0][rate-1] = 0x01, 0x80
		}
		for i, block := range blocks {
			for _, term := range parts[i] {
				addBytes(block[len(prefix):][:xmss.ValueSize], bytesOf(p.terms[term][chain*valueWords:]))
			}
		}
	}
}

// multiply is the part of a round that needs no peer. It leaves cross(x, y) in crossed, and chi(m) or chi(l) in x.
// It returns how many words those now have.
//
// The last two rounds keep only what the value needs. For that, the last round's linear step comes before the messages
// of the round before.
func (p *Party) multiply(round int) (size int) {
	chains, knowsM := len(p.x)/stateWords, p.role == first || p.role == second
	var x, y, square, crossed state
	squared, constant := &y, uint64(0)
	if knowsM {
		squared, constant = &x, roundConstants[round]
	}
	for chain := range chains {
		at := chain * stateWords
		if round == lastRound {
			copy(x[:rowWords], p.x[chain*rowWords:])
			copy(y[:rowWords], p.y[chain*rowWords:])
		} else {
			linear(&x, (*state)(p.x[at:]))
			linear(&y, (*state)(p.y[at:]))
		}
		if round < lastRound-1 {
			cross((*state)(p.crossed[at:]), &x, &y)
			chi((*state)(p.x[at:]), squared)
			p.x[at] ^= constant
			size += stateWords
			continue
		}
		cross(&crossed, &x, &y)
		chi(&square, squared)
		square[0] ^= constant
		kept := valueWords
		if round < lastRound {
			linear(&x, &square)
			linear(&y, &crossed)
			square, crossed, kept = x, y, rowWords
		}
		copy(p.x[size:], square[:kept])
		size += copy(p.crossed[size:], crossed[:kept])
	}
	return size
}

// exchange is the part of one round that follows multiply. It leaves the new state in x and y.
type exchange struct {
	*Party
	x, y, crossed []uint64
	number        int // of the round, in the whole batch
	isLast        bool
}

func (e exchange) check() {
	add(e.crossed, e.x)
	e.makeG()
	add(e.crossed, e.y)
	e.tag(checkG, e.x)
	e.tag(checkY1, e.crossed)
	e.tag(checkY2, e.crossed)
	e.tagBlank(e.crossed)
	e.receive(second, bytesOf(e.x))
	e.tag(checkV, e.x)
	e.keep(supplier, e.x)
}

func (e exchange) supply() {
	e.tag(checkY1, e.crossed)
	e.tag(checkY2, e.crossed)
	e.makeG()
	e.send(second, bytesOf(e.x))
	e.drawTerm(checker, e.x)
}

// makeG puts g into x, and l' into y.
func (e exchange) makeG() {
	e.pad(second, bytesOf(e.x))
	e.drawTerm(second, e.y)
	if e.pad(first, bytesOf(e.y)); e.isLast {
		e.keep(first, e.y)
		add(e.terms[first], e.terms[second])
	}
	add(e.x, e.y)
}

// compute is the first's and the second's part.
func (e exchange) compute() {
	other, theirs, spare := second, checkY2, e.y
	if e.role == first {
		e.pad(second, bytesOf(e.crossed))
	} else {
		other, theirs = first, checkY1
		e.receive(supplier, bytesOf(spare))
		e.tag(checkG, spare)
		add(e.crossed, spare)
	}
	e.send(other, bytesOf(e.crossed))
	e.receive(other, bytesOf(spare))
	add(e.crossed, spare)
	e.tag(theirs, e.crossed)
	add(e.x, e.crossed)

	v := spare
	e.drawTerm(checker, v)
	if add(v, e.x); e.role == first {
		e.tag(checkV, v)
	} else {
		e.send(checker, bytesOf(v))
	}
	e.keep(supplier, v)
	e.drawTerm(other, e.y)
}

func (e exchange) drawTerm(lacks role, to []uint64) {
	e.draw(lacks, to)
	e.keep(lacks, to)
}

// keep notes a term of the hash's result.
func (e exchange) keep(lacks role, term []uint64) {
	if e.isLast {
		copy(e.terms[lacks], term)
	}
}
