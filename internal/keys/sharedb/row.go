package sharedb

import (
	"cmp"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// row is a validator in 184 bytes, where a ValidatorShares with one generation takes 1,000. It has the fields in which
// validators differ. All others, and so any new field, lie in a pattern that like validators share.
type row struct {
	key     tbls.PublicKey
	pattern *ValidatorShares
	rest    *rest // nil if it is all zero; wholePattern if the pattern is the validator itself

	id        manifest.Digest
	index     duty.ValidatorIndex
	share     *tbls.SecretKey // by itself on the heap, so that no neighbour keeps an erased one in memory
	members   manifest.Committee
	shareKeys []tbls.PublicKey
	policies  []duty.PolicyChange
}

// rest is what the certificate of a new key adds to a row.
type rest struct {
	entry, transcript manifest.Digest
	credentials       deposit.Credentials
	receipts          []manifest.Signature
	past              *past // nil if it is all zero
}

// past is what a validator gains by an import, a resharing or a ceremony.
type past struct {
	lowWatermark, history, allHistory duty.Watermark
	handovers                         []manifest.Handover
	formerMembers                     manifest.Committee
	former                            []manifest.Key
	izar                              *izarkey.Holding
}

var wholePattern, noRest, noPast = new(rest), new(rest), new(past)

// swap exchanges a row's own fields with those of a validator that has one generation. So one list of them serves both ways.
func (r *row) swap(v *ValidatorShares) {
	s := &v.Generations[0]
	swap(&r.key, &s.PublicKey)
	swap(&r.id, &s.ValidatorID)
	swap(&r.index, &v.Index)
	swap(&r.share, &s.Share)
	swap(&r.members, &s.Members)
	swap(&r.shareKeys, &s.Shares)
	swap(&r.policies, &v.Policies)
}

func (r *rest) swap(v *ValidatorShares) {
	s := &v.Generations[0]
	swap(&r.entry, &s.Entry)
	swap(&r.transcript, &s.Transcript)
	swap(&r.credentials, &s.Credentials)
	swap(&r.receipts, &s.Receipts)
}

func (p *past) swap(v *ValidatorShares) {
	s := &v.Generations[0]
	swap(&p.lowWatermark, &s.LowWatermark)
	swap(&p.history, &s.History)
	swap(&p.allHistory, &v.History)
	swap(&p.handovers, &s.Handovers)
	swap(&p.formerMembers, &s.Former)
	swap(&p.former, &v.Former)
	swap(&p.izar, &v.Izar)
}

// izarKey spares a duty the unpacking.
func (r *row) izarKey() *izarkey.Holding {
	switch {
	case r.rest == wholePattern:
		return r.pattern.Izar
	case r.rest == nil || r.rest.past == nil:
		return nil
	}
	return r.rest.past.izar
}

func swap[T any](a, b *T) { *a, *b = *b, *a }

// unpacker turns rows into validators, each in the memory of the last.
type unpacker struct {
	pattern    *ValidatorShares
	rest, past bool // the last row had these
	v          ValidatorShares
	held       [1]CertifiedShare
}

func (u *unpacker) unpack(r row) *ValidatorShares {
	if r.rest == wholePattern {
		return r.pattern
	}
	if r.pattern != u.pattern {
		u.pattern, u.v, u.held[0] = r.pattern, *r.pattern, r.pattern.Generations[0]
		u.v.Generations = u.held[:]
	}
	r.swap(&u.v)
	if r.rest == nil && !u.rest {
		return &u.v
	}
	more := *cmp.Or(r.rest, noRest)
	if more.swap(&u.v); more.past != nil || u.past {
		earlier := *cmp.Or(more.past, noPast)
		earlier.swap(&u.v)
	}
	u.rest, u.past = r.rest != nil, more.past != nil
	return &u.v
}

// packer turns validators into rows. Its zero value is ready.
type packer struct {
	patterns map[string]*ValidatorShares // by their encoding
	last     *ValidatorShares
	v        ValidatorShares
	held     [1]CertifiedShare
}

// pack takes the row that the key has had, if any, since most changes leave the pattern as it is.
func (p *packer) pack(key tbls.PublicKey, v ValidatorShares, earlier *row) (r row) {
	// An Original is no part of a pattern's encoding.
	if len(v.Generations) != 1 || v.Newest().PublicKey != key || v.Newest().Original != "" || v.Newest().Sharing.Original != "" {
		return row{key: key, pattern: new(v), rest: wholePattern}
	}
	p.v, p.held[0] = v, v.Generations[0]
	p.v.Generations = p.held[:]
	r.swap(&p.v)
	var more rest
	var gained past
	if gained.swap(&p.v); !sameBytes(&gained, noPast) {
		more.past = new(gained)
	}
	if more.swap(&p.v); !sameBytes(&more, noRest) {
		r.rest = new(more)
	}
	if earlier != nil && earlier.rest != wholePattern && earlier.pattern != p.last {
		p.note(earlier.pattern)
	}
	if p.last == nil || !p.isLast() {
		pattern := p.v
		pattern.Generations = []CertifiedShare{p.held[0]}
		p.note(&pattern)
	}
	r.pattern = p.last
	return r
}

func (p *packer) isLast() bool {
	generations := p.v.Generations
	defer func() { p.v.Generations = generations }()
	p.v.Generations = p.last.Generations
	return sameBytes(&p.v, p.last) && sameBytes(&p.held[0], &p.last.Generations[0])
}

// note makes a pattern, or an equal one that came before, the last.
func (p *packer) note(pattern *ValidatorShares) {
	if p.patterns == nil {
		p.patterns = map[string]*ValidatorShares{}
	}
	encoded := codec.Marshal(pattern)
	if p.last = p.patterns[string(encoded)]; p.last == nil {
		p.last, p.patterns[string(encoded)] = pattern, pattern
	}
}
