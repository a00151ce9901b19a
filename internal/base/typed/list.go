package typed

import (
	"net/url"
	"regexp"
	"strings"
	"unicode"
)

func isSeparator(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) }

// isPadding also covers the quotes that stay when a list is pasted into a file of variables.
func isPadding(r rune) bool { return isSeparator(r) || r == '"' || r == '\'' }

// List returns the words of a list, which commas, semicolons or white space may part. No word is empty.
func List(texts ...string) []string { return strings.FieldsFunc(strings.Join(texts, ","), isPadding) }

var nextURL = regexp.MustCompile(`(?i)[\s,;]["']?https?://`)

// SplitURLs is List for web URLs. It parts them only before a scheme, since a query or a file's path may hold a comma.
func SplitURLs(texts ...string) (urls []string) {
	for _, text := range texts {
		if inner, isList := strings.CutPrefix(strings.TrimSpace(text), "["); isList && strings.HasSuffix(inner, "]") {
			text = strings.TrimSuffix(inner, "]")
		}
		for text = strings.TrimFunc(text, isPadding); text != ""; text = strings.TrimFunc(text, isPadding) {
			end := len(text)
			if next := nextURL.FindStringIndex(text); next != nil {
				end = next[0]
			}
			urls = append(urls, strings.TrimFunc(text[:end], isPadding))
			text = text[end:]
		}
	}
	return urls
}

// Redact returns no more of a URL than its scheme and host. Hosted services put keys in all the other parts.
func Redact(text string) string {
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Host == "":
		return "[a URL]"
	case u.User == nil && strings.Trim(u.Path, "/") == "" && u.RawQuery == "" && u.Fragment == "":
		return text
	}
	return u.Scheme + "://" + u.Host + "/***"
}
