package sharedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// subject is what a rewrite never takes apart: a peer's record, a pool's mark, or all that we have of one validator's key.
// So no copy has a share from after a handover without the limit that the handover has set.
type subject struct {
	kind subjectKind
	name tbls.PublicKey // the other kinds' names are shorter
}

type subjectKind uint8

// In the order of a new file.
const (
	aPeer subjectKind = iota
	aPool
	aKey
)

func peerSubject(id cluster.OperatorID) subject {
	s := subject{kind: aPeer}
	binary.BigEndian.PutUint32(s.name[:], uint32(id))
	return s
}

func poolSubject(id manifest.Digest) subject {
	s := subject{kind: aPool}
	copy(s.name[:], id[:])
	return s
}

func keySubject(key tbls.PublicKey) subject { return subject{aKey, key} }

func compareSubjects(a, b subject) int {
	return cmp.Or(cmp.Compare(a.kind, b.kind), bytes.Compare(a.name[:], b.name[:]))
}

func inOrder(subjects []subject) []subject {
	slices.SortFunc(subjects, compareSubjects)
	return slices.Compact(subjects)
}

// subjects yields each subject of the contents, some more than once.
func (c *Contents) subjects(yield func(subject) bool) {
	for key := range c.Validators.Keys {
		if !yield(keySubject(key)) {
			return
		}
	}
	_ = each(c.Peers, yield, peerSubject) &&
		each(c.Pools, yield, poolSubject) &&
		each(c.Histories, yield, keySubject) &&
		each(c.Pending, yield, func(digest manifest.Digest) subject { return keySubject(c.Pending[digest].PublicKey) }) &&
		each(c.Limits, yield, func(name GenerationName) subject { return keySubject(name.PublicKey) })
}

func each[K comparable, V any](m map[K]V, yield func(subject) bool, subjectOf func(K) subject) (goesOn bool) {
	for key := range m {
		if !yield(subjectOf(key)) {
			return false
		}
	}
	return true
}

// subjects returns all that a change touches.
func (d *difference) subjects() []subject {
	subjects := slices.Collect(d.news.subjects)
	for _, id := range d.GonePeers {
		subjects = append(subjects, peerSubject(id))
	}
	for _, id := range d.GonePools {
		subjects = append(subjects, poolSubject(id))
	}
	for _, key := range slices.Concat(d.GoneValidators, d.GoneHistories) {
		subjects = append(subjects, keySubject(key))
	}
	for _, digest := range d.GonePending {
		subjects = append(subjects, keySubject(d.before.Pending[digest].PublicKey))
	}
	for _, name := range d.GoneLimits {
		subjects = append(subjects, keySubject(name.PublicKey))
	}
	return inOrder(subjects)
}

// belongings finds a key's pending shares and limits, in any of the states that it has noted.
type belongings struct {
	pending map[tbls.PublicKey][]manifest.Digest
	limits  map[tbls.PublicKey][]GenerationName
}

func newBelongings() belongings {
	return belongings{map[tbls.PublicKey][]manifest.Digest{}, map[tbls.PublicKey][]GenerationName{}}
}

func (b belongings) note(c *Contents) {
	for digest, p := range c.Pending {
		if !slices.Contains(b.pending[p.PublicKey], digest) {
			b.pending[p.PublicKey] = append(b.pending[p.PublicKey], digest)
		}
	}
	for name := range c.Limits {
		if !slices.Contains(b.limits[name.PublicKey], name) {
			b.limits[name.PublicKey] = append(b.limits[name.PublicKey], name)
		}
	}
}

// copy gives some subjects to contents that lack them.
func (b belongings) copy(to, from *Contents, subjects ...subject) {
	for _, s := range subjects {
		switch s.kind {
		case aPeer:
			copyEntries(to.Peers, from.Peers, cluster.OperatorID(binary.BigEndian.Uint32(s.name[:])))
		case aPool:
			copyEntries(to.Pools, from.Pools, manifest.Digest(s.name[:]))
		case aKey:
			if v, known := from.Validators.Find(s.name); known {
				to.Validators.Set(s.name, v)
			}
			copyEntries(to.Histories, from.Histories, s.name)
			copyEntries(to.Pending, from.Pending, b.pending[s.name]...)
			copyEntries(to.Limits, from.Limits, b.limits[s.name]...)
		}
	}
}

func copyEntries[K comparable, V any](to, from map[K]V, keys ...K) {
	for _, key := range keys {
		if value, has := from[key]; has {
			to[key] = value
		}
	}
}

// only returns some subjects, under the contents' own head.
func (b belongings) only(c *Contents, subjects ...subject) *Contents {
	part := NewContents(c.Identity, c.Record)
	part.Unknown = c.Unknown
	b.copy(part, c, subjects...)
	return part
}

// dropErased takes out of an earlier form what must not outlive its removal from the present: the secrets of leanXMSS
// keys, which lie in the records, and a peer whose local id is no longer its own. It also drops the sharings of erased
// shares, or each resharing would leave a form behind.
func (b belongings) dropErased(earlier, present *Contents) {
	for id, record := range earlier.Peers {
		if present.Peers[id].Identity != record.Identity {
			delete(earlier.Peers, id)
		}
	}
	for key, v := range earlier.Validators.All {
		holdings := b.izarKeys(present, key)
		v.Izar, v.Generations = withoutErased(v.Izar, holdings), withoutErasedShares(v.Generations)
		// A leanXMSS key needs an entry, and a later change may have had no room for the certificate.
		if earlier.Validators.Set(key, v); v.Generations[0].Share == erasedShare && len(holdings) == 0 {
			earlier.Validators.Delete(key)
		}
	}
	for digest, p := range earlier.Pending {
		p.Izar = withoutErased(p.Izar, b.izarKeys(present, p.PublicKey))
		if earlier.Pending[digest] = p; p.Share == erasedShare {
			delete(earlier.Pending, digest)
		}
	}
}

// withoutErasedShares keeps the newest generation in any case.
func withoutErasedShares(generations []CertifiedShare) []CertifiedShare {
	last := len(generations) - 1
	older := slices.DeleteFunc(slices.Clone(generations[:last]), func(s CertifiedShare) bool { return s.Share == erasedShare })
	return append(older, generations[last])
}

func (b belongings) izarKeys(c *Contents, key tbls.PublicKey) []*izarkey.Holding {
	holdings := []*izarkey.Holding{c.IzarKey(key)}
	for _, digest := range b.pending[key] {
		holdings = append(holdings, c.Pending[digest].Izar)
	}
	return slices.DeleteFunc(holdings, func(h *izarkey.Holding) bool { return h == nil })
}

// withoutErased returns a holding with only those secrets that one of the present holdings has too. It is never longer.
func withoutErased(h *izarkey.Holding, present []*izarkey.Holding) *izarkey.Holding {
	if h == nil {
		return nil
	}
	at := slices.IndexFunc(present, func(p *izarkey.Holding) bool {
		return maps.Equal(p.Masks, h.Masks) && p.VRFSeed == h.VRFSeed && p.Unknown == h.Unknown
	})
	if at < 0 {
		return nil
	}
	kept := *h
	kept.Seatings = slices.Clone(h.Seatings)
	for i, s := range kept.Seatings {
		now := cmp.Or(present[at].Seating(s.Generation), new(izarkey.Seating))
		if !maps.Equal(s.Coins, now.Coins) || !maps.Equal(s.Veils, now.Veils) || s.Unknown != now.Unknown {
			hadKeys := len(s.Coins)+len(s.Veils) > 0
			kept.Seatings[i] = izarkey.Seating{Generation: s.Generation, Members: s.Members, Unconfirmed: s.Unconfirmed || hadKeys}
		}
	}
	return &kept
}

// hasMore reports whether a holding has a secret or a proof that an earlier one lacks. Neither has an erased secret.
func hasMore(h, earlier *izarkey.Holding) bool {
	if h == nil || earlier == nil {
		return h != nil
	}
	return len(h.Possession) > len(earlier.Possession) || slices.ContainsFunc(h.Seatings, func(s izarkey.Seating) bool {
		return len(s.Coins) > 0 && (earlier.Secrets(s.Generation) == nil || earlier.IsConfirmed(s.Generation) == s.Unconfirmed)
	})
}
