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
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/sparsejson"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	contentJSON   = "application/json"
	contentSSZ    = "application/octet-stream"
	blindedHeader = "Eth-Execution-Payload-Blinded"
	versionHeader = "Eth-Consensus-Version"

	maxAnswer      = 1 << 20
	maxErrorAnswer = 2 * maxHeaderFile // so that a secret in the part that we show is read whole, and masked
	maxFailure     = 1 << 10           // what a refusal may say of each item of a list, besides
	requestTimeout = 30 * time.Second  // a backstop: callers with a deadline bring their own
)

var (
	errSilent = errors.New("no answer in time")
	errNoData = errors.New("the answer has no data")
)

// node is one beacon node, and what we have seen of it.
type node struct {
	address
	id        int // counts from 0 in the order in which the client got its nodes, and is never reused
	http      *http.Client
	owner     *Client
	monotonic func() time.Duration
	arrivals  arrivals
	verified  *verifiedBlocks

	mu sync.Mutex
	health
	software      software
	builderWords  map[string]builderWord // by the builder's URL, which is empty for the node's own relays
	registrations map[duty.ValidatorIndex][]registration
}

func newNode(id int, at address, c *Client) *node {
	// Under HTTP/1, to give up a request closes its connection. Under HTTP/2, every retry would share a connection that has died.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	n := &node{address: at, id: id, owner: c, monotonic: c.seams.Monotonic, verified: new(verifiedBlocks)}
	n.builderWords = map[string]builderWord{}
	n.registrations = map[duty.ValidatorIndex][]registration{}
	n.http = &http.Client{
		Transport: &http.Transport{
			DialContext:            checkWrites(n.watchDials(sockets.Transport(c.seams.Sockets).DialContext)),
			Protocols:              &protocols,
			MaxIdleConnsPerHost:    4,
			IdleConnTimeout:        time.Minute,
			MaxResponseHeaderBytes: 64 << 10,
			DisableCompression:     true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return n
}

// request is one call of the API. It is a POST if it has a body. Zero values mean JSON and the usual bounds.
type request struct {
	path        string
	body        []byte
	done        []duty.Signed // what the body publishes
	contentType string
	accept      string
	fork        string            // whose types the body has
	headers     map[string]string // any others
	limit       int64             // of the answer's size
	timeout     time.Duration     // the longest silence before or within the answer
	forFellow   bool              // a fellow, who may lie, has caused it. So its failure says nothing against the node
}

// failed says which call an error belongs to.
func (n *node) failed(r request, err error) error {
	endpoint, _, _ := strings.Cut(r.path, "?")
	return fmt.Errorf("beacon node %s: %s: %w", n.name, endpoint, n.conceal(err))
}

// refusal is an answer with a status other than success.
type refusal struct {
	status int
	text   []byte
}

func (r *refusal) Error() string {
	text := fmt.Sprintf("status %d: %.200q", r.status, r.text)
	switch {
	case bytes.Contains(r.text, []byte("Host not authorized")):
		text += "; add the host name in the node's URL to Teku's --rest-api-host-allowlist"
	case r.status == http.StatusUnauthorized || r.status == http.StatusForbidden:
		text += "; check the node's credentials. To send it headers, end its URL with " + headersMark + "/path/to/file"
	case r.status == http.StatusRequestEntityTooLarge:
		text += "; " + LargeRequestsCure
	}
	return text
}

func refusedWith(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

// timedResponse is a response whose body gives up when the node falls silent.
type timedResponse struct {
	*http.Response
	timeout  time.Duration
	watchdog *time.Timer
	cancel   context.CancelCauseFunc
}

func (a *timedResponse) Read(p []byte) (int, error) {
	a.watchdog.Reset(a.timeout)
	return a.Body.Read(p)
}

func (a *timedResponse) close() {
	if a.Response != nil {
		_ = a.Body.Close()
	}
	a.watchdog.Stop()
	a.cancel(nil)
}

// open sends a request and returns its successful answer, which the caller closes.
func (n *node) open(ctx context.Context, r request) (*timedResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &timedResponse{timeout: cmp.Or(r.timeout, requestTimeout), cancel: cancel}
	a.watchdog = time.AfterFunc(a.timeout, func() { cancel(errSilent) })

	ctx = holdBackIfLate(ctx, r.done, cancel)
	var err error
	a.Response, err = n.send(ctx, n.http, n.urlOf(r.path), r) //nolint:bodyclose // closed with the answer
	if err != nil && errors.Is(context.Cause(ctx), ErrTooLate) {
		err = ErrTooLate // which need not be the node's fault
	}
	if _, isUnanswered := errors.AsType[*url.Error](err); isUnanswered {
		relayIsSlow := passesToBuilders(r) && ctx.Err() != nil // the node answers only once its relays have
		if !errors.Is(context.Cause(ctx), context.Canceled) && !relayIsSlow && !r.forFellow {
			n.distrust(n.failed(r, err))
		}
	}
	if err == nil {
		err = decodeBody(a.Response, cmp.Or(r.limit, maxAnswer))
	}
	if err == nil && a.StatusCode != http.StatusOK && a.StatusCode != http.StatusAccepted {
		text, _ := io.ReadAll(io.LimitReader(a.Body, maxErrorAnswer+min(maxFailure*int64(len(r.done)), maxAnswer)))
		err = &refusal{a.StatusCode, n.mask(text)}
	}
	if err != nil {
		a.close()
		return nil, n.failed(r, err)
	}
	return a, nil
}

// call sends a request and returns its whole answer.
func (n *node) call(ctx context.Context, r request) ([]byte, http.Header, error) {
	body, header, err := n.callOnce(ctx, r)
	if err == nil && n.isWorthAskingAgain(ctx, body) {
		return n.callOnce(ctx, r)
	}
	return body, header, err
}

func (n *node) callOnce(ctx context.Context, r request) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	a, err := n.open(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	defer a.close()
	body, err := readAtMost(a, cmp.Or(r.limit, maxAnswer))
	if err != nil {
		return nil, nil, n.failed(r, err)
	}
	return body, a.Header, nil
}

// post sends a request whose answer says nothing.
func (n *node) post(ctx context.Context, r request) error {
	_, _, err := n.call(ctx, r)
	return err
}

// callForData sends a request and returns the data of its JSON answer.
func callForData[T any](ctx context.Context, n *node, r request) (data T, err error) {
	body, _, err := n.call(ctx, r)
	if err != nil {
		return data, err
	}
	if err := sparsejson.Check(body, sparsejson.Objects); err != nil {
		return data, n.failed(r, err)
	}
	return judged[T](ctx, n, r, body)
}

// parseData unwraps the API's usual envelope, for an answer that nothing excuses if it is optimistic. See judged for the others.
func parseData[T any](body []byte) (none T, _ error) {
	data, isOptimistic, err := unwrap[T](body)
	if isOptimistic {
		return none, errOptimistic
	}
	return data, err
}

func unwrap[T any](body []byte) (data T, isOptimistic bool, _ error) {
	var envelope struct {
		Data       *T
		Optimistic bool `json:"execution_optimistic"`
	}
	// A block may hold a long list of validator indices.
	if err := sparsejson.Check(body, sparsejson.Strings); err != nil {
		return data, false, err
	}
	if err := json.Unmarshal(body, &envelope); err != nil {
		return data, false, err
	}
	if envelope.Data == nil {
		return data, envelope.Optimistic, errNoData
	}
	return *envelope.Data, envelope.Optimistic, nil
}

// IsRefusal reports whether each node that has failed a request has itself refused it. After a lost answer, or the error
// of a server or a gateway, the node may have carried the request out.
func IsRefusal(err error) bool {
	switch cause := err.(type) { //nolint:errorlint // this walks the tree itself, since each branch must be a refusal
	case *refusal:
		return cause.status < http.StatusInternalServerError
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(cause.Unwrap(), func(one error) bool { return !IsRefusal(one) })
	}
	return err != nil && IsRefusal(errors.Unwrap(err))
}
