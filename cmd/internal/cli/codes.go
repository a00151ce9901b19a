package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// Code tells a script why a command failed. A code keeps its meaning from release to release; a message may change.
type Code string

// The codes. docs/automation.md says what a script should do about each.
const (
	Failed       Code = "failed"         // any failure that has no other code
	Usage        Code = "usage"          // the command line was refused
	BadInput     Code = "bad_input"      // a file was refused
	Password     Code = "password"       // a password is wrong, or there is no way to ask for it
	NotConfirmed Code = "not_confirmed"  // a question got no answer, or the wrong one
	Conflict     Code = "conflict"       // something else is there already
	Busy         Code = "busy"           // another process holds the folder or the store
	Unsigned     Code = "needs_guardian" // a mandate lacks signatures
	Exported     Code = "needs_wallet"   // transactions were written for another wallet to send
	Behind       Code = "behind"         // the folder's copy of the log may lack records
	Incomplete   Code = "incomplete"     // the work failed for some validators
	Gaps         Code = "gaps"           // the accounts lack some epochs of a report
	NotRunning   Code = "not_running"    // the folder's operator does not answer
	Unhealthy    Code = "unhealthy"      // a check ran, and the answer is no
	Interrupted  Code = "interrupted"    // by a signal
)

type codedError struct {
	error
	code Code
	file string
}

func (e codedError) Unwrap() error { return e.error }

// Wrap gives an error this code. It returns nil for nil.
func (c Code) Wrap(err error) error { return c.WrapFile(err, "") }

// WrapFile is Wrap for a command that has left a file with which to go on.
func (c Code) WrapFile(err error, path string) error {
	if err == nil {
		return nil
	}
	return codedError{err, c, path}
}

// Errorf is fmt.Errorf with this code.
func (c Code) Errorf(format string, args ...any) error { return c.Wrap(fmt.Errorf(format, args...)) }

// CodeOf returns the outermost code that an error was given, or else the one that its cause implies.
func CodeOf(err error) Code {
	if coded, is := errors.AsType[codedError](err); is {
		return coded.code
	}
	switch {
	case errors.Is(err, vault.ErrPassword), errors.Is(err, vault.ErrNoTerminal):
		return Password
	case errors.Is(err, vault.ErrExists):
		return Conflict
	case errors.Is(err, disk.ErrLocked):
		return Busy
	case errors.Is(err, context.Canceled):
		return Interrupted
	}
	return Failed
}

// exitUsage is EX_USAGE of sysexits.h. The more usual 2 is how a Go program crashes.
const exitUsage = 64

// ExitCode returns what the program exits with after an error: exitUsage for Usage, and otherwise 1.
// Only a keeper has others, since it passes on its worker's.
func ExitCode(err error) int {
	if CodeOf(err) == Usage {
		return exitUsage
	}
	printed, _ := errors.AsType[PrintedError](err)
	return max(printed.Code, 1)
}

// Failure is the document of a command that has failed.
type Failure struct {
	Error struct {
		Code    Code   `json:"code"`
		Message string `json:"message"`
		File    string `json:"file,omitempty"`
	} `json:"error"`
}

func describeFailure(err error, args []string) (f Failure) {
	f.Error.Code, f.Error.Message = CodeOf(err), redactURLs(err.Error(), args)
	coded, _ := errors.AsType[codedError](err)
	f.Error.File = coded.file
	return f
}
