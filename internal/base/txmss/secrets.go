// Package txmss lets any three of four members sign with one leanXMSS key, though one of the four lies.
//
// The key is a public table, which has every chain value under a mask, and a few short secrets at each seat.
//
//  1. Each member sends a coin share for the message. Three shares that agree give the coin.
//  2. Each member grinds from the coin, and so finds the same randomizer, which none of them could choose.
//  3. Each member sends a partial: its share of the masks that the codeword opens.
//  4. Three partials take those masks off the table's values.
//
// This package keeps no state. Its caller must see to it that only one use of a leaf ever gets partials from two honest
// members: model/xmss has the rules for that. The construction has no proof, and has had no audit.
package txmss

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

// Key is a secret that some seats share. It is used only through derive.
type Key [32]byte

func (k Key) derive(label string, fields ...[]byte) Key {
	mac := hmac.New(sha256.New, k[:])
	for _, field := range append([][]byte{[]byte(label)}, fields...) {
		mac.Write(number(uint32(len(field))))
		mac.Write(field)
	}
	return Key(mac.Sum(nil))
}

// Name returns the key's public hash.
func (k Key) Name() [32]byte { return k.derive("name") }

func (k Key) stream(size int, label string, fields ...[]byte) []byte {
	derived, out := k.derive(label, fields...), make([]byte, size)
	block, _ := aes.NewCipher(derived[:]) // fails only for a key of another size
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(out, out)
	return out
}

func number(n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n) }

func drawKey() (k Key) {
	_, _ = rand.Read(k[:]) // never fails
	return k
}

// Keys names each key by the seats that must never learn it.
type Keys map[Seats]Key

// drawKeys draws a key for each set of so many seats.
func drawKeys(lacking int, draw func() Key) Keys {
	keys := Keys{}
	for _, set := range setsOf(lacking) {
		keys[set] = draw()
	}
	return keys
}

func (k Keys) heldBy(seat Seat) Keys {
	held := Keys{}
	for lacking, key := range k {
		if !lacking.has(seat) {
			held[lacking] = key
		}
	}
	return held
}

// share returns a seat's Shamir share of the sum of all keys' terms. Its degree is the number of seats that lack a key.
func (k Keys) share(seat Seat, size int, term func(Key) []byte) []byte {
	share := make([]byte, size)
	for lacking, key := range k {
		addScaled(share, term(key), basis(lacking, 0, seat.point()))
	}
	return share
}

// Secrets is all that one seat keeps secret.
type Secrets struct {
	Seat Seat
	// Two seats lack each mask key. Those keys never change, so three seats' from any generations are the whole key.
	Masks Keys
	// One seat lacks each of these. They change with each new member: see Reseated.
	Coins, Veils Keys
}
