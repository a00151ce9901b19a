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
	ways = 8
)

type (
	// states has each word of Keccak's state, for each way.
	states [25][ways]uint64
	// digests has the words that hold a Value.
	digests [3][ways]uint64
	// permuter applies Keccak's permutation in each way. It serves one goroutine.
	permuter func(*states, *digests)
)

// portablePermuter uses AVX2 if the processor has it.
func portablePermuter() permuter {
	const atOnce = 4
	permutation := new(keccakf1600.StateX4)
	words := permutation.Initialize(false)
	return func(in *states, out *digests) {
		for way := 0; way < ways; way += atOnce {
			for w := range in {
				*(*[atOnce]uint64)(words[atOnce*w:]) = [atOnce]uint64(in[w][way:])
			}
			permutation.Permute()
			for w := range out {
				copy(out[w][way:way+atOnce], words[atOnce*w:])
			}
		}
	}
}

// Grind returns the use with the first randomizer that fits, counting up from u's. That takes some 100,000 hashes.
func (u Use) Grind() (Use, Codeword) { return u.grind(fastestPermuter()) }

func (u Use) grind(permute permuter) (Use, Codeword) {
	h := newHasher(u.Key.Parameter())
	h.codeword(&u)
	var block [keccakRate]byte
	block[copy(block[:], h.in)] = 0x01
	block[keccakRate-1] |= 0x80
	in, out := new(states), new(digests)
	for i := range ways * keccakRate / 8 {
		in[i/ways][i%ways] = binary.LittleEndian.Uint64(block[i/ways*8:])
	}
	var tried [ways]Value
	for next := u.Randomizer; ; {
		for i := range tried { // the randomizer is the first two words and a half
			tried[i] = next
			in[0][i] = binary.LittleEndian.Uint64(next[:])
			in[1][i] = binary.LittleEndian.Uint64(next[8:])
			in[2][i] = in[2][i]>>32<<32 | uint64(binary.LittleEndian.Uint32(next[16:]))
			next.increment()
		}
		permute(in, out)
		for i := range tried {
			if sumOfDigits(out[0][i])+sumOfDigits(out[1][i])+sumOfDigits(out[2][i]<<32) != digitSum {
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
