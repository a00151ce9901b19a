package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover needs no word of the witnesses before it. Those can go on with a folder from before it, and none of them
// can tell. So the gate asks for the witnesses of each takeover that the log lacks, and that is noted: see takeovernotes.go.

// errLacking names each of some notes that is of this takeover, since one is enough to shut the gate.
func (t signedTakeover) errLacking(notes []signedTakeover, remedy string) error {
	var paths []string
	for _, note := range filter(notes, func(note signedTakeover) bool { return note.Digest() == t.Digest() }) {
		paths = append(paths, note.path)
	}
	return fmt.Errorf("the guardian has signed a takeover on %s that this log lacks. Its witnesses, the operators %v, "+
		"may have gone on without this folder, so nothing was signed or dealt: A KEY THAT GETS TWO COMMITTEES GETS SLASHED. %s. "+
		"Only if you are sure that that takeover was never finished, add %s to the name of %s",
		t.Takeover.Number.Time().UTC().Format("2006-01-02 15:04 MST"), t.Takeover.Witnesses, remedy, neverFinished,
		strings.Join(paths, " and of "))
}

// CheckDraftFollowsTakeovers is the gate for a guardian with no network. The draft says which takeovers the drafter's
// gate knew of.
func CheckDraftFollowsTakeovers(guardianFile string, draft *poollog.MandateFile) error {
	if !slices.ContainsFunc(draft.Mandates, func(m poollog.Mandate) bool { return givesSeats(m.Order) }) {
		return nil
	}
	signed, err := guardiansNotes(draft.Mandates[0].Pool, guardianFile)
	for _, t := range signed {
		if !slices.Contains(draft.Takeovers, t.Digest()) {
			return t.errLacking(signed, fmt.Sprintf("Copy %s into %s/ in the pool's folder, and have this release make a new draft there: "+
				"it then asks them", t.path, TakeoversDir))
		}
	}
	return err
}

// knownTakeovers returns the digests of the log's takeovers, and of the noted ones that have passed the gate.
func (p *Pool) knownTakeovers() (digests []manifest.Digest) {
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			digests = append(digests, entry.Digest())
		}
	}
	for _, t := range p.passedNotes {
		if !slices.Contains(digests, t.Digest()) {
			digests = append(digests, t.Digest())
		}
	}
	return digests
}

// checkNoLaterTakeover fails if a later takeover than the log's is noted, unless 2f+1 of its witnesses answer with our
// log. No entry can follow that takeover before f+1 honest ones have it. One that knows that it has lost entries does
// not count.
func (p *Pool) checkNoLaterTakeover(ctx context.Context) error {
	if err := p.readUnknownBranches(ctx); err != nil {
		return err
	}
	signed, err := p.notedTakeovers()
	for _, t := range signed {
		unheard := filter(p.witnessesOf(t, nil), func(m manifest.Member) bool {
			return p.isUnheard(m) || slices.Contains(p.report.Lost, m.ID)
		})
		if t.Takeover.Number > p.State().Takeover && len(unheard) > cluster.Tolerated(len(t.Takeover.Witnesses)) {
			return t.errLacking(signed, "Bring them back (one that the pool does not list needs `splitkey pool add`), "+
				"or if they are lost for good or have another log, run `splitkey pool takeover`")
		}
	}
	p.passedNotes = signed
	return cmp.Or(err, p.unnoted)
}

// witnessesOfUnknownTakeovers returns those of each noted takeover that the log's last one has overruled unseen.
func (p *Pool) witnessesOfUnknownTakeovers(d dropped) (lists []formerWitnesses, _ error) {
	state := p.State()
	signed, err := p.notedTakeovers()
	for _, t := range signed {
		if t.Takeover.Number <= state.Takeover && d.known[t.Digest()] == nil {
			lists = append(lists, formerWitnesses{p.witnessesOf(t, d.known), state.Takeover})
		}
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

// beginImport is beginWithSurvey, and also asks the operators that have left. A log that lacks a takeover may have retired
// all who know of it, for being away. Only an import waits for those, since no member can speak for its key.
func (p *Pool) beginImport(ctx context.Context) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	before := p.State()
	if err := p.writer.FetchFromRetired(ctx); err != nil {
		return err
	}
	p.noteTakeovers()
	if p.State() != before {
		return p.beginWithSurvey(ctx)
	}
	if err := p.checkNothingDropped(ctx); err != nil {
		return err
	}
	return p.survey(ctx, p.validators())
}
