// Package sparsejson refuses JSON that is too dense to be honest, before a decoder spends memory on it.
//
// encoding/json makes a whole struct for each item of a list, even for the item 0. So two bytes can take five hundred.
package sparsejson

import (
	"bytes"
	"fmt"
)

// Items says what the lists of an honest text hold, as the fewest bytes that one such item takes.
type Items int

const (
	// Strings are at least as long as "1" and a comma.
	Strings Items = 4
	// Objects are longer than this. The shortest that we read is {"slot":"1"}.
	Objects Items = 10
)

// freeValues has room for the 512 short strings of a sync committee, inside a list of objects.
const freeValues = 600

// Check returns an error if a JSON text has more values than its length justifies.
func Check(text []byte, shortest Items) error {
	values := bytes.Count(text, []byte(","))
	if values > freeValues+len(text)/int(shortest) {
		return fmt.Errorf("%d values in %d bytes are too many to be real", values, len(text))
	}
	return nil
}
