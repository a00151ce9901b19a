package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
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

// noteDealtImports comes before the sharings of some jobs are logged. It also notes each later list of members of an
// imported key, since its first members may go back with the witnesses.
// A guardian's key may lie where we cannot write. And no key's rescue waits for a note.
func (p *Pool) noteDealtImports(jobs []*job) error {
	var fresh []dealtImport
	imports := false
	for _, j := range jobs {
		if c := j.dealt; c != nil && j.err == nil && c.Imported() && !c.IsStop() && !c.Members.Equal(c.Former) {
			fresh = append(fresh, dealtImport{p.State().Pool, c.PublicKey, c.Members})
			imports = imports || !j.isResharing()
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
		if err != nil && i == 0 && imports {
			return err
		}
	}
	return nil
}

// noteLoggedImports adds the log's lists that an earlier release, or another copy of the pool, has dealt.
// No command waits for that, or fails by it.
func (p *Pool) noteLoggedImports() {
	state := p.State()
	imported := filter(state.InOrder(), func(v *validator) bool { return v.Imported() && v.Newest() != nil })
	if p.readOnly || len(imported) == 0 {
		return
	}
	for _, path := range p.dealtImportsPaths() {
		noted, err := loadDealtImports(path)
		if err != nil {
			continue
		}
		lists, before := map[tbls.PublicKey][]manifest.Committee{}, len(noted.Imports)
		for _, dealt := range filter(noted.Imports, func(d dealtImport) bool { return d.Pool == state.Pool }) {
			lists[dealt.PublicKey] = append(lists[dealt.PublicKey], dealt.Members)
		}
		for _, v := range imported {
			for _, generation := range v.Generations {
				members, _ := state.Operators.Committee(generation.Members) // a stop has none
				if len(members) > 0 && !slices.ContainsFunc(lists[v.PublicKey], members.Equal) {
					lists[v.PublicKey] = append(lists[v.PublicKey], members)
					noted.Imports = append(noted.Imports, dealtImport{state.Pool, v.PublicKey, members})
				}
			}
		}
		if len(noted.Imports) > before {
			_ = disk.Save(path, dealtImportsFormat.EncodeText(noted))
		}
	}
}

// importsOf returns the moves of some orders that import keys.
func importsOf(orders []poollog.Order) (moves []poollog.Move) {
	for _, order := range filter(orders, func(o poollog.Order) bool { return o.Import != nil }) {
		moves = append(moves, order.Import.Moves...)
	}
	return moves
}

var errDealtElsewhere = errors.New("its import is open, and was not dealt: the log may have lost other members of it")

// refuseKeysDealtElsewhere asks the notes again before an import is dealt. Its mandate may be older than they are.
func (r *runner) refuseKeysDealtElsewhere(jobs []*job) {
	jobs = filter(jobs, func(j *job) bool { return j.err == nil && j.secret != nil && r.hasMove(j) })
	var moves []poollog.Move
	for _, j := range jobs {
		v := r.validatorOf(j)
		moves = append(moves, poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Members: v.Open.Members})
	}
	err := r.checkNotDealtElsewhere(r.ctx, moves)
	r.unseen = cmp.Or(r.unseen, err)
	if refusal, is := errors.AsType[*UnseenError](err); is {
		jobs = filter(jobs, func(j *job) bool { return slices.Contains(refusal.Keys, r.validatorOf(j).PublicKey) })
	}
	if err != nil {
		failAll(jobs, errDealtElsewhere)
	}
}

// doubtedImport is a note of a key's import, beside a move that would give the key to other members.
type doubtedImport struct {
	dealtImport
	lacking int // how many more of the noted members must say that the import came to nothing
}

// checkNotDealtElsewhere fails for the import of a key that was dealt to other members, if the log lacks that, unless
// 2f+1 of those answer with our log and have no certificate. It takes 2f+1 to sign, so an honest one would have either.
func (p *Pool) checkNotDealtElsewhere(ctx context.Context, imports []poollog.Move) error {
	doubted, err := p.dealtElsewhere(imports)
	if err != nil || len(doubted) == 0 {
		return err
	}
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.Survey, doubted, func(d *doubtedImport, ask asker[tbls.PublicKey, keyapi.Holding]) {
		for _, m := range slices.DeleteFunc(slices.Clone(d.Members), p.isUnheard) {
			ask(m.ID, d.PublicKey, func(h keyapi.Holding, err error) {
				if err == nil && len(h.Certified) == 0 {
					d.lacking--
				}
			})
		}
	})
	refusal, risked, judged := &UnseenError{}, p.riskedKeys(), map[tbls.PublicKey]bool{}
	for _, d := range doubted {
		if d.lacking <= 0 || judged[d.PublicKey] {
			continue
		}
		judged[d.PublicKey] = true
		if risked[d.PublicKey] {
			p.tookRisk = append(p.tookRisk, d.PublicKey)
		} else if refusal.Keys = append(refusal.Keys, d.PublicKey); len(refusal.Keys) == 1 {
			refusal.dealtTo = d.Members.IDs()
		}
	}
	if len(refusal.Keys) > 0 {
		return refusal
	}
	return nil
}

// dealtElsewhere returns the notes by which some first imports have gone to other members.
func (p *Pool) dealtElsewhere(imports []poollog.Move) (doubted []*doubtedImport, _ error) {
	state := p.State()
	moves := map[tbls.PublicKey]poollog.Move{}
	for _, move := range imports {
		if v := state.Validators[move.Ticket]; v == nil || v.Newest() == nil {
			moves[move.PublicKey] = move
		}
	}
	if len(moves) == 0 {
		return nil, nil
	}
	for _, path := range p.dealtImportsPaths() {
		noted, err := loadDealtImports(path)
		if err != nil {
			return nil, err
		}
		for _, dealt := range noted.Imports {
			move, isMoved := moves[dealt.PublicKey]
			if !isMoved || dealt.Pool != state.Pool {
				continue
			}
			members, _ := state.Operators.Committee(move.Members) // the draft will refuse unknown ones
			if !members.Equal(dealt.Members) {
				doubted = append(doubted, &doubtedImport{dealt, dealt.Members.Threshold()})
			}
		}
	}
	return doubted, nil
}

// isUnheard reports whether an operator has not answered this command with our log.
func (p *Pool) isUnheard(m manifest.Member) bool {
	_, answers := p.report.Heads[m.ID]
	return !answers || slices.Contains(p.report.Forked, m.ID) || p.State().Operators[m.ID].Member() != m
}
