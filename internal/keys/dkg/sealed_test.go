package dkg

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
)

// The curve and its twist have points of small order at five values of u. Two of those have a second encoding.
func TestAKeyIsUsableJustIfADealerCanEncryptToIt(t *testing.T) {
	good := must(kem.GenerateKey()).PublicKey().Bytes()
	lattice, point := good[:mlkem.EncapsulationKeySize768], good[mlkem.EncapsulationKeySize768:]
	unreduced := slices.Concat([]byte{0xff, 0xff}, good[2:])
	keys := [][]byte{nil, point, lattice, good[1:], slices.Concat(good, []byte{0}), unreduced}
	for _, text := range smallOrder {
		key := must(hex.DecodeString(text))
		keys = append(keys, slices.Concat(lattice, key), slices.Concat(lattice, key[:31], []byte{key[31] | 0x80}))
	}
	unusable := len(keys)
	for range 50 {
		keys = append(keys, must(kem.GenerateKey()).PublicKey().Bytes(), slices.Concat(lattice, []byte(rand.Text()+"123456")))
	}
	for i, key := range keys {
		request := DealRequest{Key: key}
		_, err := request.encrypt(nil)
		if request.hasUsableKey() != (err == nil) || (err != nil) != (i < unusable) {
			t.Errorf("the key %x: usable %v, and encrypting gives %v", key, request.hasUsableKey(), err)
		}
	}
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(smallOrder)))); distinct != 7 {
		t.Errorf("%d encodings are listed, want 7", distinct)
	}
}

func TestABoxOpensOnlyWithBothKeysAndForItsRequest(t *testing.T) {
	newPoint := func() *ecdh.PrivateKey { return must(ecdh.X25519().GenerateKey(rand.Reader)) }
	lattice, point, share := must(mlkem.GenerateKey768()), newPoint(), bytes.Repeat([]byte{7}, 32)
	if _, err := (&DealRequest{Key: point.PublicKey().Bytes()}).encrypt(share); err == nil {
		t.Fatal("a share was sealed to X25519 alone")
	}
	key := must(hpke.NewHybridPrivateKey(lattice, point))
	sealed := SealedDeal{Request: DealRequest{Key: key.PublicKey().Bytes()}}
	sealed.Box = must(sealed.Request.encrypt(share))
	if len(sealed.Box) != boxSize || !bytes.Equal(sealed.decrypt(key), share) {
		t.Fatalf("the box of %d bytes does not open", len(sealed.Box))
	}
	if sealed.decrypt(must(hpke.NewHybridPrivateKey(must(mlkem.GenerateKey768()), point))) != nil {
		t.Error("the X25519 key alone opens the box")
	}
	if sealed.decrypt(must(hpke.NewHybridPrivateKey(lattice, newPoint()))) != nil {
		t.Error("the ML-KEM key alone opens the box")
	}
	if sealed.Request.Session[0]++; sealed.decrypt(key) != nil {
		t.Error("the box opens in another session")
	}
}

// BenchmarkBox is what the member, the pool and the dealer together spend on the encryption of one deal.
func BenchmarkBox(b *testing.B) {
	for b.Loop() {
		key := must(kem.GenerateKey())
		sealed := SealedDeal{Request: DealRequest{Key: key.PublicKey().Bytes()}}
		sealed.Request.hasUsableKey()
		sealed.Box = must(sealed.Request.encrypt(make([]byte, 32)))
		sealed.decrypt(key)
	}
}
