package tbls

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

var digest = Hash([]byte("a duty"))

func seeded(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func newKey(t testing.TB, seed byte) *SecretKey {
	t.Helper()
	key, err := GenerateKey(seeded(seed))
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// outsideSubgroup returns a point of the curve that is not in G2, as nearly all are.
func outsideSubgroup() Signature {
	for s := (Signature{0: 0x80}); ; s[95]++ {
		if p := new(blst.P2Affine).Uncompress(s[:]); p != nil && !p.InG2() {
			return s
		}
	}
}

var infinity = Point{0x40}

func expand(s Signature) Point { return Point(new(blst.P2Affine).Uncompress(s[:]).Serialize()) }

func TestVerifyBatchFindsExactlyTheFalseClaims(t *testing.T) {
	const n = 40 // blst changes its method at 32 points
	claims, want := make([]Claim, n), make([]bool, n)
	for i := range claims {
		key := newKey(t, byte(i))
		claims[i], want[i] = Claim{key.PublicKey(), key.Sign(digest)}, true
	}
	claims[1] = claims[0]
	if got := VerifyBatch(digest, claims); !slices.Equal(got, want) {
		t.Errorf("all true: got %v", got)
	}
	// Swapped signatures leave the plain sum as it was: only the weights expose them.
	claims[4].Signature, claims[5].Signature = claims[5].Signature, claims[4].Signature
	claims[9].Signature = outsideSubgroup()
	claims[20] = Claim{PublicKey{0xc0}, Signature{0xc0}}
	claims[39].Key = PublicKey{}
	for _, i := range []int{4, 5, 9, 20, 39} {
		want[i] = false
	}
	if got := VerifyBatch(digest, claims); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := VerifyBatch(digest, []Claim{{}}); got[0] || len(VerifyBatch(digest, nil)) != 0 {
		t.Error("a batch with nothing to check must pass nothing")
	}
}

func TestSecretKeyIsNeverShown(t *testing.T) {
	show := func(key *SecretKey) string {
		var out strings.Builder
		for _, v := range []any{key, *key, []*SecretKey{key}, map[int]*SecretKey{1: key}} {
			fmt.Fprintf(&out, "%v %+[1]v %#[1]v %[1]s %[1]x %[1]d\n", v)
		}
		return out.String()
	}
	key := newKey(t, 1)
	if a, b := show(key), show(newKey(t, 2)); a != b {
		t.Errorf("fmt tells two keys apart:\n%s\n%s", a, b)
	}
	var out strings.Builder
	slog.New(slog.NewJSONHandler(&out, nil)).Info("", "key", key)
	if !strings.Contains(out.String(), redacted) {
		t.Errorf("slog wrote %s", &out)
	}
	private := struct{ key *SecretKey }{key}
	if s := fmt.Sprintf("%v %+[1]v %#[1]v %[1]q", any(private)); strings.Contains(s, "[") {
		t.Errorf("an unexported field shows an array: %s", s)
	}
}

func TestBadSecretKeysAreRefused(t *testing.T) {
	for _, b := range [][]byte{nil, make([]byte, 32), bytes.Repeat([]byte{0xff}, 32), bytes.Repeat([]byte{1}, 33)} {
		if _, err := SecretKeyFromBytes(b); err == nil {
			t.Errorf("%x was accepted", b)
		}
	}
	if _, err := GenerateKey(strings.NewReader("too little")); err == nil {
		t.Error("a key was made without enough randomness")
	}
}

func TestParseSignatureReadsBothForms(t *testing.T) {
	want := newKey(t, 1).Sign(digest)
	for _, b := range [][]byte{want[:], want.point().Serialize()} {
		if got, err := ParseSignature(b); got != want {
			t.Errorf("%d bytes: got %v, %v", len(b), got, err)
		}
	}
	if _, err := ParseSignature(append(want[:], want[:]...)); err == nil {
		t.Error("a compressed point with 96 more bytes was accepted")
	}
}

func FuzzSignature(f *testing.F) {
	key := newKey(f, 1)
	good, stray := key.Sign(digest), outsideSubgroup()
	for _, seed := range [][]byte{nil, good[:], good.point().Serialize(), stray[:], {0: 0xc0, 95: 0}, {0: 0x40, 191: 0}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := ParseSignature(b)
		if err != nil {
			return
		}
		if Verify(key.PublicKey(), digest, s) != (s == good) {
			t.Errorf("wrong verdict on %v", s)
		}
		if _, err := Combine([]Partial{{1, expand(good)}, {2, expand(s)}, {4, expand(s)}}); err != nil {
			t.Error(err)
		}
	})
}
