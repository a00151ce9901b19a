package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// The coordinator's tests use every table. These are of what no command shows.

func open(t testing.TB, path string) *store.Store {
	s, err := store.Open(t.Context(), path, manifest.Digest{1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// certificate returns one of the size that a committee of four has. It is signed by nobody.
func certificate(validator int, generation uint32) *manifest.Certificate {
	c := &manifest.Certificate{Receipts: make([]manifest.Signature, 4), Handovers: make([]manifest.Handover, 3)}
	c.ValidatorID = manifest.Digest{byte(validator), byte(validator >> 8)}
	c.Generation = generation
	c.Members = make(manifest.Committee, 4)
	c.Former = c.Members
	c.Shares = make([]tbls.PublicKey, 4)
	return c
}

func TestALongPlanOpensAgain(t *testing.T) {
	type plan struct {
		Moves []uint32 `codec:"1,moves"`
	}
	format := codec.Define[plan]("long plan", 1)
	s := open(t, filepath.Join(t.TempDir(), "pool.db"))
	if err := store.SaveDocument(s, format, &plan{make([]uint32, 100_000)}); err != nil {
		t.Fatal(err)
	}
	if read, err := store.Document(s, format); err != nil || len(read.Moves) != 100_000 {
		t.Errorf("the plan did not open: %v", err)
	}
}

func TestOnlyTheCertificatesThatCanStillBeUsedAreKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool.db")
	s := open(t, path)
	save := func(c *manifest.Certificate) {
		if err := s.SaveCertificates([]*manifest.Certificate{c}); err != nil {
			t.Fatal(err)
		}
	}
	save(certificate(2, 0))
	for generation := range uint32(5) {
		save(certificate(1, generation))
		save(certificate(1, generation))
	}
	stored, err := open(t, path).Certificates([]manifest.Digest{{1}, {2}})
	var generations []uint32
	for _, c := range stored {
		generations = append(generations, c.Generation)
	}
	slices.Sort(generations)
	if err != nil || !slices.Equal(generations, []uint32{0, 2, 3, 4}) {
		t.Errorf("it keeps the generations %v; error: %v", generations, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Errorf("the store is not private: %v", err)
	}
}

// BenchmarkALargePool has the certificates of 40,000 validators.
func BenchmarkALargePool(b *testing.B) {
	path := filepath.Join(b.TempDir(), "pool.db")
	s := open(b, path)
	all := make([]*manifest.Certificate, 40_000)
	for i := range all {
		all[i] = certificate(i, 1)
	}
	save := func(certificates []*manifest.Certificate) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				if err := s.SaveCertificates(certificates); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	b.Run("saving all", save(all))
	b.Run("saving one", save(all[:1]))
	b.Run("reading one", func(b *testing.B) {
		for b.Loop() {
			if _, err := s.Certificates([]manifest.Digest{all[0].ValidatorID}); err != nil {
				b.Fatal(err)
			}
		}
		info, _ := os.Stat(path)
		b.ReportMetric(float64(info.Size())/(1<<20), "MiB")
	})
}

// The tables' pages are damaged while the store is open, so that a write is the first to meet that.
func TestAWriteToADamagedStoreSaysToMoveItAway(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool.db")
	s := open(t, path)
	pages, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const pageSize, changeCounter = 4096, 27
	clear(pages[pageSize:])
	pages[changeCounter]++
	if err := os.WriteFile(path, pages, 0o600); err != nil {
		t.Fatal(err)
	}
	err = s.SaveCertificates([]*manifest.Certificate{certificate(1, 0)})
	if err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("the write says: %v", err)
	}
}

// One flipped bit can rename a column, and SQLite finds nothing malformed in that.
func TestAWriteToAStoreWithARenamedColumnSaysToMoveItAway(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool.db")
	if err := open(t, path).Close(); err != nil {
		t.Fatal(err)
	}
	pages, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	damaged := strings.Replace(string(pages), "generation BIGINT, record", "generatioo BIGINT, recore", 1)
	if err := os.WriteFile(path, []byte(damaged), 0o600); err != nil {
		t.Fatal(err)
	}
	err = open(t, path).SaveCertificates([]*manifest.Certificate{certificate(1, 0)})
	if err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("the write says: %v", err)
	}
}

func TestAWriteToAStoreWithADamagedWriteVersionSaysToMoveItAway(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool.db")
	if err := open(t, path).Close(); err != nil {
		t.Fatal(err)
	}
	pages, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const writeVersion = 18
	pages[writeVersion] ^= 4
	if err := os.WriteFile(path, pages, 0o600); err != nil {
		t.Fatal(err)
	}
	err = open(t, path).SaveCertificates([]*manifest.Certificate{certificate(1, 0)})
	if err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("the write says: %v", err)
	}
}
