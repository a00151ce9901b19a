package xmss

import (
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"sync"
)

// SecretKey is a whole key on one machine, as the specification derives it from a seed.
type SecretKey struct {
	*Tree
	seed        [32]byte
	randomizers []byte // the secret from which each search for a randomizer starts
	spent       sync.Map
}

// NewKey derives the key that is pruned to so many leaves. A seed must serve one key only.
func NewKey(seed [32]byte, leaves int) (*SecretKey, error) {
	if err := CheckLeaves(leaves); err != nil {
		return nil, err
	}
	var name Value
	copy(name[:], "leanXMSS")
	binary.BigEndian.PutUint32(name[ValueSize-4:], uint32(leaves-1))
	k := &SecretKey{seed: seed}
	derived := k.derive(name, forKeys, [3]uint32{}, ValueSize+32)
	parameter := Value(derived)
	k.randomizers = derived[ValueSize:]
	hashes := make([]Value, leaves)
	for leaf := range uint32(leaves) {
		hashes[leaf] = k.row(parameter, leaf).Hash(parameter, leaf)
	}
	k.Tree = grow(parameter, hashes, func(level int) Value {
		return Value(k.derive(parameter, forFiller, fillerAt(level), ValueSize))
	})
	return k, nil
}

func (k *SecretKey) derive(parameter Value, p purpose, words [3]uint32, size int) []byte {
	return sha3.SumSHAKE256(append(appendPrefix(nil, parameter, p, words), k.seed[:]...), size)
}

func (k *SecretKey) row(parameter Value, leaf uint32) *Row {
	const size = Chains * ValueSize
	return NewRow(parameter, leaf, (*[size]byte)(k.derive(parameter, forStarts, [3]uint32{leaf}, size)))
}

// Sign gives the same signature each time, and refuses a leaf at which it has signed another message.
// That record is in memory only: whoever derives the key again must not take a spent leaf again.
func (k *SecretKey) Sign(leaf uint32, m Message) (*Signature, error) {
	path, err := k.Path(leaf)
	if err != nil {
		return nil, err
	}
	if first, _ := k.spent.LoadOrStore(leaf, m); first != m {
		return nil, fmt.Errorf("leaf %d has signed another message", leaf)
	}
	start := newHasher(k.parameter).message(k.randomizers, k.parameter[:], &m, leaf)
	use, codeword := Use{k.PublicKey(), leaf, m, start}.Grind()
	return &Signature{leaf, use.Randomizer, k.row(k.parameter, leaf).At(codeword), path}, nil
}
