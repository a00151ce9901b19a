package xmss

import (
	"bytes"
	"testing"
)

func TestGrindingFindsTheFirstRandomizerThatFits(t *testing.T) {
	for ones := range ValueSize + 1 { // so that the count carries into each byte, and wraps round
		u := Use{Key: PublicKey{1, 39: 2}, Leaf: uint32(ones), Message: Message{3, 39: 4}}
		copy(u.Randomizer[ValueSize-ones:], bytes.Repeat([]byte{0xff}, ones))
		got, codeword := u.Grind()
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
