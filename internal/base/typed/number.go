package typed

import (
	"errors"
	"fmt"
	"net"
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

// CheckPort refuses a HOST:PORT whose port is no number of a port, and a URL in its place.
// Whether the port may be left out is the caller's to say.
func CheckPort(address string) error {
	if strings.Contains(address, "://") {
		return errors.New("give HOST:PORT, and no URL")
	}
	if _, port, err := net.SplitHostPort(address); err == nil && port != "" {
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("the port %.20q is no decimal number up to 65535", port)
		}
	}
	return nil
}
