package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// ReadOldLog asks the operators for the log that the pool's witnesses have kept. If that is closed, the folder goes by
// the pool's lane from then on. A folder that has lost its store finds the lane again in this way.
func (p *Pool) ReadOldLog(ctx context.Context) (*migration.OldLog, error) {
	if !p.Definition().HasOldLog() {
		return nil, errors.New("this pool began on the chain, and has nothing to migrate")
	}
	p.Progress("reading the pool's old log", 0, 1)
	stored, err := p.folder.Store.OldEntries()
	if err != nil {
		return nil, err
	}
	copies := [][]poollog.Decided{stored}
	if published, err := clusterfile.Load(p.folder.Path(folder.ClusterFile)); err == nil { // or the operators have it all
		copies = append(copies, published.Old)
	}
	old, err := migration.Read(ctx, p.Definition(), p.readerOf, copies...)
	if err != nil || !old.Closed || p.State().Closing == old.State.Entry {
		return old, err
	}
	if err := p.folder.Store.SaveOldEntries(old.Entries); err != nil {
		return nil, err
	}
	return old, cmp.Or(p.folder.MarkMigrated(), p.log.Reload())
}

// readerOf returns a caller of some operators, with the key of those who may only read.
func (p *Pool) readerOf(operators manifest.Roster) calls.Caller {
	caller := p.Caller()
	caller.Key = manifest.ReaderKey(caller.Pool)
	for id, logged := range operators {
		caller.Operators[id] = p.folder.Latest(logged)
	}
	return caller
}

// DraftClosing returns the file that closes an old log, with the signatures of the guardian's keys that are at hand,
// and how many more it needs. Only the earlier release can add those, and log it.
func (p *Pool) DraftClosing(
	ctx context.Context, old *migration.OldLog, choices migration.Choices,
) (_ poollog.MandateFile, missing int, _ error) {
	var none poollog.MandateFile
	p.Progress("asking the members", 0, 1)
	draft, err := old.DraftClosing(ctx, p.folder.Store, p.State().EpochAt(time.Now()), choices)
	if err != nil {
		return none, 0, err
	}
	guardian := old.State.Guardian
	for _, key := range p.guardians {
		if public := manifest.KeyOf(key); !slices.Contains(guardian.Keys, public) {
			return none, 0, fmt.Errorf("the key %v is none of this pool's guardian", public)
		}
		draft.Sign(key)
	}
	return poollog.MandateFile{Mandates: []poollog.Mandate{draft}}, max(0, guardian.Threshold-len(draft.Signatures)), nil
}

// OpenLane ends a migration, and waits until that is final. It does nothing to a lane that is open.
func (p *Pool) OpenLane(ctx context.Context, old *migration.OldLog, choices migration.Choices) error {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return err
	}
	if c.State().Opened {
		return c.settle()
	}
	order, err := old.Opening(choices)
	if err != nil {
		return err
	}
	if err := c.begin(); err != nil {
		return err
	}
	return c.orderForGood(func() ([]mandate.Order, error) {
		if c.State().Opened { // by a rival command
			return nil, nil
		}
		return []mandate.Order{order}, nil
	})
}
