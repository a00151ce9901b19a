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
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

var format = codec.Define("cluster file", 3, codec.Earlier(2, fileFromV2)) // `cluster.json`. Version 2 has only an old log

// File is a pool's log, and the newest certificate of each validator. It has no signature of its own, since the
// guardian, the validators and the members have signed its parts. It does not show that it is the newest such file.
type File struct {
	Log        `codec:"6,log"`         // all that backs the certificates
	Validators []*manifest.Certificate `codec:"3,validators"` // each validator's newest certificate
	Unknown    codec.Unknown
}

// fileV2 is the file of a pool that has only its old log. It never changes again.
type fileV2 struct {
	Definition manifest.PoolDefinition `codec:"1,pool_definition"`
	Entries    []poollog.Decided       `codec:"5,log"`
	Validators []*manifest.Certificate `codec:"3,validators"`
	Unknown    codec.Unknown
}

func fileFromV2(old fileV2) File {
	return File{Log{Definition: old.Definition, Old: old.Entries}, old.Validators, old.Unknown}
}

// Log is all that it takes to fold a pool's log with no network.
//
// Only the chain can show that the records are all that there are, and that their times are true. So a reader that has
// an execution node compares the state's word with the lane's.
type Log struct {
	Definition manifest.PoolDefinition `codec:"1,pool_definition"` // where the log begins
	Genesis    uint32                  `codec:"2,genesis_time"`    // counts only if the definition has none
	Old        []poollog.Decided       `codec:"3,old_log"`         // up to the entry that the lane's opening names
	Records    []lane.Record           `codec:"4,records"`         // one that its header voids needs no body
}

// Fold verifies the log, and returns what it folds to.
func (l *Log) Fold() (*poolstate.State, error) {
	if err := l.Definition.Verify(); err != nil {
		return nil, err
	}
	state, err := poollog.Begin(l.Definition, l.Genesis, l.Old)
	if err != nil {
		return nil, err
	}
	if state, err = state.Fold(l.Records...); err != nil {
		return nil, err
	}
	return state, nil
}

// Load reads a cluster file, and does not verify it.
func Load(path string) (*File, error) { return manifest.Load(path, format) }

// Text returns the text form, which manifest.Save writes.
func (f File) Text() []byte { return format.EncodeText(&f) }

// Verify checks the whole log, that the log backs each certificate, and that each validator's share keys are a sharing
// of its key. It returns what the log folds to. It calls checked, from any goroutine, after each validator.
func (f *File) Verify(checked func()) (*poolstate.State, error) {
	state, err := f.Fold()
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
func (f *File) Lacks(state *poolstate.State) (count int) {
	listed := map[manifest.Digest]bool{}
	for _, c := range f.Validators {
		listed[c.ValidatorID] = true
	}
	for v := range state.Validators() {
		if v.HasSeats() && !listed[v.ValidatorID] {
			count++
		}
	}
	return count
}

// VerifyValidator checks one certificate of a file against a log.
func VerifyValidator(state *poolstate.State, c *manifest.Certificate) error {
	if err := cmp.Or(state.Backs(c), c.Verify()); err != nil {
		return err
	}
	return tbls.CheckSharing(c.PublicKey, c.Shares, c.Members.Threshold())
}
