// Package invitation carries an operator's record to a pool, and the pool's definition back.
//
// The pool opens a Desk, and hands out its Link. The link names the desk's address, pins the desk's key, and holds a
// secret. So the operator knows that it speaks to the pool that sent the link, and nobody without the link gets in.
// A link ends with its desk. It admits nobody to the pool: only the guardian does that.
//
// The package reads neither the record nor the definition. Both are signed, and its callers verify them.
package invitation

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"net"
	"slices"
	"strings"
)

const scheme = "splitkey://"

// The desk's two requests.
const (
	termsPath = "/v1/terms"
	applyPath = "/v1/apply"
)

// The most bytes of each message. A definition holds the records of all of a pool's first operators.
const (
	maxRecord     = 64 << 10
	maxTerms      = 4 << 10
	maxDefinition = 16 << 20
)

// letters has no capitals and no padding, so that a link survives a chat program and a shell.
var letters = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Terms is what an operator learns before it applies.
type Terms struct {
	Pool       string `json:"pool"`
	Withdrawal string `json:"withdrawal_address"`
	Network    string `json:"genesis_validators_root"`
	// Seats is how many validators the pool means to give each operator, or 0 if the pool does not say.
	Seats int `json:"seats"`
	// CallerHost is the address from which the desk was called. The desk fills it in.
	CallerHost string `json:"caller_host"`
}

// pin is the start of the hash of a desk's public key.
type pin [16]byte

func pinOf(publicKeyInfo []byte) pin {
	hash := sha256.Sum256(publicKeyInfo)
	return pin(hash[:len(pin{})])
}

// Link leads to one desk.
type Link struct {
	address string
	pin     pin
	secret  [16]byte
}

func (l Link) String() string {
	return scheme + l.address + "/" + letters.EncodeToString(slices.Concat(l.pin[:], l.secret[:]))
}

func (l Link) authorization() string { return "Bearer " + letters.EncodeToString(l.secret[:]) }

var errNoLink = errors.New("this is no invitation, or only a part of one: " +
	"copy the whole link, which begins with " + scheme)

// ParseLink reads what Link.String wrote.
func ParseLink(text string) (Link, error) {
	rest, hasScheme := strings.CutPrefix(strings.TrimSpace(text), scheme)
	address, encoded, _ := strings.Cut(rest, "/")
	link := Link{address: address}
	decoded, err := letters.DecodeString(encoded)
	if err != nil || !hasScheme || !isAddress(address) || len(decoded) != len(link.pin)+len(link.secret) {
		return Link{}, errNoLink
	}
	copy(link.pin[:], decoded)
	copy(link.secret[:], decoded[len(link.pin):])
	return link, nil
}

func isAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	return err == nil && host != "" && port != "" && !strings.ContainsAny(address, "/@?# ")
}

// Code returns a short form of an operator's identity key, which two people can compare over a call.
func Code(identity []byte) string {
	hash := sha256.Sum256(identity)
	text := letters.EncodeToString(hash[:10])
	return strings.Join([]string{text[:4], text[4:8], text[8:12], text[12:]}, "-")
}
