// Package allocation holds a decoder to the memory that its input justifies.
//
// A limit on an input's length is not enough. One byte can stand for a list's item, and the item can take hundreds of
// bytes in memory. So a peer could buy much of our work with little of its own.
package allocation

import (
	"bytes"
	"encoding/json"
	"math"
	"runtime"
	"testing"
)

// A decoder may allocate PerByte bytes for each byte of its input, and Fixed bytes besides.
const (
	PerByte = 64
	Fixed   = 64 << 10
)

// Check fails the test if decode allocates more than its input justifies. It may call decode several times.
// No other test may run meanwhile, because the runtime counts for the whole process.
func Check(t testing.TB, input []byte, decode func()) {
	t.Helper()
	CheckWith(t, Fixed, input, decode)
}

// CheckWith is Check for a decoder that needs another fixed amount, such as a buffer of its own.
func CheckWith(t testing.TB, fixed uint64, input []byte, decode func()) {
	t.Helper()
	allowed := fixed + PerByte*uint64(len(input))
	// A first call fills caches, and another goroutine may allocate too. The least of a few calls leaves both out.
	least := uint64(math.MaxUint64)
	for range 3 {
		least = min(least, Of(decode))
		if least <= allowed {
			return
		}
	}
	t.Errorf("decoding %d bytes allocated %d, and %d are allowed. The input begins %.60q",
		len(input), least, allowed, input)
}

// Of returns how many bytes the process allocates during a call.
func Of(call func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	call()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// DenseJSON returns hostile variants of a JSON text.
// In each, one list begins with count items of one of the shortest kinds.
func DenseJSON(text []byte, count int) (variants [][]byte) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	for {
		token, err := decoder.Token()
		if err != nil {
			return variants
		}
		if token != json.Delim('[') {
			continue
		}
		start := decoder.InputOffset()
		for _, item := range []string{`0,`, `"",`, `{},`, `[],`, `null,`} {
			items := bytes.Repeat([]byte(item), count)
			if !decoder.More() {
				items = bytes.TrimSuffix(items, []byte(","))
			}
			variants = append(variants, bytes.Join([][]byte{text[:start], items, text[start:]}, nil))
		}
	}
}
