package virtual_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// This file takes any answer of a beacon node apart into fields, and puts it together again with one field changed.
// It knows HTTP, JSON and server-sent events, and nothing of the Beacon API. So a new request or field needs no edit.

// field names one part of the answers to one kind of request.
type field struct {
	route string // the method and the path, with N for each number or root
	part  string // "status", "header.Name", "bytes", or a path into the JSON such as "body.data[].slot"
}

const (
	statusPart = "status"
	bytesPart  = "bytes"
	datePart   = "header.Date"
)

var pathParameter = regexp.MustCompile(`/([0-9]+|0x[0-9a-f]+)\b`)

func routeOf(r *http.Request) string {
	return r.Method + pathParameter.ReplaceAllString(r.URL.Path, "/N")
}

// absent stands for a value that is left out.
type absent struct{}

// rewrite returns what a node is to give for a field. A value is an int for the status, a string for a header,
// a []byte for a body that is not JSON, and otherwise whatever encoding/json decodes.
type rewrite func(f field, truth any) any

// rewriting returns middleware that passes every field of every answer through a rewrite.
func rewriting(change rewrite) virtual.Middleware {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			a := &answer{ResponseWriter: w, route: routeOf(r), change: change}
			switch status := change(field{a.route, statusPart}, http.StatusOK).(type) {
			case absent:
				panic(http.ErrAbortHandler) // the connection drops
			case int:
				if status != http.StatusOK {
					w.WriteHeader(status) // the request never reaches the chain
					return
				}
			}
			if strings.Contains(r.Header.Get("Accept"), "event-stream") {
				next.ServeHTTP(a, r)
				return
			}
			whole := httptest.NewRecorder()
			next.ServeHTTP(whole, r)
			maps.Copy(w.Header(), whole.Header())
			a.WriteHeader(whole.Code)
			_, _ = w.Write(a.rewriteBody(whole.Body.Bytes())) // fails only if the client has gone
		})
	}
}

// answer is one answer on its way out. As a ResponseWriter it serves an event stream.
type answer struct {
	http.ResponseWriter
	route  string
	change rewrite
	status int
}

func (a *answer) WriteHeader(status int) {
	if a.status != 0 {
		return
	}
	a.status = status
	header := a.Header()
	header.Del("Content-Length")
	if header.Get("Date") == "" {
		header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	for name := range header {
		if status != http.StatusOK {
			break
		}
		switch value := a.change(field{a.route, "header." + name}, header.Get(name)).(type) {
		case absent:
			header[name] = nil // or package http would add its own
		case string:
			header.Set(name, value)
		}
	}
	a.ResponseWriter.WriteHeader(status)
}

func (a *answer) FlushError() error {
	a.WriteHeader(http.StatusOK)
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// Write takes whole events, each of which has lines of the form "name: value".
func (a *answer) Write(events []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	var out bytes.Buffer
	for line := range strings.Lines(string(events)) {
		name, text, isField := strings.Cut(strings.TrimSpace(line), ": ")
		switch {
		case !isField:
			out.WriteString(line)
		case json.Valid([]byte(text)):
			fmt.Fprintf(&out, "%s: %s\n", name, a.rewriteJSON(name, []byte(text)))
		default:
			if value, present := a.change(field{a.route, name}, text).(string); present {
				fmt.Fprintf(&out, "%s: %s\n", name, value)
			}
		}
	}
	_, err := a.ResponseWriter.Write(out.Bytes())
	return len(events), err
}

func (a *answer) rewriteBody(body []byte) []byte {
	switch {
	case a.status != http.StatusOK || len(body) == 0:
		return body
	case json.Valid(body):
		return a.rewriteJSON("body", body)
	}
	changed, _ := a.change(field{a.route, bytesPart}, body).([]byte)
	return changed
}

func (a *answer) rewriteJSON(part string, text []byte) []byte {
	var value any
	_ = json.Unmarshal(text, &value) // the caller has seen that it is valid
	value = a.rewriteValue(part, value)
	if value == (absent{}) {
		return nil
	}
	text, _ = json.Marshal(value) // it holds only what JSON gave, and text
	return text
}

// rewriteValue changes the innermost fields first. It changes no map or list in place, since a rewrite may keep those.
func (a *answer) rewriteValue(part string, value any) any {
	switch whole := value.(type) {
	case map[string]any:
		object := map[string]any{}
		for key, member := range whole {
			member = a.rewriteValue(part+"."+key, member)
			if member != (absent{}) {
				object[key] = member
			}
		}
		value = object
	case []any:
		list := []any{}
		for _, item := range whole {
			item = a.rewriteValue(part+"[]", item)
			if item != (absent{}) {
				list = append(list, item)
			}
		}
		value = list
	}
	return a.change(field{a.route, part}, value)
}

// wrongness is a way for a value to be wrong.
type wrongness string

const (
	farTooLow  wrongness = "far-too-low"
	tooLow     wrongness = "too-low"
	tooHigh    wrongness = "too-high"
	farTooHigh wrongness = "far-too-high"
	another    wrongness = "another-valid-one"
	missing    wrongness = "missing"
)

var wrongnesses = []wrongness{farTooLow, tooLow, tooHigh, farTooHigh, another, missing}

// spoil returns a wrong value, or nil if a value of this type cannot be wrong in this way.
// valid has values that the field has had.
func (how wrongness) spoil(f field, truth any, valid []any) any {
	if how == missing {
		return absent{}
	}
	if yes, isBool := truth.(bool); isBool {
		return map[wrongness]any{another: !yes}[how]
	}
	if f.part == statusPart {
		return map[wrongness]any{tooHigh: 202, farTooHigh: 500, another: 404}[how]
	}
	if how == another {
		i := slices.IndexFunc(valid, func(other any) bool { return !sameValue(other, truth) })
		if i < 0 {
			return nil
		}
		return valid[i]
	}
	switch value := truth.(type) {
	case string:
		return how.spoilText(value)
	case []byte:
		changed := slices.Clone(value)
		changed[len(changed)-1]++
		return map[wrongness]any{tooLow: value[:len(value)/2], tooHigh: changed}[how]
	case []any:
		if len(value) > 0 {
			return map[wrongness]any{tooLow: value[:len(value)-1], tooHigh: slices.Concat(value, value)}[how]
		}
	}
	return nil
}

func (how wrongness) spoilText(text string) any {
	if number, err := strconv.ParseUint(text, 10, 64); err == nil {
		wrong := map[wrongness]uint64{
			farTooLow: number / 2, tooLow: number - 1, tooHigh: number + 1, farTooHigh: 2*number + 5000,
		}
		return strconv.FormatUint(wrong[how], 10)
	}
	if date, err := http.ParseTime(text); err == nil {
		offsets := map[wrongness]time.Duration{
			farTooLow: -time.Hour, tooLow: -2 * time.Second, tooHigh: 2 * time.Second, farTooHigh: time.Hour,
		}
		return date.Add(offsets[how]).Format(http.TimeFormat)
	}
	if digits, isHex := strings.CutPrefix(text, "0x"); isHex && digits != "" {
		return map[wrongness]any{
			farTooLow:  "0x" + strings.Repeat("0", len(digits)),
			farTooHigh: "0x" + strings.Repeat("f", len(digits)),
		}[how]
	}
	return map[wrongness]any{tooHigh: text + "x"}[how]
}

func sameValue(a, b any) bool {
	first, _ := json.Marshal(a) // every value came from JSON, or is a number, text or bytes
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}

// validValues keeps the first two different values of each field. It is safe for concurrent use.
type validValues struct {
	mu     sync.Mutex
	values map[field][]any
}

// note takes a true value, and returns those that are kept.
func (v *validValues) note(f field, truth any) []any {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.values == nil {
		v.values = map[field][]any{}
	}
	kept := v.values[f]
	if len(kept) == 0 || len(kept) == 1 && !sameValue(kept[0], truth) {
		kept = append(slices.Clone(kept), truth)
		v.values[f] = kept
	}
	return kept
}
