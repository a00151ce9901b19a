package typed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/splitkey/splitkey/internal/base/sparsejson"
)

// JSON is json.Unmarshal with errors in a person's words. They name a line or a field, and no Go type.
func JSON(text []byte, into any) error {
	if err := sparsejson.Check(text, sparsejson.Objects); err != nil {
		return err
	}
	err := json.Unmarshal(text, into)
	if wrong, is := errors.AsType[*json.UnmarshalTypeError](err); is {
		return fmt.Errorf("%s cannot be a JSON %.40s", cmp.Or(wrong.Field, "the whole of it"), wrong.Value)
	}
	syntax, isSyntax := errors.AsType[*json.SyntaxError](err)
	if !isSyntax {
		return err
	}
	line := 1 + bytes.Count(text[:max(syntax.Offset-1, 0)], []byte("\n"))
	switch first := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage)); {
	case errors.Is(first, io.EOF):
		return errors.New("it is empty")
	case errors.Is(first, io.ErrUnexpectedEOF):
		return errors.New("its JSON ends too soon, so it was cut short")
	case first == nil:
		return fmt.Errorf("more text follows its JSON in line %d; keep each document in a file of its own", line)
	}
	return fmt.Errorf("line %d is not JSON", line)
}

// hasOnlyData reports whether an object has the field "data" once, and otherwise only what the Beacon API adds to it.
func hasOnlyData(object []byte) bool {
	allowed := map[json.Token]bool{"data": true, "version": true, "finalized": true, "execution_optimistic": true}
	fields := json.NewDecoder(bytes.NewReader(object))
	_, _ = fields.Token() // the opening brace
	for fields.More() {
		name, err := fields.Token()
		if err != nil || !allowed[name] || fields.Decode(new(json.RawMessage)) != nil {
			return false
		}
		delete(allowed, name)
	}
	return true
}

// JSONList reads a list, or a single item, as other tools save one. Either may lie under "data", as in an API's answer.
func JSONList[T any](text []byte) (list []T, err error) {
	var answer struct{ Data json.RawMessage }
	if json.Unmarshal(text, &answer) == nil && answer.Data != nil {
		if !hasOnlyData(text) {
			return nil, errors.New(`it has further fields beside "data", which another program might read in its place`)
		}
		text = answer.Data
	}
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		list = make([]T, 1)
		return list, JSON(text, &list[0])
	}
	err = JSON(text, &list)
	return list, err
}
