// Package clusterfile is a pool's public file, which says who holds each of its validators. Anybody can check it
// offline.
package clusterfile

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

var format = codec.Define[File]("cluster file", 2)

// File is a pool's log, and the newest certificate of each validator. It has no signature of its own, since the
// guardian, the witnesses and the members have signed its parts. It does not show that it is the newest such file.
type File struct {
	Definition manifest.PoolDefinition `codec:"1,pool_definition"`
	Entries    []poollog.Decided       `codec:"5,log"`
	Validators []*manifest.Certificate `codec:"3,validators"`
	Unknown    codec.Unknown
}

// Load reads a cluster file, and does not verify it.
func Load(path string) (*File, error) { return manifest.Load(path, format) }

// Text returns the text form, which manifest.Save writes.
func (f File) Text() []byte { return format.EncodeText(&f) }

// Verify checks the whole log, that the log backs each certificate, and that each validator's share keys are a sharing
// of its key. It returns what the log folds to. It calls checked, from any goroutine, after each validator.
func (f *File) Verify(checked func()) (*poollog.State, error) {
	if err := f.Definition.Verify(); err != nil {
		return nil, err
	}
	state, err := poollog.Fold(f.Definition, f.Entries)
	if err != nil {
		return nil, err
	}
	listed := map[tbls.PublicKey]bool{}
	for _, c := range f.Validators {
		if c == nil || listed[c.PublicKey] {
			return nil, errors.New("a validator is blank, or listed twice")
		}
		listed[c.PublicKey] = true
	}
	faults := make([]error, len(f.Validators))
	fanout.Cores(len(faults), func(i int) {
		c := f.Validators[i]
		if err := VerifyValidator(state, c); err != nil {
			faults[i] = fmt.Errorf("validator %v: %w", c.PublicKey, err)
		}
		checked()
	})
	return state, cmp.Or(faults...)
}

// Lacks counts the validators that have a key by the log, and no certificate in the file. The file must be verified.
func (f *File) Lacks(state *poollog.State) (count int) {
	listed := map[manifest.Digest]bool{}
	for _, c := range f.Validators {
		listed[c.Ticket] = true
	}
	for ticket, v := range state.Validators {
		if len(v.Generations) > 0 && !v.GivenUp && !v.HasLeft() && !listed[ticket] {
			count++
		}
	}
	return count
}

// VerifyValidator checks one certificate of a file against a log.
func VerifyValidator(state *poollog.State, c *manifest.Certificate) error {
	if err := cmp.Or(state.Backs(c), c.Verify()); err != nil {
		return err
	}
	return tbls.CheckSharing(c.PublicKey, c.Shares, c.Members.Threshold())
}
