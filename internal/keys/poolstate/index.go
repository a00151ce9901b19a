package poolstate

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// index says at which positions a validator id may be. It only grows, and all states that follow from one share it, whatever
// their branch. So it is a mere hint: a state checks the validator id of the validator that it has at such a position.
//
// It is a hash table with no room for the validator ids themselves, since a map of those would take five times the memory.
type index struct {
	seed    [16]byte    // a pool chooses its validator ids, and must not be able to make them collide
	damaged atomic.Bool // see State.Damaged

	mu      sync.RWMutex
	entries []indexEntry // zero is a free slot
	used    int
}

// indexEntry has a validator id's fingerprint in its upper half, and a position plus one in its lower.
type indexEntry uint64

const indexEntrySize = 8

func newIndex() *index {
	x := new(index)
	_, _ = rand.Read(x.seed[:]) // never fails
	return x
}

func (x *index) fingerprint(validatorID manifest.Digest) indexEntry {
	var seeded [len(x.seed) + len(validatorID)]byte
	copy(seeded[copy(seeded[:], x.seed[:]):], validatorID[:])
	sum := sha256.Sum256(seeded[:])
	return indexEntry(binary.BigEndian.Uint32(sum[:]))
}

func (x *index) entryOf(v *Validator) indexEntry {
	return x.fingerprint(v.ValidatorID)<<32 | indexEntry(v.Position+1)
}

func (x *index) firstSlot(fingerprint indexEntry) int {
	return int(fingerprint * indexEntry(len(x.entries)) >> 32)
}

// candidates adds to a list each position that a validator id may have.
func (x *index) candidates(positions []int, validatorID manifest.Digest) []int {
	fingerprint := x.fingerprint(validatorID)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for slot := x.firstSlot(fingerprint); x.used > 0 && x.entries[slot] != 0; slot = (slot + 1) % len(x.entries) {
		if entry := x.entries[slot]; entry>>32 == fingerprint {
			positions = append(positions, int(uint32(entry)-1))
		}
	}
	return positions
}

func (x *index) add(entries ...indexEntry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if needed := x.used + len(entries); 5*needed > 4*len(x.entries) {
		before := x.entries
		x.entries, x.used = make([]indexEntry, 8+needed*5/3), 0
		x.insert(before)
	}
	x.insert(entries)
}

func (x *index) insert(entries []indexEntry) {
	for _, entry := range entries {
		slot := x.firstSlot(entry >> 32)
		for entry != 0 && x.entries[slot] != entry {
			if x.entries[slot] == 0 {
				x.entries[slot] = entry
				x.used++
			} else {
				slot = (slot + 1) % len(x.entries)
			}
		}
	}
}

// encode returns the seed, and then the entries.
func (x *index) encode() []byte {
	x.mu.RLock()
	defer x.mu.RUnlock()
	encoded := append(make([]byte, 0, len(x.seed)+indexEntrySize*x.used), x.seed[:]...)
	for _, entry := range x.entries {
		if entry != 0 {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(entry))
		}
	}
	return encoded
}

func decodeIndex(encoded []byte) *index {
	x := new(index)
	encoded = encoded[copy(x.seed[:], encoded):]
	entries := make([]indexEntry, len(encoded)/indexEntrySize)
	for i := range entries {
		entries[i] = indexEntry(binary.BigEndian.Uint64(encoded[indexEntrySize*i:]))
	}
	x.add(entries...)
	return x
}
