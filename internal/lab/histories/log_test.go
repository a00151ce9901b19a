package histories

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// logWatch is the pool's log as the witnesses' answers show it. An entry is decided once 2f+1 commits of one round
// have been signed, even if no writer ever hears them. A place in the log goes by the entry before it.
type logWatch struct {
	latest   *poollog.State
	lastRead *poollog.State                     // the log with which the last command has ended
	states   map[manifest.Digest]*poollog.State // after each decided entry
	entries  map[manifest.Digest]*poollog.Entry // all that were decided, or endorsed
	decided  map[manifest.Digest]bool           // by place
	proposed map[manifest.Digest]proposal       // by place: what a witness was last asked about
	commits  map[proposal]map[id]bool
	sharings map[tbls.PublicKey][]manifest.Digest // those that decided entries name

	asked    []askedVote
	faulty   map[manifest.Digest][]id // by place: the witnesses that have lied there, or lost a vote
	saidGone bool                     // a witness has been given the guardian's word that another is gone
}

type proposal struct {
	entry manifest.Digest
	round poollog.Moment
}

type askedVote struct {
	witness *operator
	place   manifest.Digest
}

func newLogWatch(first *poollog.State) logWatch {
	return logWatch{
		latest:   first,
		states:   map[manifest.Digest]*poollog.State{first.Entry: first},
		entries:  map[manifest.Digest]*poollog.Entry{},
		decided:  map[manifest.Digest]bool{},
		proposed: map[manifest.Digest]proposal{},
		commits:  map[proposal]map[id]bool{},
		sharings: map[tbls.PublicKey][]manifest.Digest{},
		faulty:   map[manifest.Digest][]id{},
	}
}

// ballot is what a witness is asked to vote for.
type ballot struct {
	phase poollog.Phase
	round poollog.Moment
	entry poollog.Entry
	again bool // a writer finishes a lock
}

func ballotOf(request *keyapi.Request) (_ ballot, isVote bool) {
	switch request.Step {
	case keyapi.PrepareEntry.Name:
		asked := decode[poollog.Proposal](request.Questions[0])
		return ballot{poollog.Prepare, asked.Round, asked.Entry, asked.Prepares != nil}, true
	case keyapi.CommitEntry.Name:
		lock := decode[poollog.Lock](request.Questions[0])
		return ballot{poollog.Commit, lock.Prepares.Round, lock.Entry, false}, true
	}
	return ballot{}, false
}

func (w *world) noteRequest(o *operator, request *keyapi.Request) {
	if request.Step == keyapi.Offer.Name {
		w.noteTakeovers(decode[[]poollog.Decided](request.Questions[0]))
	}
	if request.Step == keyapi.CatchUp.Name && decode[poollog.Answers](request.Questions[0]).Gone != nil {
		w.log.saidGone = true
	}
	if request.Step == keyapi.Handover.Name {
		for _, question := range request.Questions {
			r := decode[keyapi.HandoverRequest](question)
			o.promises = append(o.promises, promise{sharedb.NameBefore(&r.Sharing), r.Watermark})
		}
	}
	b, isVote := ballotOf(request)
	if !isVote {
		return
	}
	place := b.entry.Previous
	w.log.asked = append(w.log.asked, askedVote{o, place})
	if last, asked := w.log.proposed[place]; asked && last.entry != b.entry.Digest() {
		w.cameUp(caseRivalEntries)
		if last.round == b.round {
			w.cameUp(caseSameRound)
		}
	}
	w.log.proposed[place] = proposal{b.entry.Digest(), b.round}
	if b.again {
		w.cameUp(caseLockFinished)
	}
	if !o.cheat && slices.Contains(w.log.faulty[place], o.record.ID) {
		w.cameUp(caseVotesAgain)
	}
}

func (w *world) noteResponse(p *process, request *keyapi.Request, response *keyapi.Response) {
	if request.Step == keyapi.Handover.Name && !p.cheat {
		w.noteHandovers(p, request, response)
	}
	b, isVote := ballotOf(request)
	if !isVote || b.phase != poollog.Commit || response.Results[0].Refusal != "" {
		return
	}
	state := w.log.states[b.entry.Previous]
	if state == nil {
		w.fail("two entries: %v commits to an entry that follows an undecided one", p)
		return
	}
	of := proposal{b.entry.Digest(), b.round}
	if w.log.commits[of] == nil {
		w.log.commits[of] = map[id]bool{}
	}
	w.log.commits[of][p.record.ID] = true
	if len(w.log.commits[of]) == 2*f(len(state.Witnesses))+1 {
		w.noteDecided(state, &b.entry)
	}
}

// f is how many of so many members or witnesses may be faulty.
func f(size int) int { return (size - 1) / 3 }

func (w *world) noteDecided(state *poollog.State, entry *poollog.Entry) {
	digest := entry.Digest()
	if w.log.states[digest] != nil {
		return
	}
	w.tell("entry %d: %s", entry.Height, entry.Summary())
	if w.log.decided[entry.Previous] && !w.excusesFork(entry.Previous) {
		w.fail("two entries: the witnesses have decided entry %d twice", entry.Height)
	}
	next, err := state.Next(entry)
	if err != nil {
		w.fail("the witnesses have decided an entry that breaks the log's rules: %v", err)
		return
	}
	w.look() // so that no earlier change is judged with this entry's sharings
	w.log.decided[entry.Previous] = true
	w.log.add(entry, next)
	w.checkRule(state, next, entry)
	if !next.Witnesses.Equal(state.Witnesses) {
		w.cameUp(caseNewWitnesses)
	}
	if len(entry.Watermarks) > 0 {
		w.cameUp(caseLaterWatermark)
	}
	for _, o := range entry.Sharings {
		w.log.sharings[o.PublicKey] = append(w.log.sharings[o.PublicKey], o.Sharing)
		generation := next.Validators[o.Ticket].Generations[o.Generation]
		w.tell("  %s generation %d is %.2x, for %v, from %v", short(o.PublicKey), o.Generation, o.Sharing[:],
			generation.Members, o.Watermark)
		if len(generation.Sharings) > 1 {
			w.cameUp(caseDealtAgain)
		}
	}
	w.look()
}

func (l *logWatch) add(entry *poollog.Entry, after *poollog.State) {
	l.entries[after.Entry] = entry
	l.states[after.Entry] = after
	if after.Takeover >= l.latest.Takeover {
		l.latest = after
	}
}

// noteTakeovers takes the entries that come with no vote.
func (w *world) noteTakeovers(entries []poollog.Decided) {
	for _, decided := range entries {
		kept := w.log.states[decided.Previous]
		if decided.Takeover() == nil || kept == nil || w.log.states[decided.Digest()] != nil {
			continue
		}
		w.tell("entry %d: %s", decided.Height, decided.Summary())
		w.cameUp(caseTakeover)
		w.log.add(&decided.Entry, must(kept.Next(&decided.Entry)))
	}
}

// noteCopy checks the log with which a command has ended.
func (w *world) noteCopy(state *poollog.State) {
	w.log.lastRead = state
	if w.log.states[state.Entry] == nil && state.Takeover == 0 {
		w.fail("two entries: a copy of the pool has an entry %d that too few witnesses have committed", state.Height)
	}
}

// dropped returns the sharings and watermarks of a key that takeovers have dropped from the log.
func (l *logWatch) dropped(key tbls.PublicKey) (outcomes []poollog.Outcome) {
	for _, entry := range l.droppedEntries() {
		for _, outcome := range slices.Concat(entry.Sharings, entry.Watermarks) {
			if outcome.PublicKey == key {
				outcomes = append(outcomes, outcome)
			}
		}
	}
	return outcomes
}

func (l *logWatch) droppedEntries() (entries []*poollog.Entry) {
	kept := map[manifest.Digest]bool{}
	for at := l.latest.Entry; l.entries[at] != nil; at = l.entries[at].Previous {
		kept[at] = true
	}
	for digest, entry := range l.entries {
		if !kept[digest] {
			entries = append(entries, entry)
		}
	}
	return entries
}

// mayFail counts a witness as faulty in some places of the log, unless one of those has f others already.
func (w *world) mayFail(o *operator, places ...manifest.Digest) bool {
	for _, place := range places {
		if w.log.isSound(o, place) && len(w.log.faulty[place]) >= f(len(w.log.states[place].Witnesses)) {
			return false
		}
	}
	w.log.countFaulty(o, places)
	return true
}

func (l *logWatch) isSound(witness *operator, place manifest.Digest) bool {
	state := l.states[place]
	return state != nil && state.Witnesses.Has(witness.record.ID) && !slices.Contains(l.faulty[place], witness.record.ID)
}

func (l *logWatch) countFaulty(witness *operator, places []manifest.Digest) {
	for _, place := range places {
		if l.isSound(witness, place) {
			l.faulty[place] = append(l.faulty[place], witness.record.ID)
		}
	}
}

// forgetVotes reports whether an operator may lose the votes that it has cast since a backup.
func (w *world) forgetVotes(o *operator, since int, atAnyCost bool) bool {
	var places []manifest.Digest
	for _, vote := range w.log.asked[since:] {
		if vote.witness == o {
			places = append(places, vote.place)
		}
	}
	if atAnyCost {
		w.log.countFaulty(o, places)
	}
	allowed := w.mayFail(o, places...)
	if allowed && len(places) > 0 {
		w.cameUp(caseWitnessRestored)
	}
	return allowed
}
