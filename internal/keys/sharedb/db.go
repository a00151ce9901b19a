// Package sharedb is the share database, which holds all that an operator must not lose: its identity, its shares, and
// the certificates that say when each share may sign. It lives in one encrypted file, so that every change is atomic and
// one backup is whole.
package sharedb

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// File is the vault's name in an operator's folder.
	File = "keys.vault"
	kind = "operator"
)

// DB is an unlocked share database. It is safe for concurrent use, by the one process that holds the folder.
type DB struct {
	contents atomic.Pointer[Contents]
	changed  chan struct{}

	// updating is a lock. A handover holds it while it waits on timers, and virtual time stands still for a sync.Mutex.
	updating    chan struct{}
	file        *vault.Paged
	interrupted bool        // the last save before Open did not end, or its file could not be synced
	unsynced    bool        // what Open has read may be in the kernel's cache alone
	failed      atomic.Bool // the last save that Update tried

	fingerprint derived[manifest.Digest]
	count       derived[Count]
}

// NewContents returns the contents of an operator that has no seat yet.
func NewContents(identity ed25519.PrivateKey, record manifest.OperatorRecord) *Contents {
	return &Contents{
		Identity:  identity,
		Record:    record,
		Peers:     map[cluster.OperatorID]manifest.OperatorRecord{},
		Pending:   map[manifest.Digest]PendingShare{},
		Limits:    map[GenerationName]Limit{},
		Pools:     map[manifest.Digest]PoolMark{},
		Histories: map[tbls.PublicKey]duty.Watermark{},
		lastEnded: map[keyName]uint32{},
	}
}

// Create writes a new share database, and never overwrites one.
func Create(fs disk.FS, password vault.Password, cost vault.Cost, c *Contents) (*DB, error) {
	file, err := vault.CreatePaged(fs, File, kind, password, cost, c.whole())
	if err != nil {
		return nil, err
	}
	c = c.Clone()
	c.Validators.settle()
	return newDB(file, c), nil
}

// Open unlocks a share database. It writes nothing.
func Open(fs disk.FS, password vault.Password) (*DB, error) {
	db, err := openFile(fs, File, password)
	if err == nil {
		db.Contents().Enclosed = nil // the vault may be a backup, and the folder's own files count
	}
	return db, err
}

// Read returns what a copy of a share database holds.
func Read(fs disk.FS, name string, password vault.Password) (*Contents, error) {
	db, err := openFile(fs, name, password)
	if err != nil {
		return nil, err
	}
	return db.Contents(), nil
}

func openFile(fs disk.FS, name string, password vault.Password) (*DB, error) {
	file, opened, err := vault.OpenPaged(fs, name, kind, password)
	if err != nil {
		return nil, err
	}
	defer opened.Wipe()
	var c *Contents
	if opened.Unpaged {
		c, err = decode(opened.Contents)
	} else {
		c, err = replay(opened)
	}
	if err != nil {
		return nil, explain(name, err)
	}
	db := newDB(file, c)
	db.interrupted, db.unsynced = opened.Interrupted, true
	return db, nil
}

// explain says why the changes of a vault that has opened cannot be read.
func explain(name string, err error) error {
	if errors.As(err, new(vault.RereadError)) {
		return fmt.Errorf("%s: %w", name, err)
	}
	return fmt.Errorf("%s: %w: %w", name, vault.ErrVersion, err)
}

func newDB(file *vault.Paged, c *Contents) *DB {
	db := &DB{file: file, changed: make(chan struct{}, 1), updating: make(chan struct{}, 1)}
	db.contents.Store(c)
	return db
}

// Contents returns the latest state that is on disk. It never waits, and the state never changes.
func (db *DB) Contents() *Contents { return db.contents.Load() }

// Changed returns a channel, for one receiver, that is signalled after one or more updates.
func (db *DB) Changed() <-chan struct{} { return db.changed }

// ChangePassword saves the database under another password. After a failure, the file has one of the two passwords.
func (db *DB) ChangePassword(password vault.Password, cost vault.Cost) error {
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	file, err := db.file.WithPassword(password, cost)
	if err != nil {
		return err
	}
	if err := file.Rewrite(db.Contents().byAge(db.file.Past)); err != nil {
		return fmt.Errorf("cannot save the keys; check the disk, and run the command again: %w", err)
	}
	db.file = file
	return nil
}

// Update calls change on a copy of the contents. If change returns true, the copy is saved, and only then becomes the
// state that Contents returns. Either way, nil means that this state is durable: a caller may confirm what it has found stored.
func (db *DB) Update(change func(*Contents) bool) error {
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	if err := db.settle(); err != nil {
		return fmt.Errorf("cannot finish the last save of the keys; check the disk: %w", err)
	}
	c := db.Contents().Clone()
	if !change(c) {
		return nil
	}
	c.dropClosedLimits()
	if err := c.checkUsable(); err != nil {
		return err
	}
	err := db.saveNext(c)
	if db.failed.Store(err != nil); err != nil {
		return fmt.Errorf("cannot save the keys; check the disk: %w", err)
	}
	c.Validators.settle()
	db.contents.Store(c)
	wait.Signal(db.changed)
	return nil
}

// CheckSaves fails if the last save has, and the vault still cannot be written.
func (db *DB) CheckSaves() error {
	if !db.failed.Load() {
		return nil
	}
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	if err := db.rewrite(db.Contents()); err != nil {
		return fmt.Errorf("cannot save the keys; check the disk: %w", err)
	}
	db.failed.Store(false)
	return nil
}

// saveNext appends what has changed. It writes the vault whole if it cannot, or once most of the file is out of date.
func (db *DB) saveNext(c *Contents) error {
	const mostGrowth = 3
	if size, base := db.file.Sizes(); size <= mostGrowth*base || size <= mostGrowth*c.size() {
		if d := differenceOf(db.Contents(), c); !d.dropsOtherSecrets() {
			change := d.change()
			defer clear(change.Added)
			if err := db.file.Append(change); !errors.Is(err, vault.ErrNeedsRewrite) {
				return err
			}
		}
	}
	return db.rewrite(c)
}

func (db *DB) rewrite(c *Contents) error { return db.file.Rewrite(c.byAge(db.file.Past)) }

// FinishLastSave syncs the vault, or writes it whole if a crash has interrupted its last save. What Open has read is then durable,
// and the shares that it lacks are gone. Only the holder of the folder may call it.
func (db *DB) FinishLastSave() (wasInterrupted bool, _ error) {
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	wasInterrupted = db.interrupted
	return wasInterrupted, db.settle()
}

// Mend reads the vault back, and writes it whole if it is damaged. Only the holder of the folder may call it.
func (db *DB) Mend() (wasDamaged bool, _ error) {
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	if wasDamaged = db.file.Damaged(); wasDamaged {
		db.interrupted = true
	}
	return wasDamaged, db.settle()
}

// CheckFile mends the vault, and fails unless it then has the present contents.
func (db *DB) CheckFile() error {
	if _, err := db.Mend(); err != nil {
		return fmt.Errorf("%s is not whole, and cannot be saved again: %w", File, err)
	}
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	if db.file.Condition() != vault.Sound {
		return fmt.Errorf("%s is not the file that the operator has saved, and may lack shares. "+
			"To use it all the same, stop the operator, and start it again", File)
	}
	return nil
}

func (db *DB) settle() error {
	if db.unsynced && !db.interrupted {
		db.interrupted = db.file.Sync() != nil // a second fsync would not report what the first has lost
	}
	if db.unsynced = false; !db.interrupted {
		return nil
	}
	err := db.rewrite(db.Contents())
	db.interrupted = err != nil
	return err
}

// Copy returns a vault's file with just the present contents, and some files. The file in use may be in the middle of
// a save, and so still have a share that is erased.
func (db *DB) Copy(enclosed []EnclosedFile) ([]byte, error) {
	db.updating <- struct{}{}
	defer func() { <-db.updating }()
	contents := *db.Contents()
	contents.Enclosed = enclosed
	return db.file.Copy(contents.whole())
}
