package poolcli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/deposits"
)

// exitFiles says where exits are saved: in one list, in a folder with a file for each, or nowhere.
type exitFiles struct {
	list, folder string
	extends      bool // the list has some of this order's exits, and gets the rest
}

func (f exitFiles) named() bool { return f.list+f.folder != "" }

// path names the index too, since a key can get early exits for several.
func (f exitFiles) path(key tbls.PublicKey, index duty.ValidatorIndex) string {
	if f.list != "" {
		return f.list
	}
	return filepath.Join(f.folder, fmt.Sprintf("%d-%v.json", index, key))
}

// check refuses a path that has something else, before the guardian or any member is asked.
func (f exitFiles) check() error {
	if info, err := os.Stat(f.folder); err == nil && !info.IsDir() {
		return cli.Conflict.Errorf("%s is no folder, and was left as it is", f.folder)
	}
	if info, err := os.Lstat(f.list); err == nil && info.Mode().IsRegular() { // to read a pipe could take for ever
		if _, err := readExits(f.list); err == nil {
			return nil
		}
	}
	return checkIsNew(f.list)
}

// dropSavedExits returns the wanted exits that are not saved yet, and adds the others to the result.
// An exit counts as saved only if its signature is valid. It fails if a file is in the way of one that is missing.
func (p openPool) dropSavedExits(
	ctx context.Context, wanted []exitEntry, options *exitOptions, result *exitsResult,
) (missing []exitEntry, _ error) {
	chain, err := p.Chain(ctx)
	if err != nil {
		return nil, err
	}
	listed := exitsByIndex(options.files.list)
	fanout.Cores(len(wanted), func(i int) {
		want, found := &wanted[i], listed
		if want.Index == nil {
			return
		}
		path := options.files.path(want.PublicKey, *want.Index)
		if options.files.folder != "" {
			found = exitsByIndex(path)
		}
		exit, has := found[*want.Index]
		if has && (!options.early || exit.Message.Epoch == chain.CapellaEpoch()) && exit.IsSignedBy(want.PublicKey, chain) {
			want.State, want.File = exitSaved, path
		}
	})
	options.files.extends = len(listed) > 0 && (options.files.extends || hasOnlyExitsOf(listed, slices.Concat(wanted, result.Exits), chain))
	for _, want := range wanted {
		if want.State == exitSaved {
			result.Exits = append(result.Exits, want)
			continue
		}
		path := options.files.list
		if want.Index != nil {
			path = options.files.path(want.PublicKey, *want.Index)
		}
		if err := checkIsNew(path); err != nil && !options.files.extends {
			return nil, fmt.Errorf("%w. It lacks the exit that is wanted for %v", err, want.PublicKey)
		}
		missing = append(missing, want)
	}
	if saved := len(wanted) - len(missing); saved > 0 {
		cli.Say(p.cmd, "Passed over %s whose valid exit is saved there already.", cli.Counted(saved, "validator"))
	}
	return missing, nil
}

// hasOnlyExitsOf reports whether each listed exit is a valid one of a validator that the command has passed over.
func hasOnlyExitsOf(listed map[duty.ValidatorIndex]deposits.Exit, entries []exitEntry, chain *duty.Chain) bool {
	var own int
	for _, e := range entries {
		if e.State == exitSaved || e.State == exitLeaving && listed[*e.Index].IsSignedBy(e.PublicKey, chain) {
			own++
		}
	}
	return own == len(listed)
}

// exitsByIndex is empty for a file that is missing, or has no exits.
func exitsByIndex(path string) map[duty.ValidatorIndex]deposits.Exit {
	exits, _ := readExits(path)
	byIndex := map[duty.ValidatorIndex]deposits.Exit{}
	for _, exit := range exits {
		byIndex[exit.Message.Index] = exit
	}
	return byIndex
}

func (p openPool) saveExits(exits []deposits.Exit, files exitFiles, result *exitsResult) (err error) {
	const syncsAtOnce = 32
	if files.extends {
		err = extendList(files.list, exits)
	} else if files.list != "" {
		err = saveNew(files.list, exits)
	} else if _, err = disk.OS(files.folder); err == nil {
		err = cli.InParallel(p.cmd, "saving exits", syncsAtOnce, len(exits), func(i int) error {
			return saveNew(files.path(exits[i].PublicKey, exits[i].Message.Index), exits[i])
		})
	}
	if err != nil {
		return err
	}
	for _, exit := range exits {
		result.add(exit, exitEntry{State: exitSaved, File: files.path(exit.PublicKey, exit.Message.Index)})
	}
	cli.Say(p.cmd, "Saved %s in %s. Keep it private: whoever has it can send them.",
		cli.Counted(len(exits), "exit"), files.list+files.folder)
	return nil
}

func checkIsNew(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return cli.Conflict.Errorf("%s exists already, and was left as it is: name another file", path)
	}
	return nil
}

// saveNew looks once more, since another command may have made the file while the members signed.
func saveNew(path string, contents any) error {
	return disk.Update(path, func() ([]byte, error) {
		text, err := json.MarshalIndent(contents, "", "\t")
		return append(text, '\n'), errors.Join(err, checkIsNew(path))
	})
}

// extendList replaces a list of exits, atomically, by one with some more.
func extendList(path string, more []deposits.Exit) error {
	return disk.Update(path, func() ([]byte, error) {
		saved, unread := readExits(path)
		text, err := json.MarshalIndent(append(saved, more...), "", "\t")
		return append(text, '\n'), errors.Join(err, unread)
	})
}

// loadExits reads files of exits, and all such files in folders.
func loadExits(paths []string) (all []deposits.Exit, _ error) {
	for _, path := range paths {
		files := []string{path}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			if files = manifest.Files(path); len(files) == 0 {
				return nil, cli.BadInput.Errorf("%s has no file of exits, whose name ends in .json", path)
			}
		}
		for _, file := range files {
			exits, err := readExits(file)
			if err != nil {
				return nil, cli.BadInput.Wrap(err)
			}
			all = append(all, exits...)
		}
	}
	return all, nil
}

// readExits reads a list of exits, or a file with a single one.
func readExits(path string) ([]deposits.Exit, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	exits, err := typed.JSONList[deposits.Exit](text)
	if err != nil {
		return nil, fmt.Errorf("%s is no list of exits: %w", path, err)
	}
	unsigned := func(e deposits.Exit) bool { return e.Signature == tbls.Signature{} }
	if len(exits) == 0 || slices.ContainsFunc(exits, unsigned) {
		return nil, fmt.Errorf("%s is no list of exits, each of which has a message and a signature", path)
	}
	return exits, nil
}
