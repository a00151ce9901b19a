package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file reads a node's answers to what we publish. Several members publish the same message, so their nodes often
// have it already. Each client says that in its own way, and some with an error. It is a success.

// errNotImported has an envelope submitted again, though the node has passed it on.
var errNotImported = errors.New("the node has passed the envelope on, but has not imported it")

// repeatWords are the clients' words for a message that they have already.
// They must not match what a node says of another block for the same slot, such as "has already been seen".
var repeatWords = regexp.MustCompile(`(?i)already[ _]?(known|received|seen|imported)|duplicate ?(block|fully)`)

// saysItHas reports whether an error is a node's word that it has the one message that it was sent.
func saysItHas(err error) bool {
	r, answered := errors.AsType[*refusal](err)
	return answered && repeatWords.Match(r.text)
}

// holds reports whether a node has imported a block or an envelope, whatever it has answered to that.
func (c *Client) holds(ctx context.Context, n *node, s duty.Signed) bool {
	envelope, reveals := s.Value.(*duty.Envelope)
	if !reveals {
		return c.holdsBlock(ctx, n, s.Value.Message().Root())
	}
	ctx, end := c.briefly(ctx)
	defer end()
	// A block's bid fixes its payload, so the node can have no other envelope. We read none of this one.
	path := fmt.Sprint("/eth/v1/beacon/execution_payload_envelopes/", envelope.Block())
	answer, err := n.open(ctx, request{path: path, accept: contentSSZ})
	if err == nil {
		answer.close()
	}
	return err == nil && answer.StatusCode == http.StatusOK
}

// briefly ends a request after a moment. A cancellation, unlike a deadline, does not count against the node's health.
func (c *Client) briefly(ctx context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(c.hedgeDelay(), cancel)
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

func (c *Client) holdsBlock(ctx context.Context, n *node, root duty.Root) bool {
	ctx, end := c.briefly(ctx)
	defer end()
	_, err := n.readHeader(ctx, root.String())
	return err == nil
}

// takenInSpiteOf returns the places of a list's items that a node has, though it has refused the list.
// The Beacon API has a node publish those that its refusal does not name.
func takenInSpiteOf(err error, items int) (places []int) {
	r, answered := errors.AsType[*refusal](err)
	if !answered {
		return nil
	}
	var answer struct {
		Failures []struct {
			Index   json.Number
			Message string
		}
	}
	if r.status != http.StatusBadRequest || json.Unmarshal(r.text, &answer) != nil || len(answer.Failures) == 0 {
		if items == 1 && saysItHas(err) {
			return []int{0}
		}
		return nil
	}
	refused := make([]bool, items)
	for _, failure := range answer.Failures {
		place, err := strconv.Atoi(string(failure.Index))
		if err != nil || place < 0 || place >= items {
			return nil
		}
		refused[place] = refused[place] || !repeatWords.MatchString(failure.Message)
	}
	for place := range items {
		if !refused[place] {
			places = append(places, place)
		}
	}
	return places
}

// refusals is the error of a Submit. It has one error for each duty, which is nil for one that a node took.
type refusals struct {
	error
	byDuty []error
}

func (r refusals) Unwrap() error { return r.error }

// ErrorFor returns the part of a Submit's error that concerns its i-th duty, or nil if a node took that duty.
func ErrorFor(err error, i int) error {
	if r, partly := errors.AsType[refusals](err); partly {
		err = r.byDuty[i]
	}
	if errors.Is(err, errNotImported) {
		return nil
	}
	return err
}

// Refused reports whether the preferred node has answered a submitted block or envelope with 400, or with 202:
// broadcast, but not imported. The latter counts as taken, since a node may answer so for one that it has already.
func (c *Client) Refused(d duty.Duty) bool {
	last, _ := c.refused.Load(d.Kind)
	return last == d
}

// publish is post for a block or an envelope. It also returns the answer's status, or 0 if there was none.
func (n *node) publish(ctx context.Context, r request) (status int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	a, err := n.open(ctx, r)
	if refused, answered := errors.AsType[*refusal](err); answered {
		return refused.status, err
	} else if err != nil {
		return 0, err
	}
	defer a.close()
	if _, err := io.Copy(io.Discard, io.LimitReader(a, maxAnswer)); err != nil {
		return 0, n.failed(r, err)
	}
	return a.StatusCode, nil
}
