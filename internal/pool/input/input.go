// Package input reads the keys, addresses and limits that people give a pool, by a flag or in a file.
package input

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Key reads a validator's public key. The launchpad's files have no 0x.
func Key(text string) (key tbls.PublicKey, ok bool) {
	err := key.UnmarshalText([]byte("0x" + strings.TrimPrefix(strings.ToLower(text), "0x")))
	return key, err == nil
}

// Address checks the EIP-55 checksum of an address in mixed case, because a wrong withdrawal address cannot be corrected
// later. It refuses the zero address, which is nobody's, and which the log reads as "none given".
func Address(text string) (address duty.Address, _ error) {
	text = strings.TrimSpace(text)
	if err := address.UnmarshalText([]byte(text)); err != nil {
		return address, err
	}
	if address == (duty.Address{}) {
		return address, errors.New("the address is zero, which would burn what is paid to it")
	}
	digits, keccak := text[2:], sha3.NewLegacyKeccak256()
	if digits == strings.ToLower(digits) || digits == strings.ToUpper(digits) {
		return address, nil
	}
	keccak.Write([]byte(strings.ToLower(digits)))
	sum := hex.EncodeToString(keccak.Sum(nil))
	for i, digit := range digits {
		if unicode.IsLetter(digit) && unicode.IsUpper(digit) != (sum[i] >= '8') {
			return address, errors.New("its checksum is wrong, so it has a typing error")
		}
	}
	return address, nil
}

// CheckGasLimit catches a missing or a further zero. The log itself takes any value. Zero stands for no choice.
func CheckGasLimit(limit uint64) error {
	const least, most = 30_000_000, 1_000_000_000
	if limit != 0 && (limit < least || limit > most) {
		return fmt.Errorf("give from %d to %d", least, most)
	}
	return nil
}

// Masked stands for what MaskBuilders has left out.
const Masked = "***"

var urlQuery = regexp.MustCompile(`(\?|#auth=|#0x)\S+`)

// MaskBuilders leaves out each query and all auth data, either of which may hold an access key.
// The guardian must see the rest of a builder's URL, since it signs for that builder.
func MaskBuilders(list duty.BuilderList) string {
	return urlQuery.ReplaceAllString(string(list), "$1"+Masked)
}
