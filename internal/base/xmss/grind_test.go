package xmss

import (
	"bytes"
	"testing"
)

func TestGrindingFindsTheFirstRandomizerThatFits(t *testing.T) {
	for _, ones := range []int{0, 1, 3, 4, 5, 12, 19, 20} { // so that the count carries into each word, and wraps round
		u := Use{Key: PublicKey{1, 39: 2}, Leaf: uint32(ones), Message: Message{3, 39: 4}}
		copy(u.Randomizer[ValueSize-ones:], bytes.Repeat([]byte{0xff}, ones))
		got, codeword := u.Grind()
		if portable, _ := u.grind(portablePermuter()); portable != got {
			t.Fatalf("two processors find the randomizers %x and %x", got.Randomizer, portable.Randomizer)
		}
		for h := newHasher(u.Key.Parameter()); ; u.Randomizer.increment() {
			if want, fits := h.codeword(&u); fits {
				if got != u || codeword != want {
					t.Fatalf("grinding gave %x, and the first that fits is %x", got.Randomizer, u.Randomizer)
				}
				break
			}
		}
	}
}

func TestEachWayOfEachPermuterIsAlike(t *testing.T) {
	var in states
	for i := range len(in) * ways {
		in[i/ways][i%ways] = uint64(i) * 0x9e3779b97f4a7c15
	}
	var fastest, portable digests
	fastestPermuter()(&in, &fastest)
	if portablePermuter()(&in, &portable); fastest != portable {
		t.Errorf("%x, and %x", fastest, portable)
	}
}

func BenchmarkGrindWithoutAVX512(b *testing.B) {
	for leaf := uint32(0); b.Loop(); leaf++ {
		Use{Leaf: leaf}.grind(portablePermuter())
	}
}
