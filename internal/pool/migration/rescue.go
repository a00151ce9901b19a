package migration

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// ErrNoRescue says that a pool has lost its witnesses, and cannot name others now.
var ErrNoRescue = errors.New("more than a third of the witnesses are gone, and too few operators can take their place")

// NeedsRescue reports whether over f witnesses are silent, and the guardian has given up on those.
func (l *OldLog) NeedsRescue(gone []cluster.OperatorID) bool {
	return len(l.lostOf(gone)) > l.State.Witnesses.F()
}

func (l *OldLog) lostOf(gone []cluster.OperatorID) []cluster.OperatorID {
	return slices.DeleteFunc(l.State.Witnesses.IDs(), func(id cluster.OperatorID) bool {
		_, answers := l.Accounts[id]
		return answers || !slices.Contains(gone, id)
	})
}

// Rescue replaces the witnesses by a takeover, which also names a hot key. The log must then be read again.
//
// The lost witnesses may have decided a move that nobody shows. No upgraded member carries that out, so all must be upgraded.
func (l *OldLog) Rescue(ctx context.Context, gone []cluster.OperatorID, hotKey manifest.Key, guardians []ed25519.PrivateKey) error {
	if outdated, _ := l.Outdated(); len(outdated) > 0 {
		return fmt.Errorf("%w. These must upgrade first: %s", ErrNoRescue, l.Names(outdated))
	}
	former, refusals := l.State.Witnesses, []error{ErrNoRescue}
	for willing := slices.Sorted(maps.Keys(l.Accounts)); len(willing) >= former.Threshold(); {
		witnesses := slices.Concat(willing, l.lostOf(gone))[:len(former)]
		rescue := l.State.Rescue(poollog.Moment(time.Now().UnixMilli()), hotKey, slices.Sorted(slices.Values(witnesses)))
		for _, key := range guardians {
			rescue.Mandate.Sign(key)
		}
		var votes []poollog.Vote
		for _, id := range witnesses[:min(len(willing), len(former))] {
			if vote, err := l.endorsementOf(ctx, id, rescue); err == nil {
				votes = append(votes, vote)
			} else {
				refusals = append(refusals, err)
				willing = slices.DeleteFunc(willing, func(other cluster.OperatorID) bool { return other == id })
			}
		}
		if rescue.Quorum.Votes = votes; len(votes) >= former.Threshold() {
			return l.deliver(ctx, rescue)
		}
	}
	return errors.Join(refusals...)
}

func (l *OldLog) endorsementOf(ctx context.Context, id cluster.OperatorID, rescue *poollog.Decided) (poollog.Vote, error) {
	operator := l.State.Operators[id]
	signature, err := askOne(ctx, l, id, keyapi.Rescue, *rescue)
	vote := poollog.Vote{Witness: id, Signature: signature}
	if err == nil && !vote.Holds(manifest.Committee{operator.Member()}, poollog.Endorse, 0, rescue.Digest()) {
		err = errors.New("its signature is false")
	}
	if err != nil {
		return vote, fmt.Errorf("%s: %w", operator.Name, err)
	}
	return vote, nil
}

// deliver fails unless some new witness takes a decided rescue. The others can fetch it from that one.
func (l *OldLog) deliver(ctx context.Context, rescue *poollog.Decided) error {
	var failures []error
	for _, vote := range rescue.Quorum.Votes {
		if _, err := l.endorsementOf(ctx, vote.Witness, rescue); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(rescue.Quorum.Votes) {
		return fmt.Errorf("no new witness has taken office; run this command again:\n%w", errors.Join(failures...))
	}
	return nil
}
