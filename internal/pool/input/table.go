package input

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/splitkey/splitkey/internal/base/csvtext"
)

// Table is a file of CSV, read as far as its header.
type Table struct {
	*csv.Reader
	Names []string // of its columns
	Above int      // how many lines lie above the header
	title []string // those lines
}

// FindTable passes over any title, and returns nil if no line is a header. The cells are parted by whichever mark parts
// the header's. It fails if the title or the header holds a key, since that line is a row.
func FindTable(text []byte, isHeader func(names []string) bool) (found *Table, _ error) {
	const longestTitle = 100
	var title []string
	buffer := bufio.NewReader(nil)
	for line := range bytes.Lines(text) {
		isRow := checkRemark(string(line))
		if found != nil && (isRow != nil || number.Match(line)) {
			break
		}
		for _, comma := range []rune{',', ';', '\t'} {
			if names, _ := newReader(buffer, line, comma).Read(); isHeader(names) {
				found = &Table{newReader(bufio.NewReader(nil), text, comma), names, len(title), slices.Clip(title)}
				_, _ = found.Read() // the same line
				break
			}
		}
		text, title = text[len(line):], append(title, string(line))
		// A single word, such as "Validators", may itself be the title of a header that follows.
		if found != nil && len(slices.DeleteFunc(slices.Clone(found.Names), isBlank)) > 1 || len(title) == longestTitle {
			break
		}
	}
	for at := 0; found != nil && at <= found.Above; at++ {
		if err := checkRemark(title[at]); err != nil {
			return nil, fmt.Errorf("line %d is no row, since the header is in line %d, but %w", at+1, found.Above+1, err)
		}
	}
	return found, nil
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

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

var (
	hexDigits = regexp.MustCompile(`[0-9a-fA-F]{41,}|0[xX][0-9a-fA-F]{4,}`)
	wholeKey  = regexp.MustCompile(`"(0[xX])?[0-9a-fA-F]{96}"`) // in JSON
	number    = regexp.MustCompile(`\b\d+\b`)
	cellMarks = regexp.MustCompile(`[^,;\t"\n]+`)

	errHoldsKey   = errors.New("it holds a public key, or a part of one: make it a row, or remove it")
	errHoldsIndex = errors.New("it holds a number, which may be a validator's index: make it a row, or remove the number")
	errHoldsError = errors.New("it holds a spreadsheet's error, which may stand for a validator: mend the formula, or remove the row")
)

// holdsKey is true for a key, whole or cut. An address, withdrawal credentials and a signature are none.
func holdsKey(text string) bool {
	for at := hexDigits.FindStringIndex(text); at != nil; at = hexDigits.FindStringIndex(text) {
		digits := len(strings.TrimPrefix(strings.ToLower(text[at[0]:at[1]]), "0x"))
		if digits != 8 && digits != 40 && digits != 64 && digits < 128 {
			return true
		}
		text = text[at[1]:]
	}
	return false
}

// checkRemark fails unless a title or a comment can be passed over with no key lost.
func checkRemark(text string) error {
	if holdsKey(text) {
		return errHoldsKey
	}
	for at := cellMarks.FindStringIndex(text); at != nil; at = cellMarks.FindStringIndex(text) {
		if csvtext.IsError(strings.TrimSpace(text[at[0]:at[1]])) {
			return errHoldsError
		}
		text = text[at[1]:]
	}
	return nil
}

// CheckPassedOver fails if the cells of a comment may be a row of a validator.
func CheckPassedOver(cells []string) error { return checkRemark(strings.Join(cells, ",")) }

// CheckQuotes fails if a stray quote has made one cell of several rows.
func CheckQuotes(cells []string) error {
	for _, cell := range cells {
		if _, rest, _ := strings.Cut(cell, "\n"); holdsKey(rest) || rowOfIndex.MatchString(rest) {
			return errors.New("a cell in quotes goes on over a line that looks like a row: remove the stray quotes")
		}
	}
	return nil
}

var rowOfIndex = regexp.MustCompile(`(?m)(^|[,;\t])\d+[,;\t]`)
