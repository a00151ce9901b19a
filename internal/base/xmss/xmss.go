// Package xmss is leanXMSS ("leanXMSS:160-v1"), the hash-based signature that replaces BLS in the Izar fork.
// It follows the specification in github.com/ethereum/lean-xmss.
//
// A key is a Merkle tree of one-time keys, its leaves. A leaf has 80 hash chains of 4 positions. A message and a
// randomizer give a codeword, which names one position in each chain, and the signature opens the values there.
//
// A verifier takes any leaf for any message. So whoever learns one leaf's chains has the whole key, and a leaf that
// opens two codewords weakens the key for good.
package xmss

import (
	"encoding/binary"
	"fmt"
)

// The scheme's sizes.
const (
	ValueSize     = 20
	Chains        = 80
	Top           = 3 // a chain's last position, whose value is public
	Height        = 32
	SignatureSize = 4 + ValueSize*(1+Chains+Height)

	// digitSum is that of every codeword, so no codeword lies above another in all chains.
	digitSum = 160
)

type (
	// Value is a hash, a randomizer or a key's parameter.
	Value [ValueSize]byte
	// PublicKey is the key's parameter, and then its tree's root.
	PublicKey [2 * ValueSize]byte
	// Message is what is signed.
	Message [40]byte
	// Codeword names a position in each chain.
	Codeword [Chains]uint8
	// Path has a leaf's siblings, from the lowest up.
	Path [Height]Value
)

// Parameter returns the value that keeps this key's hashes apart from those of all other keys.
func (k PublicKey) Parameter() Value { return Value(k[:ValueSize]) }

// Pad returns the message that Ethereum signs for a 32-byte hash.
func Pad(hash [32]byte) (m Message) {
	copy(m[:], hash[:])
	return m
}

// Use is what a leaf is spent on. One message under two randomizers is two uses.
type Use struct {
	Key        PublicKey
	Leaf       uint32
	Message    Message
	Randomizer Value
}

// Codeword returns the positions that a use opens, and whether its randomizer fits.
func (u Use) Codeword() (Codeword, bool) { return newHasher(u.Key.Parameter()).codeword(&u) }

// Signature has its fields in the order of its encoding.
type Signature struct {
	Leaf       uint32
	Randomizer Value
	Opened     [Chains]Value
	Path       Path
}

// Bytes returns the encoding that the chain takes.
func (s *Signature) Bytes() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, s) // never fails for a type of fixed size
	return encoded
}

// ParseSignature is the inverse of Bytes.
func ParseSignature(encoded []byte) (*Signature, error) {
	if len(encoded) != SignatureSize {
		return nil, fmt.Errorf("a leanXMSS signature has %d bytes, and this has %d", SignatureSize, len(encoded))
	}
	s := new(Signature)
	_, err := binary.Decode(encoded, binary.BigEndian, s)
	return s, err
}

// Verify reports whether the key has signed the message, at the leaf that the signature names.
func (k PublicKey) Verify(m Message, s *Signature) bool {
	h := newHasher(k.Parameter())
	codeword, fits := h.codeword(&Use{k, s.Leaf, m, s.Randomizer})
	if !fits {
		return false
	}
	tops := s.Opened
	for chain, opened := range codeword {
		for position := int(opened); position < Top; position++ {
			tops[chain] = h.step(s.Leaf, chain, position, tops[chain])
		}
	}
	node, index := h.leaf(s.Leaf, &tops), s.Leaf
	for level, sibling := range s.Path {
		if index%2 == 1 {
			node, sibling = sibling, node
		}
		index /= 2
		node = h.parent(level+1, index, node, sibling)
	}
	return node == Value(k[ValueSize:])
}
