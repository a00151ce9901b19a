package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// checkUnused fails if the folder has any of these files, so that a second init changes nothing.
func (o *options) checkUnused(names ...string) error {
	for _, name := range names {
		if name == sharedb.File && o.has(name) && !o.has(operator.RecordFile) {
			return cli.Conflict.Errorf("%s exists already, so nothing was changed; "+
				"`splitkey record` writes the %s that the folder lacks", o.path(name), operator.RecordFile)
		}
		if o.has(name) {
			return cli.Conflict.Errorf("%s exists already, so nothing was changed; to start anew, "+
				"name another folder with --dir", o.path(name))
		}
	}
	return nil
}

// whileStopped calls do with the folder's lock held. It fails if the operator is running.
func (o *options) whileStopped(do func() error) error {
	lock, err := operator.Lock(o.dir)
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

// operatorsRecord returns the record of the operator whose folder this is.
func (o *options) operatorsRecord() (manifest.OperatorRecord, error) {
	if err := operator.CheckRecordName(o.dir); err != nil {
		return manifest.OperatorRecord{}, err
	}
	if !o.has(operator.RecordFile) && !o.has(sharedb.File) {
		return manifest.OperatorRecord{}, fmt.Errorf("%s is no operator's folder: name one with --dir, "+
			"or make one with `splitkey init`", filepath.Clean(o.dir))
	}
	record, err := manifest.LoadOperatorRecord(o.path(operator.RecordFile))
	if err != nil {
		return record, fmt.Errorf("%w; `splitkey record` writes it again", err)
	}
	return record, nil
}

// openFolder reads the settings, and unlocks the share database.
func (o *options) openFolder(cmd *cobra.Command) (operator.Config, *sharedb.DB, error) {
	config, err := o.config(cmd)
	if err != nil {
		return config, nil, err
	}
	db, err := o.openShareDB(config)
	return config, db, err
}

func (o *options) openShareDB(config operator.Config) (*sharedb.DB, error) {
	password, err := o.password(config.PasswordPath(o.dir))
	if err != nil {
		return nil, err
	}
	return operator.OpenShareDB(o.dir, password)
}
