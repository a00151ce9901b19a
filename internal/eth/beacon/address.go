package beacon

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
)

// headersMark ends a node's URL, and is followed by the path of a file with headers for that node.
// The file is named in the address so that every setting which names a node can also give its headers.
const headersMark = "#headers="

// ClockOffMark, in a node's URL, says that the operator does not trust that node's clock.
// The node still serves, but its Date header decides nothing. The mark goes last, or before headersMark.
const ClockOffMark = "#clock=off"

const maxHeaderFile = 8 << 10

var (
	headerLine = regexp.MustCompile(`^([\w.-]+):[ \t]*([\t -~]*)$`)
	// An answer may escape a secret's punctuation, so each run of letters and digits is masked by itself.
	secretPart = regexp.MustCompile(`[[:alnum:]]{4,}`)
)

// address says how to reach a node. All of it but the name may be secret.
type address struct {
	name    string // the host and port, for errors and the status
	typed   string // the whole URL, less the marks
	base    string // what a path is added to
	query   string // goes with every request
	headers http.Header
	secrets []string

	clockOff bool
}

// parseAddress reads a node's URL, and the file of headers that the URL may name. No error quotes either.
func parseAddress(text string) (a address, _ error) {
	clockOff := strings.Contains(text, ClockOffMark)
	text = strings.Replace(text, ClockOffMark, "", 1)
	text, headerFile, hasHeaders := strings.Cut(text, headersMark)
	u, err := url.Parse(text)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" ||
		strings.ContainsAny(text, "# ") || strings.ContainsAny(u.Host, ",;") {
		return a, errors.New("a beacon node's address must be a URL such as http://localhost:5052, " +
			"which begins with http:// or https://, and " +
			"may end in " + ClockOffMark + " or " + headersMark + "/path/to/file")
	}
	base, query, _ := strings.Cut(text, "?")
	a = address{name: u.Host, typed: text, base: strings.TrimRight(base, "/"), query: query, headers: http.Header{}, clockOff: clockOff}
	if hasHeaders {
		if a.headers, err = readHeaders(headerFile); err != nil {
			return a, fmt.Errorf("the headers of beacon node %s: %w", a.name, err)
		}
	}
	private := []string{u.Path}
	for field := range strings.SplitSeq(query, "&") {
		value := field[strings.Index(field, "=")+1:] // a key may come with no name
		unescaped, _ := url.QueryUnescape(value)
		private = append(private, value, unescaped)
	}
	if u.User != nil {
		password, _ := u.User.Password()
		credentials := u.User.Username() + ":" + password
		private = append(private, credentials, base64.StdEncoding.EncodeToString([]byte(credentials)))
	}
	for _, values := range a.headers {
		private = append(private, values...)
	}
	a.secrets = secretPart.FindAllString(strings.Join(private, " "), -1)
	return a, nil
}

// urlOf returns the URL of a request's path, which may have a query of its own.
func (a address) urlOf(path string) string {
	switch {
	case a.query == "":
		return a.base + path
	case strings.Contains(path, "?"):
		return a.base + path + "&" + a.query
	}
	return a.base + path + "?" + a.query
}

// readHeaders reads a private file with one "Name: value" a line.
// An error names only a file that exists: somebody may have given a header in place of the path.
func readHeaders(path string) (http.Header, error) {
	if !filepath.IsAbs(path) {
		return nil, errors.New("give the absolute path of a file after " + headersMark)
	}
	text, err := typed.ReadFile(path)
	switch {
	case err != nil:
		return nil, fmt.Errorf("their file cannot be read: %w", errors.Unwrap(err))
	case disk.Exposed(path):
		return nil, fmt.Errorf("other users of this machine can get at %s: make it private with chmod 600", path)
	case len(text) > maxHeaderFile:
		return nil, fmt.Errorf("%s holds over %d bytes, so it is no file of headers", path, maxHeaderFile)
	}
	headers := http.Header{}
	for i, line := range strings.Split(typed.WithNewlines(string(text)), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		parts := headerLine.FindStringSubmatch(line)
		if parts == nil {
			return nil, fmt.Errorf("line %d of %s must have the form Name: value", i+1, path)
		}
		headers.Add(parts[1], parts[2])
	}
	if len(headers) == 0 {
		return nil, fmt.Errorf("%s has no header: write one Name: value a line", path)
	}
	return headers, nil
}

// mask blots out the secrets that a node's answer repeats, also where only their beginning is quoted.
func (a address) mask(answer []byte) []byte {
	const beginning = 8
	masked := bytes.Clone(answer)
	for _, secret := range a.secrets {
		for from := 0; ; from++ {
			at := bytes.Index(answer[from:], []byte(secret[:min(len(secret), beginning)]))
			if at < 0 {
				break
			}
			from += at
			for i := 0; i < len(secret) && from+i < len(answer) && answer[from+i] == secret[i]; i++ {
				masked[from+i] = '*'
			}
		}
	}
	return masked
}
