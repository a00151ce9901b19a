package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A proved cheat is an operator against which EvidenceDir has a file. This folder gives it no new seat from the moment
// of the proof. Other folders learn of it from the bar, which takes a mandate.

// forgivenDir lies in EvidenceDir, and has the evidence against operators whose bar was lifted.
const forgivenDir = "forgiven"

var evidenceFormat = codec.Define[evidenceFile]("evidence file", 2) // `evidence/*.json`

// evidenceFile keeps what a Byzantine operator has signed, for a person to read.
type evidenceFile struct {
	Operator manifest.OperatorRecord `codec:"1,operator_record"` // the Byzantine operator
	Fault    string                  `codec:"2,fault"`           // what the operator did, in words
	Evidence dkg.Evidence            `codec:"3,evidence"`        // what the operator signed
	Unknown  codec.Unknown
}

// IsCheat reports whether the folder has evidence against an identity.
func (f *Folder) IsCheat(identity manifest.Key) bool { return f.cheats[identity] }

func (f *Folder) loadCheats() error {
	f.cheats = map[manifest.Key]bool{}
	return f.eachEvidence(func(_ string, cheat manifest.OperatorRecord) error {
		f.cheats[cheat.Identity] = true
		return nil
	})
}

func (f *Folder) eachEvidence(visit func(path string, cheat manifest.OperatorRecord) error) error {
	entries, err := os.ReadDir(f.Path(EvidenceDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		path := f.Path(EvidenceDir, entry.Name())
		file, err := manifest.Load(path, evidenceFormat)
		if err != nil {
			return fmt.Errorf("%w; move it out of %s, and bar its operator with `splitkey pool bar`", err, EvidenceDir)
		}
		if err := visit(path, file.Operator); err != nil {
			return err
		}
	}
	return nil
}

// SaveEvidence keeps the proof in a fault, and returns the path of its file.
func (f *Folder) SaveEvidence(cheat manifest.OperatorRecord, fault dkg.Fault) (path string, _ error) {
	file := evidenceFile{Operator: cheat, Fault: fault.Err.Error(), Evidence: *fault.Evidence}
	digest := manifest.Hash(evidenceFormat, file)
	path = f.Path(EvidenceDir, fmt.Sprintf("%s-%x.json", cheat.Name, digest[:4]))
	f.cheats[cheat.Identity] = true
	return path, disk.Save(path, evidenceFormat.EncodeText(&file))
}

// Forgive sets aside the evidence against some operators.
func (f *Folder) Forgive(ids []cluster.OperatorID) error {
	return f.eachEvidence(func(path string, cheat manifest.OperatorRecord) error {
		if !slices.Contains(ids, cheat.ID) {
			return nil
		}
		text, err := typed.ReadFile(path)
		if err != nil {
			return err
		}
		if err := disk.Save(f.Path(EvidenceDir, forgivenDir, filepath.Base(path)), text); err != nil {
			return err
		}
		delete(f.cheats, cheat.Identity)
		return os.Remove(path)
	})
}
