package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// ErrUnannounced says that members with no execution node might never hear of an opening.
var ErrUnannounced = errors.New("fewer than two thirds of the witnesses have noted the migration, so it was not sent")

// Announce fails unless 2f+1 witnesses have saved a signed opening. They then stop the members that it concerns, and that
// cannot read the lane.
func (l *OldLog) Announce(ctx context.Context, opening mandate.Mandate) error {
	witnesses := l.State.Witnesses.IDs()
	failures := make([]error, len(witnesses))
	fanout.Over(mostAtOnce, len(witnesses), func(i int) { failures[i] = l.announceTo(ctx, witnesses[i], opening) })
	var named []error
	for i, err := range failures {
		if err != nil {
			named = append(named, fmt.Errorf("%s: %w", l.Names(witnesses[i:i+1]), err))
		}
	}
	if len(named) > l.State.Witnesses.F() {
		return fmt.Errorf("%w. Run this command again once these answer:\n%w", ErrUnannounced, errors.Join(named...))
	}
	return nil
}

func (l *OldLog) announceTo(ctx context.Context, id cluster.OperatorID, opening mandate.Mandate) error {
	account, answers := l.Accounts[id]
	switch {
	case !answers:
		return errSilent
	case account.Upgraded && account.Signature != nil && account.Endorsement == manifest.Signature{}:
		return nil // v0.3.0 lacks the step, and a pool may migrate beside it
	}
	conn, _, hangUp, err := l.call(ctx, id)
	if err != nil {
		return err
	}
	defer hangUp()
	result, err := keyapi.AnnounceOpening.AskOne(conn, opening, l.caller.Timeout)
	return cmp.Or(err, result.Err())
}
