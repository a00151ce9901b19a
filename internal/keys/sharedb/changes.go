package sharedb

import (
	"bytes"
	"io"
	"maps"
	"reflect"
	"slices"
	"unsafe"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Each save appends a change to the vault: the records of encoding.go for what is new or different, and then a footer.
// The records have no shares. The vault keeps those apart, as secrets that it can erase one by one.
var footerFormat = codec.Define[footer]("share database change", 1) // last in each change of `keys.vault`

// footer has what the records of a change leave out, and what the change removes.
type footer struct {
	Validators []validatorNote    `codec:"1,validators"`          // one for each entry, in order
	Pending    []vault.SecretName `codec:"2,pending_share_names"` // one for each pending share, in order

	GonePeers      []cluster.OperatorID `codec:"3,removed_peers"`          // by local id
	GoneValidators []tbls.PublicKey     `codec:"4,removed_validators"`     // by key
	GonePending    []manifest.Digest    `codec:"5,removed_pending_shares"` // by the digest of the sharing
	GoneLimits     []GenerationName     `codec:"6,removed_limits"`         // those of closed generations
	GonePools      []manifest.Digest    `codec:"7,removed_pools"`          // by id
	GoneHistories  []tbls.PublicKey     `codec:"8,removed_histories"`      // by key
}

type validatorNote struct {
	Generations []generationNote `codec:"1,generations"` // one for each generation that the validator has after the change
}

type generationNote struct {
	// Kept counts from 1 the validator's earlier generation that this one is. With zero, it is the entry's next.
	Kept  uint32           `codec:"1,kept"`
	Share vault.SecretName `codec:"2,share_name"` // zero if it is kept, or has no share
}

// difference leads from one state to the next.
type difference struct {
	before *Contents
	news   Contents // its maps have only what is new or different
	footer
	vault.Change

	// dropped counts the shares in the earlier form of all that differs. Each that turns up again is taken off.
	dropped map[vault.SecretName]int
}

func differenceOf(before, after *Contents) *difference {
	d := &difference{before: before, news: *after, dropped: map[vault.SecretName]int{}}
	d.news.Peers, d.GonePeers = compare(before.Peers, after.Peers)
	d.news.Validators, d.GoneValidators = after.Validators.differenceFrom(&before.Validators)
	d.news.Pending, d.GonePending = compare(before.Pending, after.Pending)
	d.news.Limits, d.GoneLimits = compare(before.Limits, after.Limits)
	d.news.Pools, d.GonePools = compare(before.Pools, after.Pools)
	d.news.Histories, d.GoneHistories = compare(before.Histories, after.Histories)

	drop := func(share *tbls.SecretKey) {
		if share != nil && share != erasedShare {
			d.dropped[secretOf(share).Name()]++
		}
	}
	for _, key := range d.touchedValidators() {
		for _, held := range before.Validators.Get(key).Generations {
			drop(held.Share)
		}
	}
	for _, digest := range d.touchedPending() {
		drop(before.Pending[digest].Share)
	}
	return d
}

func (d *difference) touchedValidators() []tbls.PublicKey {
	return slices.AppendSeq(slices.Clip(d.GoneValidators), d.news.Validators.Keys)
}

func (d *difference) touchedPending() []manifest.Digest {
	return slices.AppendSeq(slices.Clip(d.GonePending), maps.Keys(d.news.Pending))
}

// dropsOtherSecrets reports whether a secret goes that lies in the records, where only a rewrite erases it.
func (d *difference) dropsOtherSecrets() bool {
	return slices.ContainsFunc(d.touchedValidators(), func(key tbls.PublicKey) bool {
		return goes(d.before.Validators.Get(key).Izar, d.news.Validators.Get(key).Izar)
	}) || slices.ContainsFunc(d.touchedPending(), func(digest manifest.Digest) bool {
		return goes(d.before.Pending[digest].Izar, d.news.Pending[digest].Izar)
	})
}

func goes(before, after *izarkey.Holding) bool { return before != nil && after != before }

func compare[K comparable, V any](before, after map[K]V) (different map[K]V, gone []K) {
	different = map[K]V{}
	stayed := 0
	var pair [2]V
	for key, value := range after {
		old, had := before[key]
		if had {
			stayed++
		}
		if pair = [2]V{old, value}; !had || !same(&pair[0], &pair[1]) {
			different[key] = value
		}
	}
	if stayed == len(before) {
		return different, nil
	}
	for key := range before {
		if _, stays := after[key]; !stays {
			gone = append(gone, key)
		}
	}
	return different, gone
}

// same first compares the values' own bytes, which settles nearly all: what they point to never changes.
func same[V any](a, b *V) bool { return sameBytes(a, b) || reflect.DeepEqual(a, b) }

func sameBytes[V any](a, b *V) bool {
	bytesOf := func(v *V) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }
	return bytes.Equal(bytesOf(a), bytesOf(b))
}

func secretOf(share *tbls.SecretKey) *vault.Secret { return (*vault.Secret)(share.Bytes()) }

// change returns the difference for the vault, which may write it once.
func (d *difference) change() *vault.Change {
	d.Size = d.news.size()
	d.Write = func(w io.Writer) error {
		if err := d.news.encodeAs(w, d.stripValidator, d.stripPending); err != nil {
			return err
		}
		_, err := w.Write(footerFormat.Encode(&d.footer))
		return err
	}
	for _, v := range d.news.Validators.Scan {
		for i := range v.Generations {
			d.keep(v.Generations[i].Share)
		}
	}
	for _, p := range d.news.Pending {
		d.keep(p.Share)
	}
	for name, copies := range d.dropped {
		d.Erased = append(d.Erased, slices.Repeat([]vault.SecretName{name}, copies)...)
	}
	return &d.Change
}

func (d *difference) keep(share *tbls.SecretKey) {
	if share == nil || share == erasedShare {
		return
	}
	if secret := secretOf(share); len(d.dropped) > 0 && d.dropped[secret.Name()] > 0 {
		d.dropped[secret.Name()]--
	} else {
		d.Added = append(d.Added, *secret)
	}
}

func nameOfShare(share *tbls.SecretKey) vault.SecretName {
	switch share {
	case nil:
		return vault.SecretName{}
	case erasedShare:
		return nameOfErased
	}
	return secretOf(share).Name()
}

func (d *difference) stripValidator(e *entry) {
	var notes []generationNote
	earlier, all := d.before.Validators.Get(e.Key).Generations, e.Validator.Generations
	e.Validator.Generations = nil
	for i := range all {
		var note generationNote
		for k := range earlier {
			if earlier[k].Generation == all[i].Generation && same(&earlier[k], &all[i]) {
				note.Kept = uint32(k + 1)
			}
		}
		if held := all[i]; note.Kept == 0 {
			note.Share, held.Share = nameOfShare(held.Share), nil
			e.Validator.Generations = append(e.Validator.Generations, held)
		}
		notes = append(notes, note)
	}
	d.Validators = append(d.Validators, validatorNote{notes})
}

func (d *difference) stripPending(p *PendingShare) {
	d.Pending = append(d.Pending, nameOfShare(p.Share))
	p.Share = nil
}
