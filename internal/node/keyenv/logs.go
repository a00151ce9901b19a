package keyenv

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Logs is the operator's copy of each pool's log. A *logkeeper.Keeper is one. Only Refresh, Call and Consult wait.
type Logs interface {
	// Pools returns the ids of the pools that we serve.
	Pools() []manifest.Digest
	// CheckDefinitions fails if Pools may lack a pool, since its definition is damaged.
	CheckDefinitions() error
	// Final returns what a pool's final records fold to, or nil if that is not known.
	Final(pool manifest.Digest) *poolstate.State
	// FinalEvenIfStopped is Final, also for a pool that we have stopped serving, and of which we still have a secret.
	FinalEvenIfStopped(pool manifest.Digest) *poolstate.State
	// Head is Final for all records up to our node's head.
	Head(pool manifest.Digest) *poolstate.State
	// HeadEpoch returns the epoch of the block of the latest head that was read since the start.
	HeadEpoch(pool manifest.Digest) (_ duty.Epoch, known bool)
	// Reach returns the epoch before which all records are in the final state.
	Reach(pool manifest.Digest) (_ duty.Epoch, known bool)
	// FinalWord returns the lane's word after the last record before an epoch. It is known only within the reach.
	FinalWord(pool manifest.Digest, before duty.Epoch) (_ anchor.Word, known bool)
	// Refresh reads the execution node now.
	Refresh(ctx context.Context, pool manifest.Digest)
	// Call connects to one of a pool's operators under our identity, and greets it. ctx bounds the connecting only.
	Call(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error)
	// Consult is Call for short questions, which may go over the links.
	Consult(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error)
}

// ErrNoLog says that we cannot read a pool's log, or do not serve that pool.
var ErrNoLog = errors.New("we have no reading of this pool's log: run `splitkey doctor` to check our execution node")

// CheckFinalises fails unless our execution node shows a chain that finalises. Nothing undoes a switch, and none can be
// finished without finality.
func (e Env) CheckFinalises(pool manifest.Digest) error {
	reach, known := e.Logs.Reach(pool)
	if !known {
		return ErrNoLog
	}
	now, _, err := e.Epoch()
	if err != nil && reach > 0 { // a test network's first keys are made before its beacon nodes run
		return err
	}
	if reach+anchor.MostFinalityLag < now {
		return fmt.Errorf("our execution node has finalised only the epochs before %d, and this is epoch %d", reach, now)
	}
	return e.CheckFreshHead(pool)
}

// CheckFreshHead fails unless we have read a head of this epoch or the last. An older one may lack a new hot key or
// guardian.
func (e Env) CheckFreshHead(pool manifest.Digest) error {
	head, known := e.Logs.HeadEpoch(pool)
	if !known {
		return ErrNoLog
	}
	now, _, err := e.Epoch()
	if err != nil && head > 0 {
		return err
	}
	if head+1 < now {
		return fmt.Errorf("our execution node's head is of epoch %d, and this is epoch %d", head, now)
	}
	return nil
}

// CheckNoOtherPoolHas fails if the log of another pool than this one shows that a key's owner has imported it there.
// Such a key would get two committees, and neither's doppelganger check would see the other's.
// It also fails while we have no fresh head of such a log, which may then have any key.
func (e Env) CheckNoOtherPoolHas(pool manifest.Digest, key tbls.PublicKey) error {
	if err := e.Logs.CheckDefinitions(); err != nil {
		return fmt.Errorf("we cannot tell whether another pool has this key, since %w", err)
	}
	for _, other := range e.Logs.Pools() {
		if other == pool {
			continue
		}
		unread := e.CheckFreshHead(other)
		switch log := e.Logs.Head(other); {
		case log == nil:
			return errors.New("we are still loading another pool's log, and cannot tell whether that pool has this key: try again")
		case log.ProvesImportOf(key):
			return fmt.Errorf("this key is imported into the pool %q too: stop it there with `splitkey pool stop`",
				log.Definition.Name)
		case unread != nil:
			return fmt.Errorf("we cannot tell whether the pool %q has this key, until we read its log or stop serving it: %w",
				log.Definition.Name, unread)
		}
	}
	return nil
}
