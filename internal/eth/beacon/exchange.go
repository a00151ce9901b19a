package beacon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
)

// This file has what a request to a beacon node shares with one to an execution node.

// send makes a request of the URL, with the address's own headers. The caller closes the answer.
func (a address) send(ctx context.Context, client *http.Client, url string, r request) (*http.Response, error) {
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	out, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	out.Header, out.Host = a.headers.Clone(), cmp.Or(a.headers.Get("Host"), out.Host)
	out.Header.Set("Accept", cmp.Or(r.accept, contentJSON))
	out.Header.Set("Accept-Encoding", "identity") // without this header, a server may choose any encoding
	if r.body != nil {
		out.Header.Set("Content-Type", cmp.Or(r.contentType, contentJSON))
		out.Header["Idempotency-Key"] = nil // not sent; lets net/http retry on a kept connection that has died
	}
	if r.fork != "" {
		out.Header.Set(versionHeader, r.fork)
	}
	for name, value := range r.headers {
		out.Header.Set(name, value)
	}
	return client.Do(out)
}

// readAtMost reads a whole answer, unless it is too long.
func readAtMost(answer io.Reader, limit int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(answer, limit+1))
	if int64(len(body)) > limit {
		return nil, errTooLong(limit)
	}
	return body, err
}

// conceal takes the address's secrets out of an error. Package http names the URL, and quotes answers that may repeat it.
func (a address) conceal(err error) error {
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if masked := string(a.mask([]byte(err.Error()))); masked != err.Error() {
		return maskedError{masked, err}
	}
	return err
}

// maskedError is an error whose own text has a secret.
type maskedError struct {
	text  string
	cause error
}

func (e maskedError) Error() string { return e.text }
func (e maskedError) Unwrap() error { return e.cause }
