package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// If the witnesses and the store all go back to before an import, the log cannot show it, and would take a second. So
// each import that is dealt is also noted outside both: in the pool's folder, and beside each guardian key at hand.

const dealtImportsFile = "dealt-imports.json"

var dealtImportsFormat = codec.Define[dealtImports]("imports dealt", 1)

type dealtImports struct {
	Imports []dealtImport `codec:"1,imports"`
	Unknown codec.Unknown
}

type dealtImport struct {
	Pool      manifest.Digest    `codec:"1,pool_id"`
	PublicKey tbls.PublicKey     `codec:"2,pubkey"`
	Members   manifest.Committee `codec:"3,members"`
}

// dealtImportsPaths begins with the folder's own.
func (p *Pool) dealtImportsPaths() []string {
	paths := []string{p.path(dealtImportsFile)}
	for _, file := range p.guardianFiles {
		if path, err := filepath.EvalSymlinks(file); err == nil {
			paths = append(paths, path+"."+dealtImportsFile)
		}
	}
	return paths
}

func loadDealtImports(path string) (*dealtImports, error) {
	noted, err := manifest.Load(path, dealtImportsFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return &dealtImports{}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w; it notes the keys that were imported: remove it only if all operators answer "+
			"`splitkey pool status`", err)
	}
	return noted, nil
}

// noteDealtImports comes before the sharings of some jobs are logged. A guardian's key may lie where we cannot write.
func (p *Pool) noteDealtImports(jobs []*job) error {
	var fresh []dealtImport
	for _, j := range jobs {
		if j.generation == 0 && j.secret != nil && j.dealt != nil && j.err == nil {
			fresh = append(fresh, dealtImport{p.State().Pool, j.dealt.PublicKey, j.dealt.Members})
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	for i, path := range p.dealtImportsPaths() {
		noted, err := loadDealtImports(path)
		if err == nil {
			noted.Imports = append(noted.Imports, fresh...)
			err = disk.Save(path, dealtImportsFormat.EncodeText(noted))
		}
		if err != nil && i == 0 {
			return err
		}
	}
	return nil
}

// checkNotDealtElsewhere fails for the import of a key that was dealt to other members, if the log lacks that, unless
// 2f+1 of those answer with our log. It takes 2f+1 to sign, so an honest one of them would have shown us the entry.
func (p *Pool) checkNotDealtElsewhere(orders []poollog.Order) error {
	state, risked := p.State(), p.riskedKeys()
	moves := map[tbls.PublicKey]poollog.Move{}
	for _, order := range filter(orders, func(o poollog.Order) bool { return o.Import != nil }) {
		for _, move := range order.Import.Moves {
			if v := state.Validators[move.Ticket]; v == nil || v.Newest() == nil {
				moves[move.PublicKey] = move
			}
		}
	}
	if len(moves) == 0 {
		return nil
	}
	refusal := &UnseenError{}
	for _, path := range p.dealtImportsPaths() {
		noted, err := loadDealtImports(path)
		if err != nil {
			return err
		}
		for _, dealt := range noted.Imports {
			move, isMoved := moves[dealt.PublicKey]
			if !isMoved || dealt.Pool != state.Pool {
				continue
			}
			members, _ := state.Operators.Committee(move.Members) // the draft will refuse unknown ones
			if members.Equal(dealt.Members) || len(filter(dealt.Members, p.isUnheard)) <= dealt.Members.F() {
				continue
			}
			delete(moves, dealt.PublicKey)
			if risked[dealt.PublicKey] {
				p.tookRisk = append(p.tookRisk, dealt.PublicKey)
			} else if refusal.Keys = append(refusal.Keys, dealt.PublicKey); len(refusal.Keys) == 1 {
				refusal.dealtTo = dealt.Members.IDs()
			}
		}
	}
	if len(refusal.Keys) > 0 {
		return refusal
	}
	return nil
}

// isUnheard reports whether an operator has not answered this command with our log.
func (p *Pool) isUnheard(m manifest.Member) bool {
	_, answers := p.report.Heads[m.ID]
	return !answers || slices.Contains(p.report.Forked, m.ID) || p.State().Operators[m.ID].Member() != m
}
