package dkg

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"testing"
)

// The curve and its twist have points of small order at five values of u. Two of those have a second encoding.
func TestAKeyIsUsableJustIfADealerCanEncryptToIt(t *testing.T) {
	keys := [][]byte{nil, make([]byte, 31), make([]byte, 33)}
	for _, text := range smallOrder {
		key := must(hex.DecodeString(text))
		keys = append(keys, key, append(slices.Clone(key[:31]), key[31]|0x80))
	}
	unusable := len(keys)
	for range 50 {
		keys = append(keys, must(kem.GenerateKey()).PublicKey().Bytes(), []byte(rand.Text()+"123456"))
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
