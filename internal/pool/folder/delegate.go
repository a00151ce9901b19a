package folder

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	delegateKind = "delegated"
	jobsKind     = "jobs"

	unfinishedFile = "delegating.txt" // the end of a delegation whose command has not finished, in Unix milliseconds
)

// DelegatedKeyFile names the vault of a delegated key. The folder's password opens it.
func DelegatedKeyFile(key manifest.Key) string { return fmt.Sprintf("delegate.%x.vault", key[:8]) }

// MakeDelegatedKey stores a new key before any mandate names it.
func (f *Folder) MakeDelegatedKey() (manifest.Key, error) {
	key := newKey()
	_, err := keepKey(key, f.Path(DelegatedKeyFile(manifest.KeyOf(key))), delegateKind, f.access.Password, f.access.Cost)
	return manifest.KeyOf(key), err
}

// HasDelegatedKey reports whether the folder has a vault for a key. It needs no password.
func (f *Folder) HasDelegatedKey(key manifest.Key) bool { return exists(f.Path(DelegatedKeyFile(key))) }

// DelegatedKey opens that vault.
func (f *Folder) DelegatedKey(public manifest.Key) (ed25519.PrivateKey, error) {
	path := f.Path(DelegatedKeyFile(public))
	key, err := loadKey(path, delegateKind, f.access.Password)
	if err == nil && !isKey(key, public) {
		return nil, fmt.Errorf("%s holds another key than %v", path, public)
	}
	return key, err
}

// NoteUnfinishedDelegation names a delegation by its end, before it is sent.
func (f *Folder) NoteUnfinishedDelegation(until mandate.Moment) error {
	return disk.Save(f.Path(unfinishedFile), strconv.AppendUint(nil, uint64(until), 10))
}

// UnfinishedDelegation returns what NoteUnfinishedDelegation has noted, or zero.
func (f *Folder) UnfinishedDelegation() mandate.Moment {
	text, _ := os.ReadFile(f.Path(unfinishedFile)) // there is none unless a command was cut short
	until, _ := strconv.ParseUint(string(text), 10, 64)
	return mandate.Moment(until)
}

// FinishDelegation removes that note.
func (f *Folder) FinishDelegation() error { return os.RemoveAll(f.Path(unfinishedFile)) }

// JobsSecret returns the secret in a vault, which it makes if there is none. The API encrypts its jobs with that.
func JobsSecret(path string, password vault.Password, cost vault.Cost) ([]byte, error) {
	key, err := keepKey(newKey(), path, jobsKind, password, cost)
	if err != nil {
		return nil, err
	}
	return key.Seed(), nil
}
