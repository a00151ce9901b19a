package reference

import (
	"strings"
	"unicode"
)

// anchor returns the fragment by which GitHub names a heading.
func anchor(heading string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-' || r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

// link leads to a heading of the same page.
func link(heading string) string { return "[" + heading + "](#" + anchor(heading) + ")" }
