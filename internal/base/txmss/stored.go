package txmss

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/xmss"
)

// EntrySize is the length of an encoded Entry.
const EntrySize = 32 + xmss.Chains*(xmss.Top+1)*xmss.ValueSize

// Append adds the entry to a table: its salt, and then its values, chain by chain.
func (e *Entry) Append(table []byte) []byte {
	table = append(table, e.Salt[:]...)
	for chain := range e.Masked {
		for position := range e.Masked[chain] {
			table = append(table, e.Masked[chain][position][:]...)
		}
	}
	return table
}

// ParseEntry is the inverse of Append.
func ParseEntry(encoded *[EntrySize]byte) *Entry {
	e := new(Entry)
	rest := encoded[copy(e.Salt[:], encoded[:]):]
	for chain := range e.Masked {
		for position := range e.Masked[chain] {
			e.Masked[chain][position], rest = xmss.Value(rest), rest[xmss.ValueSize:]
		}
	}
	return e
}

// AppendBinary writes the charter's fields in their order, with big-endian numbers.
func (c *Charter) AppendBinary(b []byte) ([]byte, error) {
	return binary.Append(b, binary.BigEndian, c)
}

// UnmarshalBinary is the inverse of AppendBinary.
func (c *Charter) UnmarshalBinary(encoded []byte) error {
	if read, err := binary.Decode(encoded, binary.BigEndian, c); err != nil || read != len(encoded) {
		return fmt.Errorf("a charter has %d bytes, and this has %d", binary.Size(c), len(encoded))
	}
	return nil
}

// The kinds of key, as places in Charter.KeyNames.
const (
	MaskKeys = 0
	CoinKeys = 1
	VeilKeys = 2
)

// Names has the names of all keys of one kind, each by the seats that lack it.
type Names = [1 << Members][32]byte

// Check fails unless these are exactly a seat's keys, of those that are named.
func (k Keys) Check(seat Seat, names *Names) error {
	owed := 0
	for lacking, name := range names {
		if name == [32]byte{} || Seats(lacking).has(seat) {
			continue
		}
		if owed++; k[Seats(lacking)].Name() != name {
			return errors.New("a secret is missing, or is not the one that is named")
		}
	}
	if seat >= Members || owed != Threshold || len(k) != owed {
		return fmt.Errorf("seat %d has %d secrets of one kind, and %d are named for it", seat, len(k), owed)
	}
	return nil
}
