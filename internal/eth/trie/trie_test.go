package trie_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/trie"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// pathOf gives paths that share up to all but their last nibble, so that a trie has each kind of node.
func pathOf(b byte) (path duty.Root) {
	path[[]int{0, 1, 30, 31}[b>>6]] = b & 0x33
	return path
}

func grow(keys []byte) (map[duty.Root][]byte, ledger.Trie) {
	values := map[duty.Root][]byte{}
	for i, key := range keys[:min(len(keys), 64)] {
		values[pathOf(key)] = bytes.Repeat([]byte{key}, 1+i%3*20)
	}
	return values, ledger.NewTrie(values)
}

func TestEachKeyAndEachAbsenceIsProvedAndNeedsAllItsNodes(t *testing.T) {
	for size := range 64 {
		keys := anchor.Keccak([]byte{byte(size)})
		values, grown := grow(slices.Repeat(keys[:], 2)[:size])
		for key := range 256 {
			path := pathOf(byte(key))
			proof := grown.Prove(path)
			if got, err := proof.Get(grown.Root, path); !bytes.Equal(got, values[path]) || err != nil {
				t.Fatalf("%v has %x, %v; want %x", path, got, err, values[path])
			}
			for i := range proof {
				if got, err := slices.Delete(slices.Clone(proof), i, i+1).Get(grown.Root, path); !errors.Is(err, trie.ErrUnproven) {
					t.Fatalf("without node %d, %v has %x, %v", i, path, got, err)
				}
			}
		}
	}
}

// A liar takes another key's nodes, drops some, and adds one of its own.
func FuzzNoProofGivesAWrongValue(f *testing.F) {
	f.Add([]byte{0x00, 0x01, 0x41, 0xc1, 0xc2}, byte(0xc1), byte(0xc2), byte(0), []byte{0xc2, 0x20, 0x01})
	f.Fuzz(func(t *testing.T, keys []byte, asked, other, dropped byte, forged []byte) {
		values, grown := grow(keys)
		path, proof := pathOf(asked), trie.Proof{forged}
		for i, node := range slices.Concat(grown.Prove(path), grown.Prove(pathOf(other))) {
			if dropped>>(i%8)&1 == 0 {
				proof = append(proof, node)
			}
		}
		if got, err := proof.Get(grown.Root, path); err == nil && !bytes.Equal(got, values[path]) {
			t.Errorf("got %x, want %x", got, values[path])
		}
	})
}

// Before a test network's genesis, a liar chooses the root too.
func FuzzAnyNode(f *testing.F) {
	_, grown := grow([]byte{0xc1, 0xc2})
	f.Add(grown.Prove(pathOf(0xc1))[0], byte(0xc1))
	f.Fuzz(func(t *testing.T, node []byte, asked byte) {
		allocation.Check(t, node, func() {
			proof, root := trie.Proof{node}, anchor.Keccak(node)
			_, _ = proof.Get(root, pathOf(asked))
			_, _ = proof.Account(root, duty.Address{asked})
			_, _ = proof.Slot(trie.Account{Storage: root}, duty.Root{asked})
		})
	})
}
