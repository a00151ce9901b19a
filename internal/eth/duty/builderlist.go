package duty

import (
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
type BuilderList string

// ListedBuilder is one builder of a BuilderList.
type ListedBuilder struct {
	URL string         // without the key
	Key tbls.PublicKey // zero unless the pool trusts the builder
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

func parseListedBuilder(text string) (ListedBuilder, error) {
	builder := ListedBuilder{URL: text}
	parsed, err := url.Parse(text)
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
