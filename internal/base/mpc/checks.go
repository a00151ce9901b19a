package mpc

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/xmss"
)

// check is named after the message that it holds to the truth.
type check int

const (
	checkY1 check = iota
	checkY2
	checkG
	checkV
	checks
)

var senderOf = [checks]role{checkY1: first, checkY2: second, checkG: supplier, checkV: second}

const (
	tagSize   = 16
	checkSize = xmss.Top * rounds * tagSize
)

// report has a role's tag for each check in each round of a batch. It is zero where the role has no part.
type report [int(checks) * checkSize]byte

// gmac is GHASH plus a constant, which depends only on the key and the length. The constant drops out of a sum of an
// even number of tags. One nonce serves for all, since only the checker sees a tag, and it has the key.
func (p *Party) gmac(c check, part []uint64) []byte {
	var nonce [12]byte
	return p.taggers[senderOf[c]].Seal(nil, nonce[:], nil, bytesOf(part))
}

func (e exchange) addTag(c check, tag []byte) {
	addBytes(e.tags[int(c)*checkSize+e.number*tagSize:], tag)
}

func (e exchange) tag(c check, part []uint64) { e.addTag(c, e.gmac(c, part)) }

// blankTags are the tags of so many zero words, for the checks of y1 and y2.
type blankTags struct {
	words int
	tags  [2][]byte
}

// tagBlank adds a fourth tag to each check that has three parts. It may overwrite spare.
func (e exchange) tagBlank(spare []uint64) {
	if e.blank.words != len(spare) {
		clear(spare)
		e.blank = blankTags{len(spare), [2][]byte{e.gmac(checkY1, spare), e.gmac(checkY2, spare)}}
	}
	e.addTag(checkY1, e.blank.tags[checkY1])
	e.addTag(checkY2, e.blank.tags[checkY2])
}

// judge fails the party unless the checker finds that the four reports add up to zero.
func (p *Party) judge() {
	const passed = 1
	verdict := []byte{0}
	if p.role == checker {
		for _, other := range p.others() {
			var theirs report
			p.receive(other, theirs[:])
			addBytes(p.tags[:], theirs[:])
		}
		if p.tags == (report{}) {
			verdict[0] = passed
		}
		for _, other := range p.others() {
			p.send(other, verdict)
		}
	} else {
		p.hideTags()
		p.send(checker, p.tags[:])
		p.receive(checker, verdict)
	}
	if p.err == nil && verdict[0] != passed {
		p.err = fmt.Errorf("%w: a batch has failed its checks", ErrLie)
	}
}

// hideTags adds a pad to the two tags of a check of y that would tell the checker something of u.
func (p *Party) hideTags() {
	for _, c := range []check{checkY1, checkY2} {
		var pad [checkSize]byte
		if p.pad(checker, pad[:]); p.role != senderOf[c] {
			addBytes(p.tags[int(c)*checkSize:], pad[:])
		}
	}
}
