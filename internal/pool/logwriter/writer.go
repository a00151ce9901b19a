// Package logwriter is a command's side of a pool's log. It brings the command's copy and the operators' copies into
// step (sync.go), leads the witnesses' vote (append.go), and hands out the guardian's notices (notices.go).
// No operator chooses how long any of that takes (budget.go).
//
// Package keys/poollog has the rules. Any number of writers may run at once, each on a copy of its own.
package logwriter

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Writer works on one copy of a pool's log. It is not safe for concurrent use.
type Writer struct {
	Log *poollog.Log
	Key ed25519.PrivateKey // the hot key; without it, the Writer can do all but Append
	// PassKey, if set, is a key for which Dial shows a pass.
	PassKey ed25519.PrivateKey
	// Dial connects to an operator, as the holder of a key. The record is the log's, and the caller may know a later
	// one.
	Dial    func(context.Context, manifest.OperatorRecord, ed25519.PrivateKey) (*keyapi.Conn, error)
	Timeout time.Duration    // for one request
	Now     func() time.Time // nil for time.Now

	// Decided, if set, is told each entry of ours that the witnesses have decided, even one that our copy cannot save.
	Decided func(*poollog.Entry)

	// Gone, if set, may return the guardian's word that some of these silent witnesses are gone. It is called only if
	// too few witnesses can catch up without that.
	Gone func(silent []cluster.OperatorID) *poollog.Mandate

	links    map[cluster.OperatorID]*link
	shown    map[manifest.Key]poollog.Mandate // by the identity that has shown it
	logInUse sync.Mutex
	pushing  atomic.Int64 // how many operators are being given entries
}

// link is the connection to one operator, with the last that we have heard on it.
type link struct {
	writer *Writer
	pool   manifest.Digest
	record manifest.OperatorRecord
	conn   *keyapi.Conn
	hot    bool  // the connection is the hot key's
	err    error // why the operator counts as silent; it is not dialled again until Writer.forgive

	standing     *poollog.Standing
	refusal      error             // why it did not show one when last asked
	challenged   poollog.Challenge // its last that we have taken to the other witnesses
	refusedRound poollog.Moment    // the latest of another's challenge that it would not answer

	budget
	outOfTime  bool                     // its budget ended its last request
	isTooSlow  bool                     // its budget has ended a fetch of entries, since its last standing
	isCompared bool                     // UnknownBranches has asked for its log
	late       time.Duration            // how long it has kept the other witnesses waiting
	passedOver bool                     // err is only because it is often late
	had        uint64                   // the most of our entries that it has said it has
	given      map[manifest.Digest]bool // the entries and notices that have earned it time
}

func (w *Writer) now() time.Time {
	if w.Now == nil {
		return time.Now()
	}
	return w.Now()
}

// Close ends the connections. The Writer can still be used.
func (w *Writer) Close() {
	for _, l := range w.links {
		l.hangUp()
	}
	w.links = nil
}

func (w *Writer) linkTo(id cluster.OperatorID) *link {
	if w.links == nil {
		w.links = map[cluster.OperatorID]*link{}
	}
	if w.links[id] == nil {
		w.links[id] = &link{writer: w, pool: w.Log.State().Pool, budget: w.newBudget(), given: map[manifest.Digest]bool{}}
	}
	w.links[id].record = w.Log.State().Operators[id]
	return w.links[id]
}

// forgive lets these operators be dialled again.
func (w *Writer) forgive(ids []cluster.OperatorID) {
	for _, id := range ids {
		w.linkTo(id).err = nil
	}
}

// serving returns the operators that are admitted, or that still have a seat.
func (w *Writer) serving() []cluster.OperatorID {
	state := w.Log.State()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(state.Operators)), func(id cluster.OperatorID) bool {
		return !state.Serving(id)
	})
}

func (l *link) hangUp() {
	if l.conn != nil {
		_ = l.conn.Close()
	}
	l.conn = nil
	l.standing = nil
}

// connect prefers a pass, since a thief can crowd out the hot key's connections, and any stranger the reader key's.
// An operator may not know our guardian or our hot key yet, so unless needsHot is set, connect tries each in turn.
func (l *link) connect(ctx context.Context, needsHot bool) error {
	if l.conn != nil && (l.hot || !needsHot) {
		return nil
	}
	l.hangUp()
	w := l.writer
	if w.PassKey != nil && !needsHot {
		err := l.greet(ctx, w.PassKey)
		if err == nil || isTimeout(err) {
			return err
		}
	}
	if w.Key != nil {
		err := l.greet(ctx, w.Key)
		if err == nil || needsHot || isTimeout(err) {
			return err
		}
	}
	return l.greet(ctx, manifest.ReaderKey(l.pool))
}

func (l *link) greet(ctx context.Context, key ed25519.PrivateKey) error {
	w := l.writer
	dialling, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	conn, err := w.Dial(dialling, l.record, key)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	greeting := keyapi.Greeting{Version: keyapi.Version, Pool: l.pool}
	result, err := keyapi.Greet.AskOne(conn, greeting, w.Timeout)
	if err := cmp.Or(err, result.Err()); err != nil {
		_ = conn.Close()
		return err
	}
	l.conn = conn
	l.hot = key.Equal(w.Key)
	return nil
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// ask puts one question to an operator, within its budget. Every step of the log may be repeated, so a connection that
// had grown stale is dialled once more. If that fails too, the operator counts as silent.
func ask[Q, A any](ctx context.Context, l *link, step keyapi.Step[Q, A], question Q) (A, error) {
	var none A
	if l.err != nil {
		return none, l.err
	}
	if l.outOfTime = l.left <= 0; l.outOfTime {
		return none, errOutOfTime
	}
	asking, cancel := context.WithTimeout(ctx, l.left)
	defer cancel()
	defer l.spendSince(time.Now())
	standing := l.standing
	wasOpen := l.conn != nil
	result, err := exchange(asking, l, step, question)
	if err != nil && wasOpen && !isTimeout(err) && asking.Err() == nil {
		l.hangUp()
		result, err = exchange(asking, l, step, question)
	}
	if err == nil {
		return result.Answer, result.Err()
	}
	l.hangUp()
	if l.outOfTime = asking.Err() != nil && ctx.Err() == nil; l.outOfTime {
		l.standing = standing // it is not silent, and must still be asked for the next thing
		return none, errOutOfTime
	}
	l.err = fmt.Errorf("the connection to it failed: %w", err)
	if isTimeout(err) || ctx.Err() != nil {
		l.err = errors.New("it did not answer in time")
	}
	return none, l.err
}

func exchange[Q, A any](ctx context.Context, l *link, step keyapi.Step[Q, A], question Q) (keyapi.Result[A], error) {
	needsHot := slices.Contains([]string{keyapi.PrepareEntry.Name, keyapi.PrepareAfter.Name, keyapi.CommitEntry.Name}, step.Name)
	if err := cmp.Or(ctx.Err(), l.connect(ctx, needsHot)); err != nil {
		return keyapi.Result[A]{}, err
	}
	conn := l.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return step.AskOne(conn, question, l.writer.Timeout)
}

// ErrTooFewWitnesses says that 2f+1 witnesses did not do what was asked. Changes wait, and duties go on.
var ErrTooFewWitnesses = errors.New("too few of the pool's witnesses agree")

// tooFew returns an ErrTooFewWitnesses that names each witness that failed, or nil if 2f+1 did not fail.
func (w *Writer) tooFew(witnesses manifest.Committee, failures map[cluster.OperatorID]error) error {
	var reasons []string
	for _, id := range witnesses.IDs() {
		if failures[id] != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", w.Log.State().Operators[id].Name, failures[id]))
		}
	}
	if len(witnesses)-len(reasons) >= witnesses.Threshold() {
		return nil
	}
	return fmt.Errorf("%w, and it takes %d of the %d (%s)",
		ErrTooFewWitnesses, witnesses.Threshold(), len(witnesses), strings.Join(reasons, "; "))
}
