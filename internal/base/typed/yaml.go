package typed

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"go.yaml.in/yaml/v3"
)

var (
	listedURL = regexp.MustCompile(`(?i)([\[,]\s*)(https?://(?:\[[0-9a-f:.]+\])?[^\s,\]"'\\]*)`)
	anyURL    = regexp.MustCompile(`(?i)[a-z]+://[^\s"'` + "`" + `]+`)
	goType    = regexp.MustCompile(` (in type|into) \S+`)
)

// YAML reads a file of settings, and refuses unknown keys and a second document.
// An empty file sets nothing. No error shows a URL's secrets.
func YAML(text []byte, into any) error {
	if yaml.Unmarshal(text, new(yaml.Node)) != nil {
		// Between [ and ], the library takes a URL with a query or an IPv6 address only in quotes.
		text = listedURL.ReplaceAll(text, []byte(`$1"$2"`))
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(into)
	for err == nil {
		err = refuseDocument(decoder)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	words := err.Error()
	if errors.As(err, new(*yaml.TypeError)) {
		words = goType.ReplaceAllString(words, "")
	}
	return errors.New(anyURL.ReplaceAllStringFunc(words, Redact))
}

// refuseDocument fails unless the next document is empty. It returns io.EOF if there is none.
func refuseDocument(decoder *yaml.Decoder) error {
	var document yaml.Node
	if err := decoder.Decode(&document); err != nil || document.Content[0].Tag == "!!null" {
		return err
	}
	return fmt.Errorf("line %d begins a second document: remove that ---, so that all settings count", document.Line)
}

// URLs is a setting that takes a YAML list of URLs, or a text for SplitURLs.
type URLs []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (u *URLs) UnmarshalYAML(node *yaml.Node) error {
	texts, err := oneOrSeveral(node)
	*u = SplitURLs(texts...)
	return err
}

// MarshalYAML implements yaml.Marshaler.
func (u URLs) MarshalYAML() (any, error) {
	if len(u) == 1 {
		return u[0], nil
	}
	return []string(u), nil
}

// Words is a setting that takes a YAML list of words, or a text for List.
type Words []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (w *Words) UnmarshalYAML(node *yaml.Node) error {
	texts, err := oneOrSeveral(node)
	*w = List(texts...)
	return err
}

func oneOrSeveral(node *yaml.Node) (texts []string, _ error) {
	if node.Kind == yaml.ScalarNode {
		return []string{node.Value}, nil
	}
	err := node.Decode(&texts)
	return texts, err
}
