// Package beacon is a thin client of the standard Beacon API, and an operator's only door to the chain.
// It does not trust the node: every answer is bounded in size and time, and held against what was asked.
package beacon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	contentJSON   = "application/json"
	contentSSZ    = "application/octet-stream"
	versionHeader = "Eth-Consensus-Version"
	forkName      = "fulu"

	maxAnswer      = 1 << 20
	maxErrorAnswer = 1 << 10
	requestTimeout = 30 * time.Second // a backstop: callers with a deadline bring their own
)

var errSilent = errors.New("no answer in time")

// Client talks to one beacon node. It is safe for concurrent use.
type Client struct {
	base string
	http *http.Client

	validators atomic.Pointer[validatorSet]
	changed    chan struct{} // tells Follow of new validators
}

// New returns a client of the node at an http or https URL. It sends nothing yet.
func New(address string) (*Client, error) {
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.RawQuery != "" || u.Fragment != "" {
		return nil, errors.New("the beacon node's address must be a URL such as http://localhost:5052")
	}
	c := &Client{
		changed: make(chan struct{}, 1),
		base:    strings.TrimRight(address, "/"),
		http: &http.Client{
			Transport: &http.Transport{
				MaxIdleConnsPerHost:    4,
				IdleConnTimeout:        time.Minute,
				MaxResponseHeaderBytes: 64 << 10,
				DisableCompression:     true,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	c.validators.Store(newValidatorSet(nil))
	return c, nil
}

// request is one call of the API. It is a POST if it has a body. Zero values mean JSON and the usual bounds.
type request struct {
	path        string
	body        []byte
	contentType string
	accept      string
	limit       int64         // of the answer's size
	patience    time.Duration // the longest silence before or within the answer
}

// failed says which call an error belongs to.
func (r request) failed(err error) error {
	endpoint, _, _ := strings.Cut(r.path, "?")
	return fmt.Errorf("beacon node: %s: %w", endpoint, err)
}

// refusal is an answer with a status other than success.
type refusal struct {
	status int
	text   []byte
}

func (r *refusal) Error() string { return fmt.Sprintf("status %d: %.200q", r.status, r.text) }

func refusedWith(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

// answer is a response's body that gives up when the node falls silent.
type answer struct {
	*http.Response
	patience time.Duration
	watchdog *time.Timer
	cancel   context.CancelCauseFunc
}

func (a *answer) Read(p []byte) (int, error) {
	a.watchdog.Reset(a.patience)
	return a.Body.Read(p)
}

func (a *answer) close() {
	if a.Response != nil {
		_ = a.Body.Close()
	}
	a.watchdog.Stop()
	a.cancel(nil)
}

// open sends a request and returns its successful answer, which the caller closes.
func (c *Client) open(ctx context.Context, r request) (*answer, error) {
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	ctx, cancel := context.WithCancelCause(ctx)
	a := &answer{patience: cmp.Or(r.patience, requestTimeout), cancel: cancel}
	a.watchdog = time.AfterFunc(a.patience, func() { cancel(errSilent) })

	out, err := http.NewRequestWithContext(ctx, method, c.base+r.path, bytes.NewReader(r.body))
	if err == nil {
		out.Header.Set("Accept", cmp.Or(r.accept, contentJSON))
		if r.body != nil {
			out.Header.Set("Content-Type", cmp.Or(r.contentType, contentJSON))
			out.Header.Set(versionHeader, forkName)
			out.Header["Idempotency-Key"] = nil // not sent; lets net/http retry on a kept connection that has died
		}
		a.Response, err = c.http.Do(out) //nolint:bodyclose // closed with the answer
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err // the URL may hold an access token
	}
	if err == nil && a.StatusCode != http.StatusOK && a.StatusCode != http.StatusAccepted {
		text, _ := io.ReadAll(io.LimitReader(a.Body, maxErrorAnswer))
		err = &refusal{a.StatusCode, text}
	}
	if err != nil {
		a.close()
		return nil, r.failed(err)
	}
	return a, nil
}

// call sends a request and returns its whole answer.
func (c *Client) call(ctx context.Context, r request) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	a, err := c.open(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	defer a.close()
	limit := cmp.Or(r.limit, maxAnswer)
	body, err := io.ReadAll(io.LimitReader(a, limit+1))
	if int64(len(body)) > limit {
		err = fmt.Errorf("the answer is longer than %d bytes", limit)
	}
	if err != nil {
		return nil, nil, r.failed(err)
	}
	return body, a.Header, nil
}

// get returns the data of a JSON answer.
func get[T any](ctx context.Context, c *Client, r request) (data T, err error) {
	body, _, err := c.call(ctx, r)
	if err != nil {
		return data, err
	}
	if data, err = parseData[T](body); err != nil {
		return data, r.failed(err)
	}
	return data, nil
}

func parseData[T any](body []byte) (data T, err error) {
	var envelope struct{ Data *T }
	if err := json.Unmarshal(body, &envelope); err != nil {
		return data, err
	}
	if envelope.Data == nil {
		return data, errors.New("the answer has no data")
	}
	return *envelope.Data, nil
}
