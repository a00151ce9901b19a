package logcopy

import (
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Until a pool's migration is final, the witnesses' log in the store is the earlier release's, whose commands may still
// use the folder. So we keep what we fetch of it in memory.

// OldLog returns the entries that witnesses have decided, if the pool is older than the chain's log.
func (c *Copy) OldLog() ([]poollog.Decided, error) {
	if c.old != nil || !c.folder.Definition.HasOldLog() {
		return c.old, nil
	}
	return c.folder.Store.OldEntries()
}

// Rebase folds the lane again, from another old log.
func (c *Copy) Rebase(old []poollog.Decided) error {
	c.old = append([]poollog.Decided{}, old...)
	return c.load()
}

// origin returns the state before the lane's first record.
func (c *Copy) origin() (*poolstate.State, error) {
	f := c.folder
	if !f.Definition.HasOldLog() {
		return poolstate.New(f.Definition, f.Genesis())
	}
	entries, err := c.OldLog()
	if err != nil {
		return nil, err
	}
	log, err := poollog.Verify(f.Definition, entries)
	if err != nil {
		return poollog.Begin(f.Definition, f.Genesis(), nil) // the operators have the true entries
	}
	notes, err := store.Document(f.Store, poollog.NotesFormat)
	if notes == nil {
		notes = &poollog.Notes{}
	}
	return log.Begin(f.Genesis(), *notes), err
}

// keepOpening takes the folder over from the earlier release, if the next final state is the first that is migrated.
func (c *Copy) keepOpening(next *poolstate.State) error {
	if c.final.Opened || !next.Opened {
		return nil
	}
	if err := c.folder.MarkMigrated(); err != nil || c.old == nil {
		return err
	}
	return c.folder.Store.SaveOldEntries(c.old)
}
