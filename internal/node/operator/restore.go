package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// ErrFolderInUse refuses a restore that would replace a vault, or put one beside a slashing store.
var ErrFolderInUse = errors.New("nothing was changed: restore to a new folder, which --dir names")

// Restoration says how to make an operator's folder from a backup.
type Restoration struct {
	Dir, Backup string
	Password    vault.Password
	Overrides   []Override // go into the restored settings
	TPMDevice   string
	// Salvage takes what is left of a file that is cut short. Nothing can tell how much such a file lacks.
	Salvage bool
}

// ErrCut refuses a file that may be half of an upload, whose whole original still exists.
var ErrCut = errors.New("the file is cut short, so it may lack any number of shares, and nothing was changed. " +
	"Copy it again. If there is no whole copy, --salvage restores what is left")

// Restored is what a restore has found.
type Restored struct {
	*sharedb.Contents
	// Unchanged says that the folder had this operator already, with all that the backup has.
	Unchanged bool
	// TPMFault is why this machine lacks the TPM to which the operator is bound, or nil.
	TPMFault error
	// WasCut says that the backup lacks its end, and so what was saved last. Those saves have erased LostShares, at least.
	WasCut     bool
	LostShares int
}

// Restore makes the folder. It writes the vault last, so an interrupted restore starts no operator, and can be repeated.
//
// The folder gets no slashing store. So no stamp matches it, and nobody can confirm the disk for a validator until the
// operator has caught up and attested for it.
func (r Restoration) Restore() (restored Restored, err error) {
	sealed, restored, err := r.read()
	if err != nil {
		return restored, err
	}
	if restored.Unchanged, err = r.isDone(sealed, restored.Contents); restored.Unchanged || err != nil {
		return restored, err
	}
	config, err := r.config(restored.Contents)
	if err != nil {
		return restored, err
	}
	lock, err := Lock(r.Dir)
	if err != nil {
		return restored, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	// Another command may have had the lock first.
	if restored.Unchanged, err = r.isDone(sealed, restored.Contents); restored.Unchanged || err != nil {
		return restored, err
	}
	if index := restored.Record.TPMIndex; index != 0 {
		restored.TPMFault = keeper.ForgetEmptyStore(keeper.CellOf(r.TPMDevice, index, restored.Identity), restored.Identity)
	}
	if err := r.saveSettings(restored.Contents, config); err != nil {
		return restored, err
	}
	return restored, disk.Save(r.path(sharedb.File), sealed)
}

// read returns the vault to write, and what it holds.
func (r Restoration) read() (sealed []byte, restored Restored, err error) {
	if sealed, err = os.ReadFile(r.Backup); err != nil {
		return nil, restored, err
	}
	name := filepath.Base(r.Backup)
	restored.Contents, err = sharedb.Read(disk.AlreadyRead(r.Backup, sealed), name, r.Password)
	if restored.WasCut = errors.Is(err, vault.ErrDamaged) && !vault.IsUnpaged(sealed); restored.WasCut {
		if sealed, restored.LostShares, err = sharedb.Salvage(disk.AlreadyRead(r.Backup, sealed), name, r.Password); err == nil {
			restored.Contents, err = sharedb.Read(disk.AlreadyRead(r.Backup, sealed), name, r.Password)
		}
		if err == nil && !r.Salvage {
			return nil, Restored{}, fmt.Errorf("%s: %w", r.Backup, ErrCut)
		}
	}
	return sealed, restored, err
}

func (r Restoration) path(name string) string { return filepath.Join(r.Dir, name) }

func (r Restoration) lacks(name string) bool {
	_, err := os.Lstat(r.path(name))
	return errors.Is(err, fs.ErrNotExist)
}

// isDone reports whether the folder needs nothing from the backup. It fails if the folder may not get the backup either.
func (r Restoration) isDone(sealed []byte, backup *sharedb.Contents) (bool, error) {
	if info, err := os.Stat(r.Dir); err == nil && !info.IsDir() {
		return false, fmt.Errorf("%s is no folder, so %w", r.Dir, ErrFolderInUse)
	}
	if record, err := LoadRecord(r.Dir); err == nil && record.Identity != backup.Record.Identity {
		return false, fmt.Errorf("%s is the folder of another operator, %s, so %w", r.Dir, record.Name, ErrFolderInUse)
	}
	present, _ := os.ReadFile(r.path(sharedb.File)) // OpenShareDB explains a failure
	if r.lacks(sharedb.File) || r.lacks(ConfigFile) && bytes.Equal(present, sealed) {
		if !r.lacks(DataDir) {
			return false, fmt.Errorf("%s could pass for current beside an old vault, so %w", r.path(DataDir), ErrFolderInUse)
		}
		return false, nil
	}
	db, err := OpenShareDB(r.Dir, r.Password)
	switch {
	case err != nil:
		return false, fmt.Errorf("%s has a vault that does not open (%s), so %w", r.Dir, err.Error(), ErrFolderInUse)
	case db.Contents().Record.Identity != backup.Record.Identity || !db.Contents().Outdates(backup, storedLogs(r.Dir, db.Contents())):
		return false, fmt.Errorf("%s has a vault that lacks some of the backup, so %w", r.Dir, ErrFolderInUse)
	case r.lacks(ConfigFile) || r.lacks(RecordFile):
		return false, fmt.Errorf("%s has a vault without its settings, so %w", r.Dir, ErrFolderInUse)
	}
	return true, nil
}

// config returns the settings to write, or nil if a file serves as it is, with its comments.
// That file is the folder's own, if a person has put one there, and otherwise the backup's.
func (r Restoration) config(backup *sharedb.Contents) (*Config, error) {
	text, err := os.ReadFile(r.path(ConfigFile))
	if at := slices.IndexFunc(backup.Enclosed, func(f sharedb.EnclosedFile) bool { return f.Path == ConfigFile }); at >= 0 &&
		errors.Is(err, fs.ErrNotExist) {
		text, err = backup.Enclosed[at].Data, nil
	}
	config := &Config{Listen: sockets.ListenFor(backup.Record.Address)}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || len(r.Overrides) == 0:
		return nil, err
	default:
		if err := typed.YAML(typed.Text(text), config); err != nil {
			return nil, fmt.Errorf("%s: %w", ConfigFile, err)
		}
	}
	if err := config.Apply(r.Overrides...); err != nil {
		return nil, err
	}
	if text == nil && len(config.Beacon) == 0 {
		return nil, fmt.Errorf("%s has the keys and no settings: name the operator's nodes with --beacon URL and --execution URL", r.Backup)
	}
	_, err = config.Complete()
	return config, err
}

// saveSettings writes all but the vault. An enclosed file replaces none that is there.
func (r Restoration) saveSettings(backup *sharedb.Contents, config *Config) error {
	if config != nil {
		if err := config.Save(r.path(ConfigFile)); err != nil {
			return err
		}
	}
	for _, file := range backup.Enclosed {
		isKnown := slices.ContainsFunc(enclosedPatterns, func(pattern string) bool { return matches(pattern, file.Path) })
		if !isKnown {
			return fmt.Errorf("%s holds a file %q, which this release does not know", r.Backup, file.Path)
		}
		if r.lacks(file.Path) {
			if err := disk.Save(r.path(file.Path), file.Data); err != nil {
				return err
			}
		}
	}
	file, err := os.Stat(r.Backup)
	if err != nil {
		return err
	}
	return errors.Join(manifest.Save(r.path(RecordFile), LatestRecord(r.Dir, backup)),
		NoteBackup(r.Dir, backup), dateBackup(r.Dir, file.ModTime()))
}
