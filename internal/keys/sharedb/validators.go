package sharedb

import (
	"bytes"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// Validators is a table of validators by key, in no order. Its zero value is empty.
// Its rows never change once a state has them, and the next state shares all buckets that it leaves alone. So a save
// costs what it changes, and the table is never older than the vault, nor kept anywhere else.
type Validators struct {
	buckets [][]row                             // as many as bucketsFor says, each sorted by key
	changed map[tbls.PublicKey]*ValidatorShares // since the last settle; nil for one that is deleted
	count   int
}

// rowsInBucket is the most that a bucket has on average.
const rowsInBucket = 128

func bucketsFor(count int) int {
	if count == 0 {
		return 0
	}
	return 1 << bits.Len(uint(count-1)/rowsInBucket)
}

// bucketSeed is secret, since a pool can choose keys.
var bucketSeed = maphash.MakeSeed()

func bucketOf(key *tbls.PublicKey, buckets int) int {
	return int(maphash.Bytes(bucketSeed, key[:]) & uint64(buckets-1))
}

func search(bucket []row, key *tbls.PublicKey) (at int, found bool) {
	end := len(bucket)
	for at < end { // the library's search would copy a row at each step
		if middle := (at + end) / 2; bytes.Compare(bucket[middle].key[:], key[:]) < 0 {
			at = middle + 1
		} else {
			end = middle
		}
	}
	return at, at < len(bucket) && bucket[at].key == *key
}

func (t *Validators) row(key *tbls.PublicKey) *row {
	if len(t.buckets) == 0 {
		return nil
	}
	bucket := t.buckets[bucketOf(key, len(t.buckets))]
	if at, found := search(bucket, key); found {
		return &bucket[at]
	}
	return nil
}

// Len counts the validators.
func (t *Validators) Len() int { return t.count }

// Has reports whether there is a validator with this key.
func (t *Validators) Has(key tbls.PublicKey) bool {
	if v, isChanged := t.changed[key]; isChanged {
		return v != nil
	}
	return t.row(&key) != nil
}

// Find returns a validator, which only Set can change.
func (t *Validators) Find(key tbls.PublicKey) (_ ValidatorShares, known bool) {
	v, isChanged := t.changed[key]
	if r := t.row(&key); !isChanged && r != nil {
		v = new(unpacker).unpack(*r)
	}
	if v == nil {
		return ValidatorShares{}, false
	}
	return *v, true
}

// Get is Find, with a zero value for an unknown key.
func (t *Validators) Get(key tbls.PublicKey) ValidatorShares {
	v, _ := t.Find(key)
	return v
}

// Set adds or replaces a validator.
func (t *Validators) Set(key tbls.PublicKey, v ValidatorShares) { t.put(key, &v) }

func (t *Validators) put(key tbls.PublicKey, v *ValidatorShares) {
	if !t.Has(key) {
		t.count++
	}
	t.note(key, v)
}

// Delete does nothing for an unknown key.
func (t *Validators) Delete(key tbls.PublicKey) {
	if t.Has(key) {
		t.count--
		t.note(key, nil)
	}
}

// Clear deletes all validators.
func (t *Validators) Clear() { *t = Validators{} }

// expectChanges spares the map of changes its growth.
func (t *Validators) expectChanges(count int) {
	if t.changed == nil && count > 0 {
		t.changed = make(map[tbls.PublicKey]*ValidatorShares, count)
	}
}

func (t *Validators) note(key tbls.PublicKey, v *ValidatorShares) {
	if t.changed == nil {
		t.changed = map[tbls.PublicKey]*ValidatorShares{}
	}
	t.changed[key] = v
}

// Scan yields each validator in the memory of the last, so keep no pointer into its Generations: Get gives one to keep.
// The loop may set or delete validators, as in that of a map.
func (t *Validators) Scan(yield func(tbls.PublicKey, ValidatorShares) bool) {
	u := new(unpacker)
	t.walk(func(r *row) bool { return yield(r.key, *u.unpack(*r)) }, yield)
}

// All is Scan with values to keep, for 1 KiB of garbage each.
func (t *Validators) All(yield func(tbls.PublicKey, ValidatorShares) bool) {
	t.walk(func(r *row) bool { return yield(r.key, *new(unpacker).unpack(*r)) }, yield)
}

// Keys yields each key.
func (t *Validators) Keys(yield func(tbls.PublicKey) bool) {
	t.walk(func(r *row) bool { return yield(r.key) }, func(key tbls.PublicKey, _ ValidatorShares) bool { return yield(key) })
}

// HeldShare is our share of one certified sharing, or nil.
type HeldShare struct {
	Generation uint32
	Share      *tbls.SecretKey
}

// Shares yields that of each sharing of each validator. It unpacks no row, and so takes a tenth of a Scan's time.
func (t *Validators) Shares(yield func(tbls.PublicKey, HeldShare) bool) {
	each := func(key tbls.PublicKey, v ValidatorShares) bool {
		for i := range v.Generations {
			if !yield(key, HeldShare{v.Generations[i].Generation, v.Generations[i].Share}) {
				return false
			}
		}
		return true
	}
	t.walk(func(r *row) bool {
		if r.rest == wholePattern {
			return each(r.key, *r.pattern)
		}
		return yield(r.key, HeldShare{r.pattern.Generations[0].Generation, r.share})
	}, each)
}

func (t *Validators) walk(settled func(*row) bool, changed func(tbls.PublicKey, ValidatorShares) bool) {
	for _, bucket := range t.buckets {
		for i := range bucket {
			var v *ValidatorShares
			var isChanged bool
			if len(t.changed) > 0 {
				v, isChanged = t.changed[bucket[i].key]
			}
			if !isChanged && !settled(&bucket[i]) || v != nil && !changed(bucket[i].key, *v) {
				return
			}
		}
	}
	for key, v := range t.changed {
		if v != nil && t.row(&key) == nil && !changed(key, *v) {
			return
		}
	}
}

func (t *Validators) clone() Validators { return Validators{t.buckets, maps.Clone(t.changed), t.count} }

// differenceFrom returns the validators that are new or different, and the keys of those that are gone.
func (t *Validators) differenceFrom(before *Validators) (different Validators, gone []tbls.PublicKey) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(t.changed)), maps.Keys(before.changed))
	if len(t.buckets) != len(before.buckets) || len(t.buckets) > 0 && &t.buckets[0] != &before.buckets[0] {
		keys = slices.AppendSeq(slices.Collect(t.Keys), before.Keys)
	}
	slices.SortFunc(keys, tbls.PublicKey.Compare)
	var pair [2]ValidatorShares
	for _, key := range slices.Compact(keys) {
		var had, has bool
		pair[0], had = before.Find(key)
		if pair[1], has = t.Find(key); has && (!had || !same(&pair[0], &pair[1])) {
			different.Set(key, pair[1])
		} else if had && !has {
			gone = append(gone, key)
		}
	}
	return different, gone
}

// settle packs the changed validators into rows. It changes no bucket that another table has.
func (t *Validators) settle() {
	if len(t.changed) > 0 {
		b := builder{buckets: slices.Clone(t.buckets), owned: make([]bool, len(t.buckets))}
		b.take(t)
		b.trim(t)
	}
}

// builder settles a table, once or many times. Nobody else may have that table in between.
type builder struct {
	packer
	buckets [][]row
	owned   []bool
}

// expect spares the buckets their growth, up to about so many rows.
func (b *builder) expect(count int) {
	b.spread(bucketsFor(count))
	for number := range b.buckets {
		b.buckets[number] = make([]row, 0, count/len(b.buckets))
	}
}

func (b *builder) take(t *Validators) {
	b.spread(max(len(b.buckets), bucketsFor(t.count)))
	for key, v := range t.changed {
		if len(b.buckets) == 0 {
			break // each was added, and deleted again
		}
		number := bucketOf(&key, len(b.buckets))
		if !b.owned[number] {
			b.buckets[number], b.owned[number] = slices.Clone(b.buckets[number]), true
		}
		bucket := &b.buckets[number]
		switch at, found := search(*bucket, &key); {
		case v != nil && found:
			(*bucket)[at] = b.pack(key, *v, &(*bucket)[at])
		case v != nil:
			*bucket = slices.Insert(roomForOne(*bucket), at, b.pack(key, *v, nil))
		case found:
			*bucket = slices.Delete(*bucket, at, at+1)
		}
	}
	t.buckets, t.changed = b.buckets, nil
}

// roomForOne grows a bucket by a few rows. Append would double it, and so the table.
func roomForOne(bucket []row) []row {
	if len(bucket) < cap(bucket) {
		return bucket
	}
	return append(make([]row, 0, len(bucket)+rowsInBucket/8), bucket...)
}

// trim ends the building.
func (b *builder) trim(t *Validators) {
	b.spread(bucketsFor(t.count))
	for number, bucket := range b.buckets {
		if len(bucket) == 0 {
			b.buckets[number] = nil
		} else if cap(bucket)-len(bucket) > rowsInBucket/16 && b.owned[number] {
			b.buckets[number] = slices.Clone(bucket)
		}
	}
	t.buckets = b.buckets
}

// spread deals the rows out over so many buckets.
func (b *builder) spread(count int) {
	if count == len(b.buckets) {
		return
	}
	old, isSplit := b.buckets, count > len(b.buckets)
	b.buckets, b.owned = slices.Repeat([][]row{nil}, count), slices.Repeat([]bool{true}, count)
	for number, bucket := range old {
		for i := range bucket {
			to := &b.buckets[bucketOf(&bucket[i].key, count)]
			*to = append(roomForOne(*to), bucket[i])
		}
		old[number] = nil // or the table would be in memory twice
	}
	if count == 0 {
		b.buckets = nil
	}
	for _, bucket := range b.buckets {
		if !isSplit {
			slices.SortFunc(bucket, func(a, b row) int { return a.key.Compare(b.key) })
		}
	}
}
