package duty

import (
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

const (
	// MaxBuilders is how many builders a policy may name. Each costs three signatures for each proposal.
	MaxBuilders = 16
	// maxBuilderURL is far under the Beacon API's limit, and keeps a policy small.
	maxBuilderURL = 256
)

// BuilderList holds the URLs of the builders that a beacon node should ask for bids, with spaces between them.
// It is text, so that two policies can be compared.
//
// A URL may have the builder's public key before its host, as in https://0xKEY@builder.example.org.
// The pool then trusts that builder to make the payments that the chain does not enforce.
// A URL may end in #auth= and the data that the builder expects in an auth, as text or as 0x and hex digits.
// Other clients write that as #0x and hex digits, which is read alike.
type BuilderList string

// ListedBuilder is one builder of a BuilderList.
type ListedBuilder struct {
	URL      string         // without the key and the auth data
	Key      tbls.PublicKey // zero unless the pool trusts the builder
	AuthData string         // empty for the default
}

// authMark comes between a builder's URL and its auth data.
const authMark = "#auth="

// Auth returns the auth that the builder expects of a slot's proposer.
func (b ListedBuilder) Auth(s Slot) BuilderAuth {
	if b.AuthData == "" {
		return BuilderAuthFor(b.URL, s)
	}
	return BuilderAuth{Data: b.AuthData, Slot: s}
}

// Builders returns the builders in their order.
func (l BuilderList) Builders() (builders []ListedBuilder) {
	for _, text := range strings.Fields(string(l)) {
		builder, _ := parseListedBuilder(text) // Check has refused a list with an error
		builders = append(builders, builder)
	}
	return builders
}

// Keys returns the keys of the builders that the pool trusts.
func (l BuilderList) Keys() (keys []tbls.PublicKey) {
	for _, builder := range l.Builders() {
		if builder.Key != (tbls.PublicKey{}) {
			keys = append(keys, builder.Key)
		}
	}
	return keys
}

// Check returns why a beacon node could not be given the list.
func (l BuilderList) Check() error {
	urls := strings.Fields(string(l))
	if len(urls) > MaxBuilders {
		return fmt.Errorf("%d builders are named; name %d at most", len(urls), MaxBuilders)
	}
	for _, text := range urls {
		if _, err := parseListedBuilder(text); err != nil {
			return err
		}
	}
	return nil
}

// NewBuilderList reads the URLs that a person has just typed. It writes all auth data after #auth=, since v0.3.1 reads
// no other form.
func NewBuilderList(urls []string) (BuilderList, error) {
	spelt := make([]string, len(urls))
	for i, text := range urls {
		if address, data, hasData := cutAuth(text); hasData {
			text = address + authMark + data
		}
		spelt[i] = text
	}
	list := BuilderList(strings.Join(spelt, " "))
	return list, list.CheckNew()
}

// cutAuth splits a URL from its auth data. Any other fragment stays with the URL.
func cutAuth(text string) (address, data string, hasData bool) {
	if address, fragment, _ := strings.Cut(text, "#"); strings.HasPrefix(fragment, "0x") && !strings.Contains(text, authMark) {
		return address, fragment, true
	}
	return strings.Cut(text, authMark)
}

// CheckNew is Check for a list that a person has just typed. It also refuses a builder that would take no auth of ours.
// A signed policy may name one, and then only that builder's bids are lost.
func (l BuilderList) CheckNew() error {
	if err := l.Check(); err != nil {
		return err
	}
	for _, text := range strings.Fields(string(l)) {
		address, data, hasData := cutAuth(text)
		_, err := authDataOf(data)
		switch {
		case strings.Contains(address, "#"):
			return fmt.Errorf("a builder is never sent what follows # in its URL; if that is its auth data, write %sTEXT or %s0xHEX",
				authMark, authMark)
		case strings.HasPrefix(data, "0X"):
			return fmt.Errorf("after %s, write hex digits with 0x before them, in lower case", authMark)
		case hasData && (err != nil || data == "" || data == "0x"):
			return fmt.Errorf("after %s give text, or 0x and an even number of hex digits, not %.60q", authMark, data)
		case BuilderAuthFor(address, 0).Data == "":
			return fmt.Errorf("the host in %.60q is not ASCII; give its punycode form, which has xn--", address)
		}
	}
	return nil
}

func authDataOf(text string) (string, error) {
	digits, isHex := strings.CutPrefix(text, "0x")
	if !isHex {
		return text, nil
	}
	data, err := hex.DecodeString(digits)
	return string(data), err
}

func parseListedBuilder(text string) (ListedBuilder, error) {
	address, data, _ := cutAuth(text)
	builder := ListedBuilder{URL: address}
	builder.AuthData, _ = authDataOf(data) // see CheckNew
	parsed, err := url.Parse(address)
	isWeb := err == nil && (parsed.Scheme == "https" || parsed.Scheme == "http") && parsed.Hostname() != ""
	if !isWeb || len(text) > maxBuilderURL {
		return builder, fmt.Errorf("%.60q is not a builder's URL; give one such as https://builder.example.org, "+
			"of at most %d bytes", text, maxBuilderURL)
	}
	if parsed.User == nil {
		return builder, nil
	}
	if err := builder.Key.UnmarshalText([]byte(parsed.User.String())); err != nil {
		return ListedBuilder{URL: text}, fmt.Errorf("what stands before @%s is not a builder's public key; "+
			"give 0x and 96 hex digits, or leave it out", parsed.Host)
	}
	parsed.User = nil
	builder.URL = parsed.String()
	return builder, nil
}
