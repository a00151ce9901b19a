package sharedb_test

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// BenchmarkLargeVault saves and opens 20,000 shares of new keys, each in a committee of four.
func BenchmarkLargeVault(b *testing.B) {
	c, keys, _ := dealt()
	key := keys.Cluster.Validator(0).PublicKey
	c.Change(key, func(v *sharedb.ValidatorShares) {
		held := v.Newest()
		var receipt manifest.Signature
		for _, field := range [][]byte{receipt[:], held.Pool[:], held.Entry[:], held.Transcript[:], held.Credentials[:], held.Network[:]} {
			ok(rand.Read(field))
		}
		held.Gwei, held.Receipts = 32e9, slices.Repeat([]manifest.Signature{receipt}, 4)
	})
	for v := c.Validators.Get(key); c.Validators.Len() < 20_000; c.Validators.Set(key, v) {
		binary.BigEndian.PutUint32(key[:], uint32(c.Validators.Len()))
		v.Generations = slices.Clone(v.Generations)
		v.Newest().PublicKey = key
	}
	folder, password := ok(disk.OS(b.TempDir())), vault.PasswordOf("for tests only")
	db := ok(sharedb.Create(folder, password, vault.Light, c))
	size := len(ok(folder.ReadFile(sharedb.File)))
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			ok(0, db.Update(func(*sharedb.Contents) bool { return true }))
		}
		b.ReportMetric(float64(size), "file-bytes")
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			ok(sharedb.Open(folder, password))
		}
	})
}
