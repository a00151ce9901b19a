package xmss

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestPublishedSignaturesHoldAndNoPartOfOneMayChange(t *testing.T) {
	checked := 0
	for _, name := range []string{"official", "devnet", "mpc-key"} {
		for i, v := range vectors.XMSS(t, name).Signatures {
			holds := func() bool {
				return PublicKey(v.PublicKey).Verify(Message(v.Message), must(ParseSignature(v.Signature)))
			}
			if checked++; !holds() || !bytes.Equal(must(ParseSignature(v.Signature)).Bytes(), v.Signature) {
				t.Errorf("%s, %d: refused, or encoded otherwise", name, i)
			}
			for _, field := range [][]byte{v.PublicKey, v.Message, v.Signature} {
				for at := len(field) - 1; at >= 0; at -= ValueSize {
					if field[at] ^= 1; holds() {
						t.Errorf("%s, %d: holds with byte %d of %d changed", name, i, at, len(field))
					}
					field[at] ^= 1
				}
			}
		}
	}
	if checked != 18 {
		t.Errorf("checked %d signatures, want 18", checked)
	}
}

func TestSeedsGiveTheSpecificationsKeys(t *testing.T) {
	for i, want := range vectors.XMSS(t, "seed-keys").PublicKeys[:16] {
		if got := must(NewKey([32]byte{31: byte(i + 1)}, 1024)).PublicKey(); got != PublicKey(want) {
			t.Errorf("key %d is %x, want %x", i, got, want)
		}
	}
}

// The hash is that of what lean-xmss's evm/xmss.py signs for the same seed, leaf and message.
func TestASignatureIsTheReferenceSigners(t *testing.T) {
	const want = "2f76b47ce05e947d30b60873ef9a15e9e9244fe7d72b8c2d49c1ca68010869be"
	signature := must(must(NewKey([32]byte{}, 4)).Sign(2, Message{}))
	if got := fmt.Sprintf("%x", sha256.Sum256(signature.Bytes())); got != want {
		t.Errorf("the signature's hash is %s", got)
	}
}

func TestEachLeafSignsOneMessage(t *testing.T) {
	for _, leaves := range []uint32{1, 4} {
		key := must(NewKey([32]byte{1}, int(leaves)))
		for leaf := range leaves {
			first := must(key.Sign(leaf, Message{1}))
			if _, err := key.Sign(leaf, Message{2}); err == nil {
				t.Errorf("leaf %d signed a second message", leaf)
			}
			if !key.PublicKey().Verify(Message{1}, first) || *must(key.Sign(leaf, Message{1})) != *first {
				t.Errorf("the signature of leaf %d does not hold, or is not repeated", leaf)
			}
		}
		if _, err := key.Sign(leaves, Message{}); err == nil {
			t.Errorf("the pruned leaf %d signed", leaves)
		}
	}
	for _, leaves := range []int{-1, 0, 3, 2 * MaxLeaves} {
		if _, err := NewKey([32]byte{}, leaves); err == nil {
			t.Errorf("made a key of %d leaves", leaves)
		}
	}
}

func TestARandomizerThatDoesNotFitIsRefusedThoughItsChainsAreRight(t *testing.T) {
	key := must(NewKey([32]byte{}, 1))
	codeword, fits := Use{Key: key.PublicKey()}.Codeword()
	signature := &Signature{Opened: key.row(key.parameter, 0).At(codeword), Path: must(key.Path(0))}
	if fits || key.PublicKey().Verify(Message{}, signature) {
		t.Error("digits of any sum are taken")
	}
}

func TestGrindingWrapsRound(t *testing.T) {
	fromLast, _ := Use{Randomizer: Value(bytes.Repeat([]byte{0xff}, ValueSize))}.Grind()
	if fromZero, _ := (Use{}).Grind(); fromLast != fromZero {
		t.Errorf("found %x from the last value, and %x from zero", fromLast.Randomizer, fromZero.Randomizer)
	}
}

func TestStepPrefixGivesTheNextValue(t *testing.T) {
	row, keccak := NewRow(Value{1}, 7, new([Chains * ValueSize]byte)), sha3.NewLegacyKeccak256()
	must(keccak.Write(append(StepPrefix(Value{1}, 7, 5, 1), row[5][1][:]...)))
	if Value(keccak.Sum(nil)) != row[5][2] {
		t.Error("the prefix gives another chain")
	}
}

func FuzzVerify(f *testing.F) {
	key := must(NewKey([32]byte{}, 2))
	good := must(key.Sign(1, Message{})).Bytes()
	f.Add(good)
	f.Add(good[1:])
	f.Add(append(bytes.Clone(good), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		holds := false
		allocation.Check(t, data, func() {
			signature, err := ParseSignature(data)
			holds = err == nil && key.PublicKey().Verify(Message{}, signature)
		})
		if holds != bytes.Equal(data, good) {
			t.Errorf("the verdict is %v", holds)
		}
	})
}

func BenchmarkKeyOf1024Leaves(b *testing.B) {
	for b.Loop() {
		must(NewKey([32]byte{}, 1024))
	}
}

func BenchmarkGrind(b *testing.B) {
	var use Use
	for i := uint64(0); b.Loop(); i++ {
		binary.BigEndian.PutUint64(use.Message[:], i)
		use.Grind()
	}
}

func BenchmarkVerify(b *testing.B) {
	key := must(NewKey([32]byte{}, 1))
	public, signature := key.PublicKey(), must(key.Sign(0, Message{}))
	for b.Loop() {
		public.Verify(Message{}, signature)
	}
}
