package sharedb_test

import (
	"crypto/rand"
	"flag"
	mathrand "math/rand/v2"
	"runtime"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

var largeSeats = flag.Int("seats", 20_000, "the size of BenchmarkLargeVault")

// largeContents has the shares of keys from a DKG, each with its own fee recipient, in uneven committees of 4 and 7.
func largeContents() *sharedb.Contents {
	small, _, _ := dealt()
	c, random := sharedb.NewContents(small.Identity, small.Record), mathrand.New(mathrand.NewPCG(1, 0))
	peers := mathrand.NewZipf(random, 1.5, 1, 38)
	for index := range *largeSeats {
		held := sharedb.CertifiedShare{Share: ok(tbls.GenerateKey(rand.Reader)), Doppelganger: sharedb.Passed, Rank: 1}
		held.Gwei, held.Pool, held.Members = 32e9, manifest.Digest{1}, manifest.Committee{c.Record.Member()}
		for size := 4 + 3*random.IntN(2); len(held.Members) < size; {
			id := cluster.OperatorID(100 + peers.Uint64())
			if c.Peers[id] = (manifest.OperatorRecord{ID: id, Identity: manifest.Key{byte(id)}}); held.Members.Place(id) < 0 {
				held.Members = append(held.Members, c.Peers[id].Member())
			}
		}
		held.Shares, held.Receipts = make([]tbls.PublicKey, len(held.Members)), make([]manifest.Signature, len(held.Members))
		policies := make([]duty.PolicyChange, 1)
		drawn := [][]byte{held.PublicKey[:], held.ValidatorID[:], held.Entry[:], held.Transcript[:], policies[0].Policy.FeeRecipient[:]}
		for place := range held.Members {
			drawn = append(drawn, held.Shares[place][:], held.Receipts[place][:])
		}
		for _, field := range drawn {
			ok(rand.Read(field))
		}
		c.Validators.Set(held.PublicKey, sharedb.ValidatorShares{
			Generations: []sharedb.CertifiedShare{held}, Index: duty.ValidatorIndex(index), Indexed: true, Policies: policies,
		})
	}
	return c
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLargeVault has what a large operator does with all of its seats.
func BenchmarkLargeVault(b *testing.B) {
	folder, password := ok(disk.OS(b.TempDir())), vault.PasswordOf("for tests only")
	ok(sharedb.Create(folder, password, vault.Light, largeContents()))
	before := liveHeap()
	db := ok(sharedb.Open(folder, password))
	live := liveHeap() - before
	for _, job := range []struct {
		name string
		do   func()
	}{
		{"open", func() { ok(sharedb.Open(folder, password)) }},
		{"serve", func() { _, _, _ = db.Contents().InService() }},
		{"scan", func() { db.Contents().Count() }},
		{"fingerprint", func() { db.Contents().Fingerprint() }},
		{"collect", runtime.GC},
		{"save", func() { ok(0, db.Update(func(*sharedb.Contents) bool { return true })) }},
		{"rewrite", func() { ok(0, db.ChangePassword(password, vault.Light)) }},
	} {
		b.Run(job.name, func(b *testing.B) {
			for b.Loop() {
				job.do()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N**largeSeats), "ns/seat")
			b.ReportMetric(live/float64(*largeSeats), "live-B/seat")
		})
	}
}
