// Package typed reads what people type and save: text files, numbers, lists and JSON.
// Every flag, variable and file that a person may have written goes through it, so that all mean the same everywhere.
package typed

import (
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a file's contents as UTF-8 with no byte order mark. Windows writes such marks, and also UTF-16.
func Text(contents []byte) []byte {
	// Neither decoder fails: that of UTF-16 replaces what it cannot read.
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	return text
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// WithNewlines ends each line of a text in LF, whether it ended in that, in CR LF or in CR.
func WithNewlines(text string) string { return lineEnds.Replace(text) }

// ReadFile is os.ReadFile for a text file.
func ReadFile(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	return Text(contents), err
}

// Getenv is os.Getenv less the line ending, which stays if a shell reads variables from a file that Windows has saved.
func Getenv(name string) string { return strings.TrimRight(os.Getenv(name), "\r\n") }
