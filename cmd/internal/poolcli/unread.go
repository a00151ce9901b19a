package poolcli

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/cmd/internal/cli"
)

// joinUnread gives a command's result, and its error if any, what the command could not read.
// A success that needs the whole log becomes a failure without that.
func (p openPool) joinUnread(err error, needsWholeLog bool) error {
	unread, code := p.Unread(), cli.CodeOf(err)
	if code == cli.Interrupted {
		return err
	}
	for _, failure := range []error{unread.Log, unread.Store, unread.Unconfirmed, unread.Notice} {
		if failure != nil {
			cli.NoteUnread(p.cmd, failure.Error())
		}
	}
	if len(unread.Operators) > 0 {
		cli.NoteUnread(p.cmd, "these operators do not answer: "+p.names().list(unread.Operators))
	}
	if unread.Notice != nil && err == nil {
		p.cmd.PrintErrf("WARNING: %s.\n", cli.Printable(unread.Notice.Error()))
	}
	mayBeWrong := err != nil && (code == cli.Failed || code == cli.Conflict)
	switch {
	case unread.Store == nil || errors.Is(err, unread.Store):
	case mayBeWrong:
		return cli.Failed.Wrap(doubt(unread.Store, err))
	case err == nil && needsWholeLog && p.Folder().Store.Failed():
		return unread.Store
	default:
		p.cmd.PrintErrf("WARNING: %s.\nSo this may lack the plan, and which deposits are written.\n", cli.Printable(unread.Store.Error()))
	}
	switch {
	case unread.Log == nil && unread.Unconfirmed != nil && mayBeWrong:
		return errors.Join(unread.Unconfirmed, err)
	case unread.Log == nil:
	case mayBeWrong && unread.Store == nil:
		return cli.Behind.Wrap(doubt(unread.Log, err))
	case code == cli.Unsigned && needsWholeLog:
		p.cmd.PrintErrf("WARNING: %s.\nSo the draft may leave validators out, or be stale. "+
			"Draft it again once the execution node works.\n", cli.Printable(unread.Log.Error()))
	case err == nil && needsWholeLog:
		return cli.Behind.Errorf("%w.\nWhat this command has done stands, but IT MAY NOT KNOW ALL that the pool has ordered. "+
			"Run it again once the execution node works", unread.Log)
	}
	return err
}

// doubt puts what could not be read before a command's own error, unless that is the same failure.
func doubt(unread, own error) error {
	if sharesCause(unread, own) {
		return own
	}
	return fmt.Errorf("%w.\nSo THIS MAY BE WRONG: %w", unread, own)
}

// sharesCause reports whether a failure wraps an error, or anything that this error wraps.
func sharesCause(failure, err error) bool {
	for ; err != nil; err = errors.Unwrap(err) {
		if errors.Is(failure, err) {
			return true
		}
	}
	return false
}
