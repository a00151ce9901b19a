// Package csvtext makes cells for encoding/csv that a spreadsheet neither runs, converts nor rounds.
// It marks them with an apostrophe, which Unmark takes off again.
package csvtext

import (
	"regexp"
	"strconv"
)

var (
	// Text that begins with a letter stays text, and so does a key or an address.
	staysText = regexp.MustCompile(`^(\pL|0x|$)`)
	// But for truth values, dates such as "Mar 1", amounts such as "R 100", and the names of numbers.
	converts = regexp.MustCompile(`(?i)^(true|false|nan|inf|infinity|` +
		`(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*[\s./,-]*\d.*|\pL{1,3}\p{Sc}?\s+[\d.,]+)\s*$`)
	// A spreadsheet that parts its cells by semicolons or tabs would begin a new cell inside ours.
	innerFormula = regexp.MustCompile(`([;\t\r\n])([ "]*[=+@-]|')`)
	marks        = regexp.MustCompile(`(^|[;\t\r\n])'`)
	// Spreadsheets translate their errors, as in #N/A, #NV and #¡VALOR!, and all are in capitals.
	errorValue = regexp.MustCompile(`^(#[¡¿]?\p{Lu}[\p{Lu}0/_. ]+[!?]?|\pL{3,6} ?: ?5\d\d)$`)
)

// Text returns the cell for any text.
func Text(text string) string {
	cell := innerFormula.ReplaceAllString(text, "$1'$2")
	if !staysText.MatchString(text) || converts.MatchString(text) || IsError(text) {
		return "'" + cell
	}
	return cell
}

// Number returns the cell for a whole number. A spreadsheet keeps 15 digits, so a longer number becomes text.
func Number(n int64) string {
	const longest = 999_999_999_999_999
	if n > longest || n < -longest {
		return "'" + strconv.FormatInt(n, 10)
	}
	return strconv.FormatInt(n, 10)
}

// IsError reports whether a cell looks like what a spreadsheet saves for a formula that has failed. No cell of Text does.
func IsError(cell string) bool { return errorValue.MatchString(cell) }

// Unmark undoes Text and Number.
func Unmark(cell string) string { return marks.ReplaceAllString(cell, "$1") }
