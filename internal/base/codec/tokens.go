package codec

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"
)

// tokens is the rest of a text that encoding/json has found valid. It yields what a json.Decoder with UseNumber would.
// That makes a syntax error for the end of each token, which was a quarter of a start in a large pool.
type tokens []byte

// more reports whether the present list or object has another item.
func (t *tokens) more() bool {
	*t = bytes.TrimLeft(*t, " \t\r\n,:")
	return len(*t) > 0 && (*t)[0] != ']' && (*t)[0] != '}'
}

// cut returns the text of the next token. There must be one.
func (t *tokens) cut() []byte {
	t.more()
	rest, length := *t, 1
	switch rest[0] {
	case '{', '}', '[', ']':
	case '"':
		for ; rest[length] != '"'; length++ {
			if rest[length] == '\\' {
				length++
			}
		}
		length++
	default:
		if length = bytes.IndexAny(rest, " \t\r\n,]}"); length < 0 {
			length = len(rest)
		}
	}
	*t = rest[length:]
	return rest[:length]
}

func (t *tokens) next() json.Token {
	switch text := t.cut(); text[0] {
	case '{', '}', '[', ']':
		return json.Delim(text[0])
	case 't', 'f':
		return text[0] == 't'
	case 'n':
		return nil
	case '"':
		if bytes.IndexByte(text, '\\') < 0 && utf8.Valid(text) {
			return string(text[1 : len(text)-1])
		}
		var unescaped string
		_ = json.Unmarshal(text, &unescaped) // it is valid
		return unescaped
	default:
		return json.Number(text)
	}
}

// whole returns the text of the next value, with all that it holds.
func (t *tokens) whole() []byte {
	t.more()
	from := *t
	for depth := 0; ; {
		switch t.cut()[0] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		if depth == 0 {
			return from[:len(from)-len(*t)]
		}
	}
}
