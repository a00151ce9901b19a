package tbls

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

// Of the folders in bls/, aggregate, aggregate_verify and fast_aggregate_verify
// are left out: the package never adds up the signatures of different keys.

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

func readVector[T any](t *testing.T, path string) (v T) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err == nil {
		err = yaml.Unmarshal(data, &v) // reads JSON too
	}
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func eachVector[In, Out any](t *testing.T, folder string, check func(*testing.T, In, Out)) {
	paths, _ := filepath.Glob(filepath.Join(vectors.Dir(t, "bls"), folder, "*"))
	if len(paths) == 0 {
		t.Fatalf("no vectors in %s", folder)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			v := readVector[struct {
				Input  In
				Output Out
			}](t, path)
			check(t, v.Input, v.Output)
		})
	}
}

func TestSignVectors(t *testing.T) {
	eachVector(t, "sign", func(t *testing.T, in struct{ Privkey, Message hexBytes }, want Signature) {
		key, err := SecretKeyFromBytes(in.Privkey)
		if err != nil {
			t.Fatal(err)
		}
		if got := key.Sign(Hash(in.Message)); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestVerifyVectors(t *testing.T) {
	type input struct {
		Pubkey    PublicKey
		Message   hexBytes
		Signature Signature
	}
	honest := newKey(t, 1)
	eachVector(t, "verify", func(t *testing.T, in input, want bool) {
		d := Hash(in.Message)
		if got := Verify(in.Pubkey, d, in.Signature); got != want {
			t.Errorf("alone: got %v", got)
		}
		got := VerifyBatch(d, []Claim{{in.Pubkey, in.Signature}, {honest.PublicKey(), honest.Sign(d)}})
		if !slices.Equal(got, []bool{want, true}) {
			t.Errorf("in a batch: got %v", got)
		}
	})
}

func TestBatchVectors(t *testing.T) {
	type input struct {
		Pubkeys    []PublicKey
		Messages   []hexBytes
		Signatures []Signature
	}
	eachVector(t, "batch_verify", func(t *testing.T, in input, want bool) {
		byMessage := map[string][]Claim{}
		for i, m := range in.Messages {
			byMessage[string(m)] = append(byMessage[string(m)], Claim{in.Pubkeys[i], in.Signatures[i]})
		}
		got := true
		for m, claims := range byMessage {
			got = got && !slices.Contains(VerifyBatch(Hash([]byte(m)), claims), false)
		}
		if got != want {
			t.Errorf("got %v", got)
		}
	})
}

// The vectors count infinity as well formed. We must still refuse it as a key or a signature.
func TestDeserializationVectors(t *testing.T) {
	const infinity = 0xc0
	eachVector(t, "deserialization_G1", func(t *testing.T, in struct{ Pubkey string }, wellFormed bool) {
		var key PublicKey
		usable := key.UnmarshalText([]byte("0x"+in.Pubkey)) == nil && key.point() != nil
		if usable != (wellFormed && key[0] != infinity) {
			t.Errorf("usable: %v", usable)
		}
	})
	eachVector(t, "deserialization_G2", func(t *testing.T, in struct{ Signature hexBytes }, wellFormed bool) {
		signature, err := ParseSignature(in.Signature)
		usable := err == nil && signature.point() != nil
		if usable != (wellFormed && signature[0] != infinity) || wellFormed && err != nil {
			t.Errorf("usable: %v, error: %v", usable, err)
		}
	})
}

// These vectors use the RFC's own domain tag, so they check the call that Hash makes.
// The signing vectors check the tag that Hash gives it.
func TestHashToCurveVectors(t *testing.T) {
	type point struct{ X, Y string }
	rfc := readVector[struct {
		DST     string
		Vectors []struct {
			Msg string
			P   point `yaml:"P"`
		}
	}](t, filepath.Join(vectors.Dir(t, "hash-to-curve"), "BLS12381G2_XMD_SHA-256_SSWU_RO_.json"))
	check := func(t *testing.T, in struct{ Msg string }, want point) {
		b := blst.HashToG2([]byte(in.Msg), []byte(rfc.DST)).Serialize()
		pair := func(b []byte) string { return "0x" + hex.EncodeToString(b[48:]) + ",0x" + hex.EncodeToString(b[:48]) }
		if got := (point{pair(b[:96]), pair(b[96:])}); got != want {
			t.Errorf("%q: got %v, want %v", in.Msg, got, want)
		}
	}
	if len(rfc.Vectors) == 0 {
		t.Fatal("no vectors")
	}
	for _, v := range rfc.Vectors {
		check(t, struct{ Msg string }{v.Msg}, v.P)
	}
	eachVector(t, "hash_to_G2", check)
}
