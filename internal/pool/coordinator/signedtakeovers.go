package coordinator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover needs no word of the witnesses before it. Those can go on with a folder from before it, and none of them
// can tell. Only the guardian takes part in both branches. So each takeover that it signs is noted beside its key's file,
// and the gate asks for the witnesses of each that the log lacks.

// signedTakeover is such a note. It has no signature, so nobody can put it in force.
type signedTakeover struct {
	poollog.Mandate
	witnesses manifest.Committee // empty if an earlier build has drafted or noted it
	path      string
}

// notePrefix begins the paths of the notes of one guardian key.
func notePrefix(guardianFile string) (string, error) {
	path, err := filepath.EvalSymlinks(guardianFile)
	return path + ".takeover-", err
}

// NoteTakeovers must succeed before a guardian key signs a draft.
func NoteTakeovers(guardianFile string, draft *poollog.MandateFile) error {
	for _, mandate := range filter(draft.Mandates, func(m poollog.Mandate) bool { return m.Takeover != nil }) {
		mandate.Signatures = nil
		digest := mandate.Digest()
		prefix, err := notePrefix(guardianFile)
		if err == nil {
			note := poollog.MandateFile{Mandates: []poollog.Mandate{mandate}, Witnesses: draft.Witnesses}
			err = manifest.Save(fmt.Sprintf("%s%x.json", prefix, digest[:6]), note)
		}
		if err != nil {
			return fmt.Errorf("nothing was signed, since a takeover must be noted beside the guardian's key: %w; "+
				"make that folder writable", err)
		}
	}
	return nil
}

// signedTakeovers returns the takeovers of one pool that are noted beside some guardian keys.
func signedTakeovers(pool manifest.Digest, guardianFiles ...string) (signed []signedTakeover, _ error) {
	for _, guardianFile := range guardianFiles {
		prefix, err := notePrefix(guardianFile)
		if err != nil {
			return nil, err
		}
		dir, start := filepath.Dir(prefix), filepath.Base(prefix)
		files, err := os.ReadDir(dir)
		if err != nil {
			return nil, fmt.Errorf("cannot look for the takeovers that the guardian has signed: %w", err)
		}
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), start) || filepath.Ext(file.Name()) != ".json" {
				continue
			}
			path := filepath.Join(dir, file.Name())
			note, err := poollog.LoadMandateFile(path)
			if err != nil {
				return nil, fmt.Errorf("%w; it notes a takeover: remove it only if `splitkey pool status` "+
					"names the witnesses that you chose last", err)
			}
			for _, mandate := range note.Mandates {
				if mandate.Pool == pool && mandate.Takeover != nil {
					signed = append(signed, signedTakeover{mandate, note.Witnesses, path})
				}
			}
		}
	}
	return signed, nil
}

func (t signedTakeover) errLacking(remedy string) error {
	return fmt.Errorf("the guardian has signed a takeover on %s that this log lacks. Its witnesses, the operators %v, "+
		"may have gone on without this folder, so nothing was signed: A KEY THAT GETS TWO COMMITTEES GETS SLASHED. %s. "+
		"Only if you are sure that that takeover was never finished, remove %s",
		t.Takeover.Number.Time().UTC().Format("2006-01-02 15:04 MST"), t.Takeover.Witnesses, remedy, t.path)
}

// CheckDraftFollowsTakeovers is the gate for a guardian with no network. The draft says which takeovers its log has.
func CheckDraftFollowsTakeovers(guardianFile string, draft *poollog.MandateFile) error {
	if !slices.ContainsFunc(draft.Mandates, func(m poollog.Mandate) bool { return givesSeats(m.Order) }) {
		return nil
	}
	signed, err := signedTakeovers(draft.Mandates[0].Pool, guardianFile)
	for _, t := range signed {
		if !slices.Contains(draft.Takeovers, t.Digest()) {
			return t.errLacking("Ask for a new draft, made with this release while they answer")
		}
	}
	return err
}

// loggedTakeovers returns the digests of the log's takeovers.
func (p *Pool) loggedTakeovers() (digests []manifest.Digest) {
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			digests = append(digests, entry.Digest())
		}
	}
	return digests
}

// checkNoLaterTakeover fails if the guardian has signed a later takeover than the log's, unless 2f+1 of its witnesses
// answer with our log. No entry can follow that takeover before f+1 honest ones have it.
func (p *Pool) checkNoLaterTakeover() error {
	signed, err := signedTakeovers(p.State().Pool, p.guardianFiles...)
	for _, t := range signed {
		unheard := filter(p.witnessesOf(t, nil), p.isUnheard)
		if t.Takeover.Number > p.State().Takeover && len(unheard) > cluster.Tolerated(len(t.Takeover.Witnesses)) {
			return t.errLacking("Bring them back, or if they are lost for good, run `splitkey pool takeover`")
		}
	}
	return err
}

// witnessesOfUnknownTakeovers returns those of each signed takeover that the log's last one has overruled unseen.
func (p *Pool) witnessesOfUnknownTakeovers(d dropped) (lists []formerWitnesses, _ error) {
	state := p.State()
	signed, err := signedTakeovers(state.Pool, p.guardianFiles...)
	for _, t := range signed {
		if t.Takeover.Number > state.Takeover || d.known[t.Digest()] != nil {
			continue
		}
		lists = append(lists, formerWitnesses{p.witnessesOf(t, d.known), state.Takeover})
	}
	return lists, err
}

// witnessesOf returns a takeover's witnesses. Its ids mean what they meant at its kept entry, which our log may lack.
// A witness that neither the note nor the known entries identify has no identity, so nobody answers for it.
func (p *Pool) witnessesOf(t signedTakeover, known map[manifest.Digest]*poollog.Entry) (witnesses manifest.Committee) {
	for _, id := range t.Takeover.Witnesses {
		witness, ours := manifest.Member{ID: id}, p.State().Operators[id].Member()
		switch place := t.witnesses.Place(id); {
		case p.log.Has(t.Takeover.KeptHeight, t.Takeover.Kept):
			witness.Identity = ours.Identity
		case place >= 0:
			witness = t.witnesses[place]
		case known[t.Takeover.Kept] != nil && !admitsNamesake(known, t.Takeover.Kept, ours):
			witness.Identity = ours.Identity
		}
		witnesses = append(witnesses, witness)
	}
	return witnesses
}

// admitsNamesake reports whether the branch that ends in an entry gives an operator's id to another.
func admitsNamesake(known map[manifest.Digest]*poollog.Entry, last manifest.Digest, operator manifest.Member) bool {
	isNamesake := func(r manifest.OperatorRecord) bool { return r.ID == operator.ID && r.Member() != operator }
	for at := known[last]; at != nil; at = known[at.Previous] {
		if at.Mandate != nil && slices.ContainsFunc(at.Mandate.Admit, isNamesake) {
			return true
		}
	}
	return false
}

// takeoverWitnesses returns the witnesses of the takeover among some drafts, or nil.
func (p *Pool) takeoverWitnesses(drafts []poollog.Mandate) (witnesses manifest.Committee) {
	for _, draft := range drafts {
		if draft.Takeover != nil {
			witnesses, _ = p.State().Operators.Committee(draft.Takeover.Witnesses) // Draft has checked them
		}
	}
	return witnesses
}
