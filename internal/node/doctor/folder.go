package doctor

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const cannotStart = "`splitkey run` cannot start: %v"

func (e *exam) configuration() {
	before := len(e.findings)
	if len(manifest.Files(e.path(operator.PoolsDir))) == 0 {
		e.note(Warning, "Take a pool's definition with `splitkey serve`.", "it serves no pool")
	}
	if !sockets.IsLoopback(e.Config.StatusListen) {
		e.note(Warning, "Put a firewall before it, or use 127.0.0.1.",
			"the status is open to all who reach %s, and names our validators and peers", e.Config.StatusListen)
	}
	e.ports()
	if len(e.findings) == before {
		e.note(Healthy, "", "the settings of operator %s are in order", e.record.Name)
	}
}

// ports says whether the next start would get its ports. It cannot tell beside a process that does not name its own.
func (e *exam) ports() {
	var held []string
	if client, err := operator.Find(e.Dir); err == nil && e.live != nil && e.live.Links.Listen != "" {
		held = []string{e.live.Links.Listen, client.URL()}
	} else if !e.stopped() {
		return
	}
	if err := e.Config.TryPorts(e.Sockets, e.Dir, held...); err != nil {
		e.note(Failure, "Fix that before the next start.", cannotStart, err)
	}
}

// folder says whether a start would get through the folder.
func (e *exam) folder() {
	before := len(e.findings)
	e.secretFile(e.path(sharedb.File), "Restore it from a backup.")
	if path := cmp.Or(e.PasswordFile, e.Config.PasswordPath(e.Dir)); path != "" {
		e.secretFile(path, "Name the file that holds the password, with password_file.")
	}
	if len(e.findings) == before {
		e.rehearse()
	}
	if e.stopped() {
		e.runFolder()
	}
	if e.live == nil {
		for _, damage := range operator.DamagedPoolFiles(e.Dir) {
			e.noteConcern(Warning, monitor.DamagedPoolFile(damage))
		}
	}
}

// secretFile checks that a file is there, and private.
func (e *exam) secretFile(path, ifMissing string) {
	if _, err := os.Stat(path); err != nil {
		e.note(Failure, ifMissing, "%v", err)
	} else if disk.Exposed(path) {
		e.note(Failure, "chmod 600 "+path, "other users may read or write %s", path)
	}
}

func (e *exam) rehearse() {
	found, err := operator.Rehearse(e.Dir, e.Config, e.Unlock)
	e.pinned = found.TPM
	switch {
	case errors.Is(err, vault.ErrNoTerminal) && !e.stopped():
		e.note(Warning, "Name the password's file with --password-file.",
			"the vault and the slashing store were not opened, for want of the password")
	case errors.Is(err, vault.ErrPassword), errors.Is(err, vault.ErrNoTerminal):
		e.note(Failure, "Put the vault's password in a private file, and name that with password_file.",
			cannotStart, err)
	case err != nil:
		e.note(Failure, "Fix that before the next start. docs/operator.md says how to restore each file.", cannotStart, err)
	case found.CorruptStore:
		e.note(Warning, "Check the disk, and do not vouch for it.",
			"the slashing store is corrupt. A start sets it aside, and catches up as from an empty one")
	default:
		e.note(Healthy, "", "the vault and the slashing store open; validators in the vault: %d", found.Validators)
	}
	if lost := monitor.LostDefinition(); found.LostDefinitions > 0 && !e.operatorSays(lost.Name, "") {
		e.noteConcern(Failure, lost)
	}
}

// runFolder checks that a start could take the lock, and write its status file.
func (e *exam) runFolder() {
	dir := e.path(operator.RunDir)
	if err := disk.CheckLock(dir); err != nil {
		e.note(Failure, "Delete "+dir+", which holds nothing that lasts, or give it to the operator's user.",
			cannotStart, err)
		return
	}
	if _, err := os.Stat(dir); err != nil { // the first start makes it
		dir = e.Dir
	}
	if err := unix.Access(dir, unix.W_OK); err != nil {
		e.note(Failure, "Run this as the folder's owner, or give the folder to the operator's user.",
			"`splitkey run` cannot write in %s: %v", dir, err)
	}
}
