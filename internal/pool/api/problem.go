package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Failure is the answer to a request that is refused.
type Failure struct {
	Error Problem `json:"error"`
}

// Problem says why a request is refused, or a job has failed.
type Problem struct {
	Code    Code   `json:"code" codec:"1,code"`       // keeps its meaning from release to release
	Message string `json:"message" codec:"2,message"` // for a person
}

func (p *Problem) Error() string { return p.Message }

// Code names a kind of problem.
type Code string

// The codes. The last three are those of jobs.
const (
	BadRequest   Code = "bad_request"  // the body, a header or a parameter is refused
	Unauthorized Code = "unauthorized" // the token is missing or wrong
	ReadOnly     Code = "read_only"    // the service has no --api-token-file
	NotFound     Code = "not_found"    // there is no such job
	Conflict     Code = "conflict"     // the idempotency key was used for another request
	NotDone      Code = "not_done"     // the job has no result yet
	TooLarge     Code = "too_large"    // the body has over 256 KiB
	Busy         Code = "busy"         // 1,000 jobs wait already
	Unavailable  Code = "unavailable"  // the service has no current reading of the pool's log

	NotDelegated     Code = "not_delegated"     // the folder has no delegation that allows the job: ask the guardian
	OrderedElsewhere Code = "ordered_elsewhere" // the log has the job's validators, and the folder does not know them, or has ordered them on other terms
	Failed           Code = "failed"            // anything else: remove the cause, and repeat the request
)

func (c Code) errorf(format string, args ...any) error {
	return &Problem{c, fmt.Sprintf(format, args...)}
}

var statuses = map[Code]int{
	BadRequest: http.StatusBadRequest, Unauthorized: http.StatusUnauthorized, ReadOnly: http.StatusForbidden,
	NotFound: http.StatusNotFound, Conflict: http.StatusConflict, NotDone: http.StatusConflict,
	TooLarge: http.StatusRequestEntityTooLarge, Busy: http.StatusTooManyRequests, Unavailable: http.StatusServiceUnavailable,
}

func (c Code) status() int { return cmp.Or(statuses[c], http.StatusInternalServerError) }

func problemOf(err error) *Problem {
	if problem, is := errors.AsType[*Problem](err); is {
		return problem
	}
	code := Failed
	switch {
	case errors.Is(err, poolstate.ErrNotDelegated), errors.Is(err, poolstate.ErrNoDelegation), errors.Is(err, coordinator.ErrNoDelegatedKey):
		code = NotDelegated
	case errors.Is(err, coordinator.ErrOrderedElsewhere):
		code = OrderedElsewhere
	}
	return &Problem{code, err.Error()}
}
