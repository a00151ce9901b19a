// Package hextext writes and reads fixed-size byte strings as Ethereum does: 0x and hex digits.
package hextext

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// Encode returns b as 0x hex.
func Encode(b []byte) []byte { return hex.AppendEncode([]byte("0x"), b) }

// Decode fills into from text, which must be 0x hex of exactly that size.
func Decode(into, text []byte) error {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	b, err := hex.AppendDecode(nil, digits)
	if !prefixed || err != nil || len(b) != len(into) {
		return fmt.Errorf("%.80q is not 0x followed by %d hex digits", text, 2*len(into))
	}
	copy(into, b)
	return nil
}
