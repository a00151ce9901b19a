package poolstate

import (
	"encoding/binary"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// packedPage is a page in about a quarter of its memory. Neighbours come from the same mandates and records, and so
// differ in little but their validator ids, keys, members and sharings.
type packedPage struct {
	Shapes []Validator `codec:"1,shapes"` // with zero for those, and for the position
	Count  uint8       `codec:"2,count"`  // of the rows
	// Rows has for each validator: its place, the number of its shape, its validator id and key, the members of any open move,
	// and the members and the sharing of each generation. A byte before the key or the members gives their length.
	Rows []byte `codec:"3,rows"`
}

// pack gives the same page for the same validators.
func pack(all *places) (p packedPage) {
	shapes := map[string]int{}
	for place, v := range all {
		if v == nil {
			continue
		}
		start := len(p.Rows)
		p.Rows = append(p.Rows, byte(place), 0)
		shape := p.takeRow(*v)
		encoded := codec.Marshal(&shape)
		number, known := shapes[string(encoded)]
		if !known {
			number, shapes[string(encoded)], p.Shapes = len(p.Shapes), len(p.Shapes), append(p.Shapes, shape)
		}
		p.Rows[start+1] = byte(number)
		p.Count++
	}
	return p
}

// takeRow adds to the rows what is a validator's own, and returns its shape.
func (p *packedPage) takeRow(v Validator) Validator {
	takeMembers := func(ids *[]cluster.OperatorID) {
		p.Rows = append(p.Rows, byte(len(*ids)))
		for _, id := range *ids {
			p.Rows = binary.BigEndian.AppendUint32(p.Rows, uint32(id))
		}
		*ids = nil
	}
	key := v.PublicKey[:]
	if v.PublicKey == (tbls.PublicKey{}) {
		key = nil
	}
	p.Rows = append(append(append(p.Rows, v.ValidatorID[:]...), byte(len(key))), key...)
	v.ValidatorID, v.Position, v.PublicKey = manifest.Digest{}, 0, tbls.PublicKey{}
	if v.Open != nil {
		v.Open = new(*v.Open)
		takeMembers(&v.Open.Members)
	}
	v.Generations = slices.Clone(v.Generations)
	for i := range v.Generations {
		g := &v.Generations[i]
		takeMembers(&g.Members)
		p.Rows, g.Sharing = append(p.Rows, g.Sharing[:]...), manifest.Digest{}
	}
	return v
}

// has reports whether one of the shapes passes a test.
func (p *packedPage) has(test func(*Validator) bool) bool {
	for i := range p.Shapes {
		if test(&p.Shapes[i]) {
			return true
		}
	}
	return false
}

// unpack undoes pack, for the page with a number.
func (p *packedPage) unpack(number int) (*places, error) {
	all := new(places)
	r := rowReader{rest: p.Rows}
	unpacked := make([]Validator, p.Count)
	for i := range unpacked {
		place, shape := r.count(), r.count()
		if place >= pageSize || shape >= len(p.Shapes) || r.isShort {
			return nil, errDamagedSnapshot
		}
		v := &unpacked[i]
		*v, all[place] = p.Shapes[shape], v
		v.Position = number*pageSize + place
		r.fill(v)
	}
	if r.isShort || len(r.rest) > 0 {
		return nil, errDamagedSnapshot
	}
	return all, nil
}

// rowReader yields zeros after the end of the rows.
type rowReader struct {
	rest    []byte
	isShort bool
}

func (r *rowReader) take(size int) (taken []byte) {
	if size > len(r.rest) {
		r.isShort = true
		return make([]byte, size)
	}
	taken, r.rest = r.rest[:size], r.rest[size:]
	return taken
}

func (r *rowReader) count() int { return int(r.take(1)[0]) }

func (r *rowReader) members() (ids []cluster.OperatorID) {
	count := r.count()
	for ids = slices.Grow(ids, count); len(ids) < count; {
		ids = append(ids, cluster.OperatorID(binary.BigEndian.Uint32(r.take(4))))
	}
	return slices.Clip(ids)
}

// fill turns a copy of a shape into the next row's validator.
func (r *rowReader) fill(v *Validator) {
	copy(v.ValidatorID[:], r.take(len(v.ValidatorID)))
	copy(v.PublicKey[:], r.take(r.count()))
	if v.Open != nil {
		v.Open = new(*v.Open)
		v.Open.Members = r.members()
	}
	v.Generations = slices.Clone(v.Generations)
	for i := range v.Generations {
		g := &v.Generations[i]
		g.Members = r.members()
		copy(g.Sharing[:], r.take(len(g.Sharing)))
	}
}
