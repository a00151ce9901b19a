package coordinator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A proved cheat is an operator against which EvidenceDir has a file. This folder gives it no new seat from the moment
// of the proof. Other folders learn of it from the bar, which takes a mandate.

// forgivenDir lies in EvidenceDir, and has the evidence against operators whose bar was lifted.
const forgivenDir = "forgiven"

var errBarred = errors.New("it is barred from new seats")

func (p *Pool) isCheat(id cluster.OperatorID) bool { return p.cheats[p.State().Operators[id].Identity] }

func (p *Pool) loadCheats() error {
	p.cheats = map[manifest.Key]bool{}
	return p.eachEvidence(func(_ string, cheat manifest.OperatorRecord) error {
		p.cheats[cheat.Identity] = true
		return nil
	})
}

func (p *Pool) eachEvidence(visit func(path string, cheat manifest.OperatorRecord) error) error {
	entries, err := os.ReadDir(p.path(EvidenceDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		path := p.path(EvidenceDir, entry.Name())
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

// keepEvidence saves the first proof against each operator that some jobs have caught cheating.
func (p *Pool) keepEvidence(jobs []*job) error {
	for _, j := range jobs {
		for _, fault := range j.faults {
			if fault.Evidence == nil || p.isCheat(fault.Operator) {
				continue
			}
			if _, err := p.saveEvidence(fault); err != nil {
				return err
			}
		}
	}
	return nil
}

// barCheats has the log bar the proved cheats, if the guardian is at hand. A failure loses nothing: the evidence stays,
// and the next command tries again.
func (r *runner) barCheats() {
	if len(r.cheats) > 0 && r.HasQuorum() && r.ctx.Err() == nil {
		_ = r.orderAfresh(r.ctx, func() ([]poollog.Order, error) {
			return []poollog.Order{r.draftBarsAlone(r.Barred())}, nil
		})
	}
}

func (p *Pool) forgive(ids []cluster.OperatorID) error {
	return p.eachEvidence(func(path string, cheat manifest.OperatorRecord) error {
		if !slices.Contains(ids, cheat.ID) {
			return nil
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := disk.Save(p.path(EvidenceDir, forgivenDir, filepath.Base(path)), text); err != nil {
			return err
		}
		delete(p.cheats, cheat.Identity)
		return os.Remove(path)
	})
}
