package beacon

import "errors"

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
