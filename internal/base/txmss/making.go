package txmss

import (
	"crypto/subtle"

	"github.com/splitkey/splitkey/internal/base/xmss"
)

// This file has what members need to make a key with no dealer.

// RowSize is the length of an encoded Entry, less its salt.
const RowSize = xmss.Chains * (xmss.Top + 1) * xmss.ValueSize

// Has reports whether a seat is in the set.
func (s Seats) Has(seat Seat) bool { return s.has(seat) }

// SetsOf returns each set of so many seats, in rising order.
func SetsOf(size int) []Seats { return setsOf(size) }

// DrawKey returns a fresh random key.
func DrawKey() Key { return drawKey() }

// Derive returns a key for one purpose, which tells nothing of k.
func (k Key) Derive(label string, fields ...[]byte) Key { return k.derive(label, fields...) }

// JoinKey returns the key that its holders' fresh contributions give. One honest holder's makes it new and secret.
// The contributions of the seats that lack the key are ignored.
func JoinKey(label string, context []byte, lacking Seats, contributions [Members]Key) Key {
	fields := [][]byte{[]byte(label), context, {byte(lacking)}}
	for seat := range Seat(Members) {
		if !lacking.has(seat) {
			fields = append(fields, contributions[seat][:])
		}
	}
	return Key{}.derive("join", fields...)
}

// AddMask adds this mask key's part of a leaf's mask to an encoded row.
func (k Key) AddMask(row *[RowSize]byte, salt [32]byte, leaf uint32) {
	term := Entry{Masked: *k.maskTerm(salt, leaf)}
	subtle.XORBytes(row[:], row[:], term.Append(make([]byte, 0, EntrySize))[len(salt):])
}
