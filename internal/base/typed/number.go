package typed

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// ErrNegative refuses a number or a duration. Nothing that a person gives us can be negative.
var ErrNegative = errors.New("it is below zero")

var decimal = regexp.MustCompile(`^\+?[0-9]+(_[0-9]+)*$`)

// Number reads a whole decimal number from 0 to most. A leading zero means nothing, and underscores may group digits.
// Commas and points are refused, since countries disagree on which of them groups.
func Number(text string, most uint64) (uint64, error) {
	text = strings.TrimSpace(text)
	digits, negative := strings.CutPrefix(text, "-")
	if !decimal.MatchString(digits) {
		return 0, errors.New("write a whole number in decimal digits, with no 0x, comma, point or unit")
	}
	if negative {
		return 0, ErrNegative
	}
	number, err := strconv.ParseUint(strings.NewReplacer("+", "", "_", "").Replace(digits), 10, 64)
	if err != nil || number > most {
		return 0, fmt.Errorf("it is over %d", most)
	}
	return number, nil
}
