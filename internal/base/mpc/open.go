package mpc

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

// open publishes the rows under their masks, as table entries. The rows are the sum of six pieces. Each pair of members
// knows one: one of the two sends it to the other members, and the other sends its hash.
func (p *Party) open(rows [roles][]byte, firstLeaf uint32, leaves int) ([]byte, error) {
	pieces := p.split(rows, firstLeaf, leaves)
	masked := make([]byte, leaves*txmss.RowSize)
	for _, outside := range txmss.SetsOf(2) {
		piece := pieces[outside]
		if piece == nil {
			continue
		}
		addBytes(masked, piece)
		pair, others := p.rolesOf(outside)
		if p.role != pair[0] {
			sum := sha256.Sum256(piece)
			piece = sum[:]
		}
		p.send(others[0], piece)
		p.send(others[1], piece)
	}
	piece := make([]byte, len(masked))
	for _, outside := range txmss.SetsOf(2) {
		if pieces[outside] != nil {
			continue
		}
		var sum [sha256.Size]byte
		pair, _ := p.rolesOf(outside)
		p.receive(pair[0], piece)
		if p.receive(pair[1], sum[:]); p.err == nil && sum != sha256.Sum256(piece) {
			p.err = fmt.Errorf("%w: two members differ on their piece of a batch", ErrLie)
		}
		addBytes(masked, piece)
	}
	if p.err != nil {
		return nil, p.err
	}
	entries := make([]byte, 0, leaves*txmss.EntrySize)
	for row := range slices.Chunk(masked, txmss.RowSize) {
		entries = append(append(entries, p.run.salt[:]...), row...)
	}
	return entries, nil
}

// split returns our three pieces, each by the two seats that lack it. A piece is its pair's part of the mask, and a random
// part of each of the two terms that both of the pair hold.
func (p *Party) split(rows [roles][]byte, firstLeaf uint32, leaves int) map[txmss.Seats][]byte {
	pieces := map[txmss.Seats][]byte{}
	for outside, key := range p.run.masks {
		pieces[outside] = make([]byte, leaves*txmss.RowSize)
		for leaf := range leaves {
			key.AddMask((*[txmss.RowSize]byte)(pieces[outside][leaf*txmss.RowSize:]), p.run.salt, firstLeaf+uint32(leaf))
		}
	}
	random := make([]byte, leaves*txmss.RowSize)
	for _, lacks := range p.others() {
		rest := rows[lacks]
		pairs := slices.DeleteFunc(txmss.SetsOf(2), func(outside txmss.Seats) bool { return !outside.Has(p.seats[lacks]) })
		for i, outside := range pairs {
			part := rest
			if i < len(pairs)-1 {
				part = random
				clear(part)
				p.pad(lacks, part)
				addBytes(rest, part)
			}
			addBytes(pieces[outside], part) // which does nothing for the pair that we are not in
		}
	}
	return pieces
}

// rolesOf returns the roles of a pair, with its sender first, and those of the two others.
func (p *Party) rolesOf(outside txmss.Seats) (pair, others []role) {
	for each := range roles {
		if outside.Has(p.seats[each]) {
			others = append(others, each)
		} else {
			pair = append(pair, each)
		}
	}
	return pair, others
}
