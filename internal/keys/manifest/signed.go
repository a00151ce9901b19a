package manifest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// lately has the hashes of some signatures that have held, each with its key and digest. A member meets each receipt
// and handover up to five times during a switch, and each certificate again at the next one.
var lately struct {
	sync.Mutex
	held [1 << 15]Digest // by their first bytes; a later one takes an earlier one's place
}

// Signed reports whether s is k's signature on d.
func (k Key) Signed(d Digest, s Signature) bool {
	if s == (Signature{}) {
		return false
	}
	hash := Digest(sha256.Sum256(slices.Concat(k[:], d[:], s[:])))
	place := &lately.held[int(binary.BigEndian.Uint16(hash[:]))%len(lately.held)]
	lately.Lock()
	hasHeld := *place == hash
	lately.Unlock()
	if hasHeld || !ed25519.Verify(k[:], d[:], s[:]) {
		return hasHeld
	}
	lately.Lock()
	defer lately.Unlock()
	*place = hash
	return true
}
