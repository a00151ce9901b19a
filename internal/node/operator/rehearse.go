package operator

import (
	"io"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// Rehearsal is what a start would find in a folder that it can open.
type Rehearsal struct {
	Validators   int
	CorruptStore bool       // a start would set the slashing store aside
	TPM          keeper.TPM // the one that the vault names, or nil
	// LostDefinitions counts the pools of its shares whose definition the folder lacks.
	LostDefinitions int
}

// Rehearse opens an operator's folder with the steps of Run, and returns the error that a start would end with.
// It changes nothing, takes no lock and opens no port, so the operator may be running.
func Rehearse(dir string, config Config, unlock Unlock) (Rehearsal, error) {
	o := newUnderstudy(dir, config)
	defer o.log.Close()
	return o.rehearse(unlock)
}

// newUnderstudy returns an operator that writes nothing. Close its log.
func newUnderstudy(dir string, config Config) *operator {
	o := &operator{dir: dir, config: config, seams: Seams{FS: disk.ReadOnly}, log: config.OpenLog(io.Discard)}
	o.seams.fillDefaults()
	return o
}

func (o *operator) rehearse(unlock Unlock) (Rehearsal, error) {
	if err := CheckDowntime(o.dir); err != nil {
		return Rehearsal{}, err
	}
	password, err := o.prepare(unlock)
	if err != nil {
		return Rehearsal{}, err
	}
	if err := o.openShareDB(password); err != nil {
		return Rehearsal{}, err
	}
	if err := o.checkNoShareStops(); err != nil {
		return Rehearsal{}, err
	}
	if _, err := o.openStore(); err != nil { // a store that cannot write has no file to close
		return Rehearsal{}, err
	}
	return Rehearsal{
		Validators: o.shareDB.Contents().Count().Validators, CorruptStore: o.store.SetAside() != "", TPM: o.pinnedTPM(),
		LostDefinitions: len(o.lostDefinitions()),
	}, nil
}
