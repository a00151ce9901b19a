package sharedb

import (
	"bytes"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newShare() *tbls.SecretKey { return must(tbls.GenerateKey(rand.Reader)) }

func update(db *DB, change func(*Contents)) error {
	return db.Update(func(c *Contents) bool { change(c); return true })
}

func withValidators(t *testing.T, count int) *Contents {
	c := sampleContents(t)
	held := c.Validators.Get(tbls.PublicKey{1}).Generations[0]
	for _, v := range c.Validators.All { // a sample's share has the same bytes as its other fields
		v.Generations[0].Share = newShare()
	}
	clear(c.Pending)
	for i := range count {
		held.Share = newShare()
		c.Validators.Set(tbls.PublicKey{byte(i), byte(i >> 8), 1}, ValidatorShares{Generations: []CertifiedShare{held}})
	}
	return c
}

func toggle[K comparable, V any](m map[K]V, key K, value V) {
	if _, has := m[key]; has {
		delete(m, key)
	} else {
		m[key] = value
	}
}

func changeAtRandom(c *Contents, random *mathrand.Rand) {
	small := byte(1 + random.IntN(4))
	key := tbls.PublicKey{small}
	switch random.IntN(11) {
	case 0, 1:
		p := PendingShare{Share: newShare()}
		p.Generation = random.Uint32()
		c.Pending[p.Digest()] = p
	case 2, 3:
		for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), compareDigests) {
			p := c.Pending[digest]
			if delete(c.Pending, digest); random.IntN(3) > 0 {
				held := CertifiedShare{Certificate: manifest.Certificate{Sharing: p.Sharing}, Share: p.Share}
				c.changeOrAdd(key, func(v *ValidatorShares) { v.Generations = append(v.Generations, held) })
			}
		}
	case 4:
		c.Change(key, func(v *ValidatorShares) { v.Generations = v.Generations[len(v.Generations)/2:] })
	case 5:
		c.Change(key, func(v *ValidatorShares) { v.Generations[random.IntN(len(v.Generations))].Rank++ })
	case 6:
		c.Change(key, func(v *ValidatorShares) { v.Generations[0].Share = nil; v.Index++ })
	case 7:
		c.Validators.Delete(key)
	case 8:
		c.End(GenerationName{PublicKey: key, Generation: random.Uint32N(40)}, duty.Watermark{Slot: duty.Slot(random.Uint32())}, manifest.Digest{})
	case 9:
		toggle(c.Peers, cluster.OperatorID(small), samples.Fill[manifest.OperatorRecord]())
		toggle(c.Pools, manifest.Digest{small}, PoolMark{Vouched: 1})
	case 10:
		toggle(c.Histories, key, duty.Watermark{Slot: 1})
		c.Record.Capacity++
	}
}

func recordsOf(opened *vault.Opened) (records []byte) {
	for data, err := range opened.Data {
		records = append(records, must(data, err)...)
	}
	return records
}

// expectOnlyItsShares fails if the file has a secret too many or too few, or a share among its records.
func expectOnlyItsShares(t *testing.T, fs disk.FS, c *Contents) {
	t.Helper()
	_, opened, err := vault.OpenPaged(fs, File, kind, password)
	records := recordsOf(must(opened, err))
	var want []vault.Secret
	for share := range c.shares {
		want = append(want, *secretOf(share))
	}
	for _, secrets := range [][]vault.Secret{want, opened.Secrets} {
		slices.SortFunc(secrets, func(a, b vault.Secret) int { return bytes.Compare(a[:], b[:]) })
	}
	if !slices.Equal(opened.Secrets, want) || slices.ContainsFunc(want, func(s vault.Secret) bool { return bytes.Contains(records, s[:]) }) {
		t.Fatalf("the file has %d secrets for %d shares, or a share among its records", len(opened.Secrets), len(want))
	}
}

func TestEveryChangeIsReadBack(t *testing.T) {
	fs, random := memdisk.New(), mathrand.New(mathrand.NewPCG(1, 0))
	db := must(Create(fs, password, vault.Light, withValidators(t, 20)))
	ops := map[memdisk.Kind]int{}
	fs.SetHook(func(op memdisk.Op) error {
		if ops[op.Kind]++; op.Kind == memdisk.Write && random.IntN(40) == 0 {
			return memdisk.ShortWrite(op.Size / 2)
		}
		return nil
	})
	for step := range 300 {
		if update(db, func(c *Contents) { changeAtRandom(c, random); changeAtRandom(c, random) }) != nil {
			continue
		}
		if got := must(Open(fs.Durable(), password)).Contents(); !reflect.DeepEqual(got, db.Contents()) {
			t.Fatalf("step %d: got %+v, want %+v", step, got, db.Contents())
		}
		if expectOnlyItsShares(t, fs.Durable(), db.Contents()); random.IntN(5) == 0 {
			db = must(Open(fs, password))
		}
	}
	if size := len(must(fs.ReadFile(File))); ops[memdisk.Edit] < 4*ops[memdisk.Rename] || size > 4*db.Contents().size() {
		t.Errorf("the file has %d bytes after %v", size, ops)
	}
}

func TestAChangeCostsAFewPagesInALargeVault(t *testing.T) {
	fs, written := memdisk.New(), 0
	db := must(Create(fs, password, vault.Light, withValidators(t, 3000)))
	fs.SetHook(func(op memdisk.Op) error { written += op.Size; return nil })
	must(0, update(db, func(c *Contents) {
		c.Change(tbls.PublicKey{9, 0, 1}, func(v *ValidatorShares) { v.Generations[0].Share = newShare() })
	}))
	if expectOnlyItsShares(t, fs.Durable(), db.Contents()); written > 5*4096 {
		t.Errorf("one new share took %d bytes", written)
	}
}

func TestADroppedIzarKeyLeavesTheFile(t *testing.T) {
	fs, key, holding := memdisk.New(), tbls.PublicKey{1}, samples.Fill[izarkey.Holding]()
	db := must(Create(fs, password, vault.Light, withValidators(t, 20)))
	isThere := func() bool {
		_, opened, err := vault.OpenPaged(fs, File, kind, password)
		return bytes.Contains(recordsOf(must(opened, err)), codec.Marshal(holding))
	}
	must(0, update(db, func(c *Contents) { c.Change(key, func(v *ValidatorShares) { v.Izar = &holding }) }))
	was := isThere()
	if must(0, update(db, func(c *Contents) { c.Validators.Delete(key) })); !was || isThere() {
		t.Errorf("the key was in the file: %v, and is: %v", was, isThere())
	}
	pending := PendingShare{Izar: &holding}
	must(0, update(db, func(c *Contents) { c.Pending[pending.Digest()] = pending }))
	was = isThere()
	if must(0, update(db, func(c *Contents) { clear(c.Pending) })); !was || isThere() {
		t.Errorf("a pending share's key was in the file: %v, and is: %v", was, isThere())
	}
}

func TestAnInterruptedErasureIsFinished(t *testing.T) {
	fs := memdisk.New()
	db := must(Create(fs, password, vault.Light, withValidators(t, 20)))
	var crashed *memdisk.Disk
	fs.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Sync {
			crashed = fs.Durable()
		}
		return nil
	})
	must(0, update(db, func(c *Contents) { c.Validators.Clear() }))
	if db = must(Open(crashed, password)); !db.interrupted || db.Contents().Validators.Len() > 0 {
		t.Fatal("the crash did not come between the two steps")
	}
	must(db.FinishLastSave())
	if size := len(must(crashed.Durable().ReadFile(File))); size > 4*4096 || must(Open(crashed.Durable(), password)).interrupted {
		t.Errorf("the file of %d bytes was not written anew", size)
	}
}

func TestSampleChanges(t *testing.T) {
	samples.CheckFilled(t, footerFormat)
	fs := memdisk.New()
	db := must(Create(fs, password, vault.Light, sampleContents(t)))
	must(0, update(db, func(c *Contents) {
		c.Change(tbls.PublicKey{1}, func(v *ValidatorShares) { v.Generations = v.Generations[1:] })
		clear(c.Pending)
	}))
	must(0, disk.Replace(fs, File, samples.Stored(t, "keys.v2.vault.bin", must(fs.ReadFile(File)))))
	if got := must(Open(fs, password)).Contents(); !reflect.DeepEqual(got, db.Contents()) {
		t.Errorf("got %+v, want %+v", got, db.Contents())
	}
}
