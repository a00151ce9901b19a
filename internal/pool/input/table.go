package input

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"strings"
	"unicode"
)

// Table is a file of CSV, read as far as its header.
type Table struct {
	*csv.Reader
	Names []string // of its columns
	Above int      // how many lines lie above the header
}

// FindTable passes over any title, and returns nil if no line is a header. The cells are parted by whichever mark parts
// the header's.
func FindTable(text []byte, isHeader func(names []string) bool) *Table {
	const longestTitle = 100
	above, buffer := 0, bufio.NewReader(nil)
	for line := range bytes.Lines(text) {
		for _, comma := range []rune{',', ';', '\t'} {
			if names, _ := newReader(buffer, line, comma).Read(); isHeader(names) {
				t := &Table{newReader(buffer, text, comma), names, above}
				_, _ = t.Read() // the same line
				return t
			}
		}
		if text, above = text[len(line):], above+1; above == longestTitle {
			break
		}
	}
	return nil
}

func newReader(buffer *bufio.Reader, text []byte, comma rune) *csv.Reader {
	buffer.Reset(bytes.NewReader(text))
	r := csv.NewReader(buffer)
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = comma, -1, comma != '\t'
	return r
}

// Letters drops case, spaces and marks from a column's name.
func Letters[T ~string](name T) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(string(name)), func(c rune) bool { return !unicode.IsLetter(c) }), "")
}
