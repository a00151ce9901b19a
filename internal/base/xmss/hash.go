package xmss

import (
	"encoding/binary"
	"hash"
	"io"

	"golang.org/x/crypto/sha3"
)

// frame is the scheme's name, framed as FIPS 205 frames a context.
const frame = "\x00\x12leanXMSS:160-v1\x00\x00\x00"

// purpose is the type of a hash's address.
type purpose byte

const (
	forChain  purpose = 0
	forLeaf   purpose = 1
	forTree   purpose = 2
	forStarts purpose = 5
	forFiller purpose = 8
	forKeys   purpose = 9
)

// appendPrefix appends the parameter, and FIPS 205's compressed address in layer 0 and tree 0.
func appendPrefix(b []byte, parameter Value, p purpose, words [3]uint32) []byte {
	var layerAndTree [9]byte
	b = append(append(append(b, parameter[:]...), layerAndTree[:]...), byte(p))
	for _, word := range words {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}

// StepPrefix returns the public bytes of one step of a chain, for whoever computes that step on shared secrets.
// The next value is the start of the Keccak-256 of this prefix and the value at the position.
func StepPrefix(parameter Value, leaf uint32, chain, position int) []byte {
	return appendPrefix(nil, parameter, forChain, [3]uint32{leaf, uint32(chain), uint32(position)})
}

// sponge gives its output by Read, which unlike Sum copies no state.
type sponge interface {
	hash.Hash
	io.Reader
}

// hasher computes one key's hashes, on one goroutine.
type hasher struct {
	parameter Value
	keccak    sponge
	in        []byte
	out       Value
}

func newHasher(parameter Value) *hasher {
	return &hasher{parameter: parameter, keccak: sha3.NewLegacyKeccak256().(sponge)}
}

func (h *hasher) sum() Value {
	h.keccak.Reset()
	_, _ = h.keccak.Write(h.in) // a sponge never fails
	_, _ = h.keccak.Read(h.out[:])
	return h.out
}

func (h *hasher) tweaked(p purpose, words [3]uint32, values ...Value) Value {
	h.in = appendPrefix(h.in[:0], h.parameter, p, words)
	for i := range values {
		h.in = append(h.in, values[i][:]...)
	}
	return h.sum()
}

func (h *hasher) step(leaf uint32, chain, position int, v Value) Value {
	return h.tweaked(forChain, [3]uint32{leaf, uint32(chain), uint32(position)}, v)
}

func (h *hasher) leaf(leaf uint32, tops *[Chains]Value) Value {
	return h.tweaked(forLeaf, [3]uint32{leaf}, tops[:]...)
}

func (h *hasher) parent(level int, index uint32, left, right Value) Value {
	return h.tweaked(forTree, [3]uint32{0, uint32(level), index}, left, right)
}

// message hashes a message and its leaf, after two other fields.
func (h *hasher) message(first, second []byte, m *Message, leaf uint32) Value {
	h.in = append(append(h.in[:0], first...), second...)
	h.in = append(append(h.in, frame...), m[:]...)
	h.in = binary.BigEndian.AppendUint32(h.in, leaf)
	return h.sum()
}

func (h *hasher) codeword(u *Use) (codeword Codeword, fits bool) {
	digest, sum := h.message(u.Randomizer[:], u.Key[:], &u.Message, u.Leaf), 0
	for i := range codeword {
		codeword[i] = digest[i/4] >> (6 - i%4*2) & Top
		sum += int(codeword[i])
	}
	return codeword, sum == digitSum
}
