package beacon

import (
	"context"
	"errors"
	"io"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// refusals is the error of a Submit. It has one error for each duty, which is nil for one that a node took.
type refusals struct {
	error
	byDuty []error
}

func (r refusals) Unwrap() error { return r.error }

// ErrorFor returns the part of a Submit's error that concerns its i-th duty, or nil if a node took that duty.
func ErrorFor(err error, i int) error {
	if r, partly := errors.AsType[refusals](err); partly {
		return r.byDuty[i]
	}
	return err
}

// Refused reports whether the preferred node has answered a submitted block or envelope with 400, or with 202:
// broadcast, but not imported. Submit counts the latter as a success, since a node may answer so for one that it has already.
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
