package coordinator

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// Unread is what a command has tried to learn, and could not. No answer that rests on one of these may count as a "no".
type Unread struct {
	Log   error // wraps logcopy.ErrMayBeBehind
	Store error
	// Unconfirmed says why a command has gone on without a mandate that it should have confirmed first.
	Unconfirmed error
	// Notice says that the log lacks a new hot key, a revocation or a cancellation that this folder has sent.
	Notice error
	// Operators did not answer the last command.
	Operators []cluster.OperatorID
}

// Unread returns what the commands so far could not learn.
func (p *Pool) Unread() Unread {
	unread := Unread{Store: p.folder.Store.Unread(), Unconfirmed: p.unconfirmed}
	if err := p.CheckCurrent(); !errors.Is(err, logcopy.ErrNotAsked) {
		unread.Log = err
		if p.last != nil {
			unread.Notice = p.last.sender.CheckNotices()
		}
	}
	if p.last != nil {
		unread.Operators = slices.Clone(p.last.unreached)
	}
	return unread
}

// checkMayCall is CheckHotKey for requests to the operators, who judge a key by their own logs. So if our log is behind,
// the folder's key gets its chance: the guardian may have named it since.
func (p *Pool) checkMayCall() error {
	if behind := p.log.CheckHead(); behind != nil && !errors.Is(behind, logcopy.ErrNotAsked) && p.folder.HotKey() != nil {
		return nil
	}
	return p.CheckHotKey()
}
