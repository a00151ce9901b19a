// Package migration reads the log of a pool that witnesses have kept, and says whether that log may be closed, and
// whether the pool's lane may be opened. It changes nothing at any operator.
//
// A migration has three steps. The guardian closes the old log, which the earlier release still writes. The operators
// upgrade, and the witnesses last. The guardian then opens the lane. The validators sign throughout, but no key is made
// or moved between the first step and the last.
package migration

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// mostAtOnce is how many operators are called at once.
const mostAtOnce = 64

// OldLog is the furthest copy of a pool's old log that anybody has shown, and what the operators say of their own.
type OldLog struct {
	Entries []poollog.Decided // up to the closing mandate, if there is one
	State   *poollog.State    // after those
	Closed  bool
	Later   []poollog.Decided // what the witnesses have decided after the closing mandate
	// Accounts has each operator that has answered.
	Accounts map[cluster.OperatorID]Account

	caller calls.Caller
}

// Account is what one operator says. It comes with no proof.
type Account struct {
	Upgraded bool
	Standing poollog.Standing  // zero if it is upgraded
	Dropped  []manifest.Digest // likewise
}

// Read asks every operator that the log knows, and goes on with each that a later entry brings. It starts from the
// furthest of some copies that is valid. The function callerFor returns a caller of some operators, with the reader's key.
func Read(
	ctx context.Context, definition manifest.PoolDefinition, callerFor func(manifest.Roster) calls.Caller,
	copies ...[]poollog.Decided,
) (*OldLog, error) {
	best := verified{turn: make(chan struct{}, 1), state: poollog.NewState(definition)}
	for _, entries := range copies {
		best.consider(entries)
	}
	log := &OldLog{Accounts: map[cluster.OperatorID]Account{}}
	asked := map[cluster.OperatorID]bool{}
	for {
		log.caller = callerFor(best.state.Operators)
		ids := slices.DeleteFunc(slices.Sorted(maps.Keys(log.caller.Operators)), func(id cluster.OperatorID) bool {
			return asked[id] || !best.state.Serving(id)
		})
		if len(ids) == 0 || ctx.Err() != nil {
			break
		}
		var mu sync.Mutex
		fanout.Over(mostAtOnce, len(ids), func(i int) {
			account, err := log.hear(ctx, ids[i], &best)
			mu.Lock()
			defer mu.Unlock()
			if asked[ids[i]] = true; err == nil {
				log.Accounts[ids[i]] = account
			}
		})
	}
	log.Entries, log.Closed = poollog.UpToClosing(best.entries)
	log.State, log.Later = best.state, best.entries[len(log.Entries):]
	var err error
	if len(log.Later) > 0 {
		log.State, err = poollog.Fold(definition, log.Entries)
	}
	return log, cmp.Or(ctx.Err(), err)
}

// verified is the furthest valid copy so far.
type verified struct {
	// turn allows one fetch at a time, so that the next operator is asked only for what is still lacking. It is no mutex,
	// since virtual time stands still while anybody waits for one.
	turn    chan struct{}
	entries []poollog.Decided
	state   *poollog.State
}

func headOf(s *poollog.State) poollog.Head {
	return poollog.Head{Takeover: s.Takeover, Height: s.Height, Entry: s.Entry}
}

// consider takes a copy that is valid and further. Once a copy is closed, only one that goes on from it can replace it.
func (v *verified) consider(entries []poollog.Decided) {
	if len(entries) == 0 || entries[len(entries)-1].Digest() == v.state.Entry {
		return
	}
	if ours, closed := poollog.UpToClosing(v.entries); closed {
		if len(entries) < len(ours) || entries[len(ours)-1].Digest() != ours[len(ours)-1].Digest() {
			return
		}
	}
	if state, err := poollog.Fold(*v.state.Definition, entries); err == nil && headOf(state).AheadOf(headOf(v.state)) {
		v.entries, v.state = entries, state
	}
}

// hear takes an operator's account, and any entries that it has beyond the best copy.
func (l *OldLog) hear(ctx context.Context, id cluster.OperatorID, best *verified) (account Account, _ error) {
	conn, welcome, hangUp, err := l.call(ctx, id)
	if err != nil {
		return account, err
	}
	defer hangUp()
	if account.Upgraded = welcome.Version >= keyapi.FirstOnChain; !account.Upgraded {
		standing, err := keyapi.Standing.AskOne(conn, keyapi.None{}, l.caller.Timeout)
		if err := cmp.Or(err, standing.Err()); err != nil {
			return account, err
		}
		dropped, err := keyapi.ListDropped.AskOne(conn, keyapi.None{}, l.caller.Timeout)
		if err := cmp.Or(err, dropped.Err()); err != nil {
			return account, err
		}
		account.Standing, account.Dropped = standing.Answer, dropped.Answer
	}
	best.turn <- struct{}{}
	defer func() { <-best.turn }()
	if _, closed := poollog.UpToClosing(best.entries); account.Upgraded && !closed || account.Standing.Head.AheadOf(headOf(best.state)) {
		entries, _ := keyapi.FetchOldLog(conn, *best.state.Definition, best.entries, l.caller.Timeout) // others may have more
		best.consider(entries)
	}
	return account, nil
}

// call connects to an operator of either release.
func (l *OldLog) call(ctx context.Context, id cluster.OperatorID) (_ *keyapi.Conn, _ keyapi.Welcome, hangUp func(), _ error) {
	calling, cancel := context.WithTimeout(ctx, l.caller.Timeout)
	defer cancel()
	conn, welcome, err := l.caller.Call(calling, l.caller.Operators[id])
	if err != nil {
		return nil, welcome, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return conn, welcome, func() { stop(); _ = conn.Close() }, nil
}

// Names returns those of some operators.
func (l *OldLog) Names(ids []cluster.OperatorID) (names []string) {
	for _, id := range ids {
		names = append(names, l.State.Operators[id].Name)
	}
	return names
}
