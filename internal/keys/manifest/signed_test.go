package manifest

import (
	"crypto/ed25519"
	"testing"
)

func TestASignatureThatHasHeldVouchesForNoOther(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	stranger, _, _ := ed25519.GenerateKey(nil)
	key, digest := Key(public), Digest{1}
	signature := Sign(private, digest)
	altered := signature
	altered[0] ^= 1
	for range 3 {
		if !key.Signed(digest, signature) {
			t.Error("a sound signature fails")
		}
		if key.Signed(Digest{2}, signature) || Key(stranger).Signed(digest, signature) || key.Signed(digest, altered) {
			t.Error("a false signature holds")
		}
	}
}
