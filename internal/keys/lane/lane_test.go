package lane

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

var (
	ours    = Of([32]byte{1})
	testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func headerOf(a anchor.Append) anchor.Header { return anchor.NewHeader(1, 12, a.Seal, a.Body) }

// Records stay on the chain for good, so each later build must read this one.
func TestStoredRecordStillOpens(t *testing.T) {
	const (
		laneID = "0xaa65e6ec7136c158ea494a4125853136a6635c9ed281f5da77c573e7a1f41726"
		seal   = "013b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da294f265e0db8445d085e013b0c3197985b04dfac523d4fe3735bc7d0e5d2a8a8dbf2b3f72539002048aba441da495aa583b690a6272bed7424081de26140ad2901"
		body   = "1337d0e31eaa7d784398bd6c6a0c7902d98b51912ec248834d35e921818ebf1489cad7158922f40441f98d1272"
		word   = "0x4b78c0b36cb249b4a8b17ba5bcea470f01f6b049675df41117007fcdfbe7ee60"
	)
	if ours.ID.String() != laneID {
		t.Error("a pool's lane has moved")
	}
	sealBytes, _ := hex.DecodeString(seal)
	bodyBytes, _ := hex.DecodeString(body)
	h := headerOf(anchor.Append{Seal: sealBytes, Body: bodyBytes})
	if sealer, ok := ours.Sealer(h); !ok || sealer != Ed25519Sealer([32]byte(testKey[32:])) {
		t.Error("the seal does not hold")
	}
	if entry, err := ours.Decrypt(bodyBytes); string(entry) != "entry" {
		t.Errorf("got %q, %v", entry, err)
	}
	if got := (anchor.Word{}).Next(h); got.String() != word {
		t.Errorf("the word is %v", got)
	}
}

func TestRecordIsBoundToItsLaneAndBody(t *testing.T) {
	record, err := ours.Write(testKey, make([]byte, MaxEntry))
	if err != nil || len(record.Body) != MaxBody || anchor.Fee(record.Seal) != anchor.Fee(nil) {
		t.Fatalf("a body of %d bytes, and a seal of %d: %v", len(record.Body), len(record.Seal), err)
	}
	if _, err := ours.Write(testKey, make([]byte, MaxEntry+1)); err == nil {
		t.Error("an entry over the limit was written")
	}
	other := Of([32]byte{2})
	if _, ok := other.Sealer(headerOf(record)); ok {
		t.Error("the seal holds in another lane")
	}
	if _, err := other.Decrypt(record.Body); err == nil {
		t.Error("another pool reads the body")
	}
	again, _ := ours.Write(testKey, make([]byte, MaxEntry))
	if _, ok := ours.Sealer(headerOf(anchor.Append{Seal: record.Seal, Body: again.Body})); ok {
		t.Error("the seal holds for another body")
	}
	for i := range record.Seal {
		h := headerOf(record)
		h.Seal = bytes.Clone(h.Seal)
		h.Seal[i] ^= 1
		if _, ok := ours.Sealer(h); ok {
			t.Errorf("the seal holds with byte %d changed", i)
		}
	}
}

func FuzzRecord(f *testing.F) {
	record, _ := ours.Write(testKey, []byte("entry"))
	f.Add(record.Seal)
	f.Add(record.Body)
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() {
			ours.Sealer(anchor.Header{Seal: data})
			_, _ = ours.Decrypt(data)
		})
	})
}

// grow appends records whose bodies are their seals. Two records share each block.
func grow(l List, branch string, n int) List {
	for range n {
		text, block := fmt.Appendf(nil, "%s %d", branch, l.Len()), uint64(l.Len()/2+1)
		l = l.Append(anchor.NewHeader(block, 12*block, text, text))
	}
	return l
}

// copyOf is a source that serves two headers at a time, and counts them.
type copyOf struct {
	List
	served int
	lie    bool
}

func (c *copyOf) Headers(_ context.Context, _ anchor.Lane, end anchor.Tip, have uint64) (anchor.Run, error) {
	run, ok := c.Run(end, have, 200)
	if !ok {
		return run, errors.New("no such tip")
	}
	if c.served += len(run.Headers); c.lie {
		run.Before.Word[0]++
	}
	return run, nil
}

func (c *copyOf) Body(_ context.Context, _ anchor.Lane, h anchor.Header) ([]byte, error) {
	if c.lie {
		return []byte("made up"), nil
	}
	return h.Seal, nil
}

func TestFetch(t *testing.T) {
	shared := grow(List{}, "shared", 5)
	truth, orphaned := grow(shared, "true", 4), grow(shared, "orphaned", 6)
	if got := truth.Common(orphaned); got != 5 || truth.Through(24).Len() != 4 || truth.Through(11).Len() != 0 {
		t.Errorf("the lists share %d records, and the first two blocks have %d", got, truth.Through(24).Len())
	}
	for name, c := range map[string]struct {
		have   List
		served int
	}{
		"empty": {List{}, 9}, "behind": {shared, 4}, "after a reorg": {orphaned, 4}, "ahead": {grow(truth, "later", 2), 0},
	} {
		honest := &copyOf{List: truth}
		got, err := c.have.Fetch(t.Context(), ours.ID, truth.Tip(), &copyOf{List: truth, lie: true}, &copyOf{List: orphaned}, honest)
		if err != nil || got.Tip() != truth.Tip() || honest.served != c.served {
			t.Errorf("%s: got %d records by fetching %d: %v", name, got.Len(), honest.served, err)
		}
	}
	if orphaned.Header(5).BodyHash == truth.Header(5).BodyHash {
		t.Error("fetching changed the list that it began with")
	}
	if _, err := shared.Fetch(t.Context(), ours.ID, truth.Tip(), &copyOf{List: truth, lie: true}); err == nil {
		t.Error("a liar's headers were taken")
	}
	if _, err := shared.Fetch(t.Context(), ours.ID, anchor.Tip{Word: anchor.Word{1}}); err == nil {
		t.Error("a word with no records was taken")
	}
	if body, err := FetchBody(t.Context(), ours.ID, truth.Header(0), &copyOf{lie: true}, &copyOf{}); string(body) != "shared 0" {
		t.Errorf("got the body %q, %v", body, err)
	}
}
