// Package keyenv is what the parts of an operator's key management have in common: the share database, the pools' logs
// and the running operator. Package node/keymanager lists those parts.
package keyenv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Host is the running operator.
type Host interface {
	// Send takes a local id.
	Send(to cluster.OperatorID, frame []byte)
	// Chain is nil until the operator has reached its beacon node.
	Chain() *duty.Chain
	Now() time.Time
	// NoLiveness reports whether the beacon nodes refuse the requests that a doppelganger check needs.
	NoLiveness() bool
	// Fenced returns, in order, the validators that wait for an epoch plan.
	Fenced() []duty.ValidatorIndex
	// PeerStats says, by local id, how the other members have done in one pool's duties.
	PeerStats(pool manifest.Digest) map[cluster.OperatorID]keyapi.PeerStats
	// Lies has those Faults of PeerStats that are not zero, and is cheaper.
	Lies(pool manifest.Digest) map[cluster.OperatorID]uint32
	// Unlinked returns the local ids of the peers to which we have no link that answers.
	Unlinked() []cluster.OperatorID

	// Placed reports whether the operator knows when it last started, and its clock agrees with its beacon nodes'.
	Placed() bool
	// ExpectHandovers comes before each batch of questions about limits, so that the operator checks its clock anew.
	ExpectHandovers()
	// NodeSource returns the epoch that the beacon node is in, once that has begun by every clock, and the source that the node names for votes in it.
	NodeSource() (epoch, source duty.Epoch, err error)
	// CheckSigningLimit fails if any image of the operator may have signed over a limit: see recovery.Machine.
	CheckSigningLimit(v *cluster.Validator, limit duty.Watermark) error
	// SetSigningLimit forbids a generation to sign over a limit, or fails as CheckSigningLimit does.
	SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error
}

// Env is given to each part. All of its fields must be set.
type Env struct {
	ShareDB *sharedb.DB
	Logs    Logs
	Host    Host
	Log     *slog.Logger
}

// ErrNoChain says that the operator cannot tell the epoch yet.
var ErrNoChain = errors.New("we have not reached our beacon node yet")

// Epoch returns the current epoch, and whether the chain has begun. Before genesis the epoch is zero.
func (e Env) Epoch() (_ duty.Epoch, begun bool, _ error) {
	chain := e.Host.Chain()
	if chain == nil {
		return 0, false, ErrNoChain
	}
	slot, begun := chain.SlotAt(e.Host.Now())
	return chain.EpochOf(slot), begun, nil
}

// CheckPresent fails unless an epoch is the present one by our clock.
func (e Env) CheckPresent(epoch duty.Epoch) error {
	present, _, err := e.Epoch()
	if err == nil && epoch != present {
		return fmt.Errorf("by our clock this is epoch %d, and not %d", present, epoch)
	}
	return err
}

// Present returns the present epoch, which counts as known only while our clock agrees with our beacon nodes'.
func (e Env) Present() sharedb.Present {
	epoch, _, err := e.Epoch()
	return sharedb.Present{Epoch: epoch, Known: err == nil && e.Host.Placed()}
}

const syncSlots = 4

// SyncInterval is how often to ask again for what is not urgent.
func (e Env) SyncInterval() time.Duration {
	if chain := e.Host.Chain(); chain != nil {
		return syncSlots * chain.SlotLength
	}
	return 5 * time.Second
}

// UntilSync is SyncInterval at most. It ends at the same moment for all parts, at which the operator is awake anyway.
func (e Env) UntilSync() time.Duration {
	if chain := e.Host.Chain(); chain != nil {
		return chain.UntilDue(e.Host.Now(), syncSlots)
	}
	return e.SyncInterval()
}

// InParallel answers questions on several goroutines, for work that takes curve arithmetic. Duties come first: once the
// operator knows the chain, one processor stays free, and no question is begun while attestations are being made.
func InParallel[Q, A any](e Env, questions []Q, answer func(Q) (A, error)) ([]A, []error) {
	answers, refusals := make([]A, len(questions)), make([]error, len(questions))
	workers := runtime.GOMAXPROCS(0)
	if e.Host.Chain() != nil {
		workers--
	}
	fanout.Over(workers, len(questions), func(i int) {
		time.Sleep(e.untilAttested(0))
		answers[i], refusals[i] = answer(questions[i])
	})
	return answers, refusals
}

// FewKeys is for how many keys an operator checks proofs at any moment, since that can delay no duty.
const FewKeys = 4

// DutiesFirst returns how long work on many keys should wait, or zero if it may go on. The wait begins shortly before each
// slot, since such work makes more: at our peers, on the disk and in the engine.
func (e Env) DutiesFirst() time.Duration {
	chain := e.Host.Chain()
	if chain == nil {
		return 0
	}
	return e.untilAttested(chain.Span(duty.KeyWorkLead))
}

// untilAttested returns the time until the attestations are due, or half of the slot is over. The slot is the one that
// holds the moment so far ahead. An operator with no validators has nothing to wait for.
func (e Env) untilAttested(ahead time.Duration) time.Duration {
	chain, now := e.Host.Chain(), e.Host.Now()
	if chain == nil || e.ShareDB.Contents().Validators.Len() == 0 {
		return 0
	}
	slot, begun := chain.SlotAt(now.Add(ahead))
	if !begun {
		return 0
	}
	return max(0, chain.Start(slot).Add(min(chain.DeadlineIn(slot), chain.Span(duty.KeyWorkDelay))).Sub(now))
}

// RestAfter returns how long to let more changes gather, after a save of the share database that took so long.
func RestAfter(saving time.Duration) time.Duration {
	const times, longest = 4, 200 * time.Millisecond
	return min(times*saving, longest)
}

// UpdateEach calls change for each question that is not refused yet, all in one update of the share database. An error
// from change refuses that question. If the update cannot be saved, every question is refused.
func (e Env) UpdateEach(refusals []error, change func(c *sharedb.Contents, i int) (changed bool, _ error)) {
	RefuseAll(refusals, e.ShareDB.Update(func(c *sharedb.Contents) (anyChanged bool) {
		for i := range refusals {
			if refusals[i] == nil {
				changed, err := change(c, i)
				refusals[i], anyChanged = err, anyChanged || changed
			}
		}
		return anyChanged
	}))
}

// RefuseAll refuses with err every question that is not refused yet. A nil err changes nothing.
func RefuseAll(refusals []error, err error) {
	for i := range refusals {
		if refusals[i] == nil {
			refusals[i] = err
		}
	}
}

// Line is a call to one of a pool's operators, which is made when it is first needed, and again after a failure.
// It is for one goroutine at a time, and must be closed.
type Line struct {
	Env  Env
	Pool manifest.Digest
	To   manifest.OperatorRecord

	conn *keyapi.Conn
}

// Ask asks one step's questions over a line. It gives up once ctx has ended.
func Ask[Q, A any](ctx context.Context, l *Line, step keyapi.Step[Q, A], questions []Q) (_ []keyapi.Result[A], err error) {
	// An operator that comes back must not wait long behind a call that has died.
	const longest = 10 * time.Second
	patience := min(longest, l.Env.SyncInterval())
	if l.conn == nil {
		dialing, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if l.conn, err = l.Env.Logs.Consult(dialing, l.Pool, l.To); err != nil {
			return nil, err
		}
	}
	conn := l.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	results, err := step.Ask(conn, questions, patience)
	if err != nil {
		l.Close()
	}
	return results, err
}

// Close hangs up.
func (l *Line) Close() {
	if l.conn != nil {
		_ = l.conn.Close()
		l.conn = nil
	}
}

// AtMost returns the first n elements of a list that came from a peer.
func AtMost[T any](list []T, n int) []T { return list[:min(len(list), n)] }
