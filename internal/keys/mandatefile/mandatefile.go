// Package mandatefile is the file that carries mandates to a guardian's machine, which needs no network, and back.
package mandatefile

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

var format = codec.Define[File]("lane mandate file", 1) // what an offline guardian signs

// File holds mandates for one pool. They are all exits, or none is.
type File struct {
	Mandates []mandate.Mandate `codec:"1,mandates"` // in their order
	// Log is the pool's log up to the draft, if that reshares, withdraws or gives up. It shows who holds each key now.
	Log *clusterfile.Log `codec:"3,log"`
	// Notices has a record for each notice and signer, with the signatures up to that signer's, the latest first.
	// So the guardian can replace a hot key that is lost or stolen.
	Notices []Sealed `codec:"4,sealed_notices"`
	// Exits says what becomes of signed exits. It is nil for other orders, and in a draft of v0.3.0.
	Exits *ExitUse `codec:"100,exits"`
	// Discarded has the ID of each order of a plan or a job that `pool discard` gives up along with the mandates.
	Discarded []manifest.Digest `codec:"101,discarded_plans"`
	// RevokesSome says that a revocation is meant to leave other delegations in force.
	RevokesSome bool `codec:"102,revokes_some"`
	// RevokesAll says that it is meant to end them all. An earlier release's draft may say neither.
	RevokesAll bool `codec:"105,revokes_all"`
	// WholeTopUp says that the mandates name all validators of a top-up. They leave out those that the log allows already.
	WholeTopUp bool `codec:"103,whole_top_up"`
	// PartOfTopUp says that they do not. An earlier release's draft may say neither.
	PartOfTopUp bool `codec:"104,part_of_top_up"`
	// DeadEnd comes with a draft of `pool migrate`. The guardian signs it too, and `pool apply` puts it into the epilogue.
	DeadEnd *poollog.Decided `codec:"110,dead_end"`
	// Backer comes with a draft that opens moves. It never enters the log, so a thief of the hot key lacks it.
	Backer *mandate.Backer `codec:"111,backer"`
	// StopsAreNamed says of a draft of `pool migrate` that it halts each key which the guardian has stopped. v0.3.1 did not ask.
	StopsAreNamed bool `codec:"190,stops_are_named"`
	Unknown       codec.Unknown
}

// ExitUse has the flags of the command that drafted some exits. With no path, the exits are to be sent.
type ExitUse struct {
	File       string `codec:"1,file"`        // the absolute path of `--save`
	Folder     string `codec:"2,folder"`      // the absolute path of `--save-each`
	Early      bool   `codec:"3,early"`       // `--first-index` was given
	FirstIndex uint64 `codec:"4,first_index"` // its value
	All        bool   `codec:"5,all"`         // the keys were not named, so their order says nothing of their indices
	Extends    bool   `codec:"6,extends"`     // the file has the order's other exits already
}

// Sealed is a record that anybody may send.
type Sealed struct {
	Seal []byte `codec:"1,seal"` // by a guardian key
	Body []byte `codec:"2,body"` // the encrypted entry
}

// ErrOfOldLog says that a file holds mandates for the log that witnesses decided.
var ErrOfOldLog = errors.New("its mandates are for the log from before the pool's migration")

// Load reads a file, and checks only its shape.
func Load(path string) (*File, error) {
	file, err := manifest.Load(path, format)
	if err != nil {
		if isOfOldLog(path) {
			return nil, fmt.Errorf("%s: %w: use the earlier release, or draft them again", path, ErrOfOldLog)
		}
		return nil, err
	}
	if err := file.checkShape(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// isOfOldLog looks only at the kind, since an old draft may hold fields that this build no longer reads.
func isOfOldLog(path string) bool {
	var header struct {
		Kind string `json:"splitkey_format"`
	}
	text, err := typed.ReadFile(path)
	return err == nil && json.Unmarshal(text, &header) == nil && header.Kind == poollog.MandateFileFormat.Kind
}

func (f *File) checkShape() error {
	if len(f.Mandates) == 0 {
		return errors.New("it holds no mandate")
	}
	for _, m := range f.Mandates {
		if err := m.CheckShape(); err != nil {
			return err
		}
		if first := f.Mandates[0]; m.Pool != first.Pool || (m.Exit == nil) != (first.Exit == nil) || m.TakesRecord() != first.TakesRecord() {
			return errors.New("it mixes two pools, or ceremonies, exits and other orders; no command writes such a file")
		}
	}
	return nil
}

// Text returns the text form, which manifest.Save writes.
func (f File) Text() []byte { return format.EncodeText(&f) }

// Sign adds one guardian key's signature to each mandate, and seals each notice anew.
// It keeps the seals of other keys, since a machine with no log cannot tell whether its own key is the guardian's.
func (f *File) Sign(guardian ed25519.PrivateKey) error {
	mandate.SignAll(f.Mandates, guardian)
	if f.Backer != nil {
		f.Backer.Sign(guardian, f.Mandates[len(f.Mandates)-1].Digest())
	}
	f.Notices = slices.DeleteFunc(slices.Clone(f.Notices), func(sealed Sealed) bool {
		sealer, _ := lane.ClaimedSealer(anchor.Header{Seal: sealed.Seal})
		return sealer == lane.Ed25519Sealer(manifest.KeyOf(guardian))
	})
	if len(f.Mandates) > 0 && (f.Mandates[0].OpenLane != nil || f.Mandates[0].HotKey != nil) && f.DeadEnd.IsDeadEnd(f.Mandates[0].Pool) {
		f.DeadEnd.Mandate.Sign(guardian)
	}
	for _, m := range f.Mandates {
		if !m.IsNotice() {
			continue
		}
		record, err := (&poolstate.Entry{Mandate: &m}).Write(lane.Of(m.Pool), guardian)
		if err != nil {
			return err
		}
		f.Notices = slices.Insert(f.Notices, 0, Sealed{record.Seal, record.Body})
	}
	return nil
}

// Record returns the sealed record of one of the file's notices. It fails unless that record holds the very mandate that
// the file shows, under the seal of a key of the pool's present guardian.
func (f *File) Record(state *poolstate.State, notice *mandate.Mandate) (anchor.Append, error) {
	for _, sealed := range f.Notices {
		record := anchor.Append{Lane: state.Lane.ID, Seal: sealed.Seal, Body: sealed.Body}
		entry, err := poolstate.ReadEntry(state.Lane, sealed.Body)
		if err == nil && entry.Mandate != nil && entry.Mandate.Digest() == notice.Digest() && state.IsGuardianSeal(record, notice) {
			return record, nil
		}
	}
	return anchor.Append{}, errors.New("no guardian key has sealed the notice for this pool: run `splitkey pool sign` with a present one")
}

// StateBefore returns the state that the file's chained mandates follow, or nil if the file has no log.
//
// The file may be a stranger's. A mandate names the definition by the pool's id, and the last mandate by its digest,
// so no order can be left out or made up. A switch can be left out, but a move that builds on such a log is void.
func (f *File) StateBefore() (*poolstate.State, error) {
	if f.Log == nil {
		return nil, nil
	}
	state, err := f.Log.Fold()
	if err != nil {
		return nil, err
	}
	last := state.LastMandate
	for i, m := range f.Mandates {
		switch {
		case m.Pool != state.Pool:
			return nil, errors.New("it is the log of another pool")
		case !m.IsChained():
		case m.Previous != last:
			return nil, fmt.Errorf("mandate %d does not follow it", i+1)
		default:
			last = m.Digest()
		}
	}
	return state, nil
}

// MembersBefore returns the members from which a move takes a key, or nil if a file's log does not show them.
func MembersBefore(state *poolstate.State, move mandate.Move) []cluster.OperatorID {
	v := state.Validator(move.ValidatorID)
	if v == nil || v.Named().Key != move.Key || move.Generation != v.NextGeneration() {
		return nil
	}
	return v.Members()
}
