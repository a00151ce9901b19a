package xmss

import (
	"encoding/binary"
	"math/bits"

	"github.com/cloudflare/circl/simd/keccakf1600"
)

const (
	// keccakRate is the size of Keccak-256's blocks. All that a codeword is a hash of fits in one.
	keccakRate = 136
	// ways is how many randomizers one permutation tries.
	ways = 4
)

// Grind returns the use with the first randomizer that fits, counting up from u's. That takes some 100,000 hashes.
func (u Use) Grind() (Use, Codeword) {
	h := newHasher(u.Key.Parameter())
	h.codeword(&u)
	var block [keccakRate]byte
	block[copy(block[:], h.in)] = 0x01
	block[keccakRate-1] |= 0x80

	// Word w of way i is at ways*w + i. The randomizer is the first two words and a half.
	var absorbed [ways * 25]uint64
	for i := range ways * keccakRate / 8 {
		absorbed[i] = binary.LittleEndian.Uint64(block[i/ways*8:])
	}
	var permutation keccakf1600.StateX4
	state := (*[len(absorbed)]uint64)(permutation.Initialize(false))
	var tried [ways]Value
	for next := u.Randomizer; ; {
		*state = absorbed
		for i := range tried {
			tried[i] = next
			state[i] = binary.LittleEndian.Uint64(next[:])
			state[ways+i] = binary.LittleEndian.Uint64(next[8:])
			state[2*ways+i] = state[2*ways+i]>>32<<32 | uint64(binary.LittleEndian.Uint32(next[16:]))
			next.increment()
		}
		permutation.Permute()
		for i := range tried {
			if sumOfDigits(state[i])+sumOfDigits(state[ways+i])+sumOfDigits(state[2*ways+i]<<32) != digitSum {
				continue
			}
			u.Randomizer = tried[i]
			if codeword, fits := h.codeword(&u); fits { // the verifier's own code has the last word
				return u, codeword
			}
		}
	}
}

func (v *Value) increment() {
	for i := ValueSize - 1; i >= 0; i-- {
		if v[i]++; v[i] != 0 {
			return
		}
	}
}

// sumOfDigits adds up a word's digits of two bits.
func sumOfDigits(word uint64) int {
	const highBits = 0xaaaaaaaaaaaaaaaa
	return bits.OnesCount64(word) + bits.OnesCount64(word&highBits)
}
