package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// dropped is what the store and the operators show of the entries that the log has dropped.
type dropped struct {
	entries []poollog.Decided
	doubts  []Doubt
	told    map[manifest.Member]bool // the operators that have shown all of theirs
}

// ErrUnseenImports says that nobody can tell which keys a takeover has dropped, or who holds them.
var ErrUnseenImports = errors.New("a takeover may have dropped imports that only the witnesses before it know")

// DroppedError says that a takeover has dropped a key's import, and that all dropped entries have been seen.
type DroppedError struct {
	Doubt
	Operators []manifest.Member // those that the dropped entries admit
}

func (e *DroppedError) Error() string { return fmt.Sprintf("validator %v: %s", e.Key, e.Why) }

// CheckNoneDropped fails if a takeover may have dropped the import of one of some keys that the lane lacks. Such a key
// has members, and no claim.
//
// 2f+1 witnesses have voted for each entry, so among any 2f+1 of them an honest one has kept it. Only their answers end
// the doubt: a retirement says nothing about what they had decided.
func (l *OldLog) CheckNoneDropped(ctx context.Context, s *store.Store, keys map[tbls.PublicKey]bool) error {
	d, err := l.readDropped(ctx, s)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	for _, witnesses := range l.formerWitnesses(d.entries) {
		unheard := slices.DeleteFunc(slices.Clone(witnesses), func(m manifest.Member) bool { return d.told[m] })
		if len(unheard) > witnesses.F() {
			return fmt.Errorf("%w, and of those the operators %v do not answer", ErrUnseenImports, unheard.IDs())
		}
	}
	for _, doubt := range d.doubts {
		if keys[doubt.Key] {
			return &DroppedError{doubt, admittedBy(d.entries)}
		}
	}
	return nil
}

func admittedBy(entries []poollog.Decided) (operators []manifest.Member) {
	for _, entry := range entries {
		if entry.Mandate != nil {
			for _, record := range entry.Mandate.Admit {
				operators = append(operators, record.Member())
			}
		}
	}
	return operators
}

// hearRetired takes the accounts of the operators that Read has left alone. They may have seats on another branch.
func (l *OldLog) hearRetired(ctx context.Context) {
	ended := verified{turn: make(chan struct{}, 1), state: l.State, end: l.State.Entry}
	l.hearAll(ctx, slices.DeleteFunc(slices.Sorted(maps.Keys(l.State.Operators)), l.State.Serving), &ended)
}

// formerWitnesses returns each list that may have decided dropped entries: those before a takeover, and those that
// dropped entries name.
func (l *OldLog) formerWitnesses(dropped []poollog.Decided) (lists []manifest.Committee) {
	witnesses := l.State.Definition.Witnesses
	for _, entry := range l.Entries {
		if entry.Takeover() != nil {
			committee, _ := l.State.Operators.Committee(witnesses) // the log has checked them
			lists = append(lists, committee)
		}
		if next := witnessesNamedBy(entry); len(next) > 0 {
			witnesses = next
		}
	}
	named := deciders{operators: maps.Clone(l.State.Operators), lists: lists}
	named.follow(dropped...)
	return named.lists
}

// readDropped gathers the entries of all branches but the log's.
//
// An entry needs its witnesses' votes, or one liar could have any key halted. But after a takeover nobody need have kept
// the entries that name those witnesses, so every entry counts.
func (l *OldLog) readDropped(ctx context.Context, s *store.Store) (dropped, error) {
	l.hearRetired(ctx)
	d, doubted := dropped{told: map[manifest.Member]bool{}}, map[tbls.PublicKey]bool{}
	witnesses, seen := decidersOf(*l.State.Definition, l.Entries), map[manifest.Digest]bool{}
	look := func(keeper string, entries []poollog.Decided) {
		for _, entry := range entries {
			digest := entry.Digest()
			if seen[digest] || l.State.Takeover == 0 && !witnesses.haveVotedFor(entry) {
				continue
			}
			witnesses.follow(entry)
			seen[digest], d.entries = true, append(d.entries, entry)
			for _, o := range slices.Concat(entry.Sharings, entry.Watermarks) {
				if !l.State.Has(o) && !doubted[o.PublicKey] {
					doubted[o.PublicKey] = true
					d.doubts = append(d.doubts, l.doubtOfDropped(o, keeper))
				}
			}
		}
	}
	stored, err := s.OldDropped()
	look("the pool's store", slices.Concat(stored, l.leftInFolder))
	for _, id := range slices.Sorted(maps.Keys(l.Accounts)) {
		entries, isAll := l.fetchDropped(ctx, id, seen)
		look(l.State.Operators[id].Name, entries)
		d.told[l.State.Operators[id].Member()] = isAll
	}
	return d, err
}

// doubtOfDropped promises no halt of a generated key that the log lacks, since an opening can name only the log's keys.
func (l *OldLog) doubtOfDropped(o poollog.Outcome, keeper string) Doubt {
	why := keeper + " has a sharing or a watermark of it on a branch that the log has left"
	v := l.State.Validators[o.ValidatorID]
	if isLogged := v != nil && len(v.Generations) > 0; isLogged || o.ValidatorID == manifest.ImportID(o.PublicKey) {
		return doubtOfHolders(o.PublicKey, why)
	}
	return doubt(o.PublicKey, why+". The migrated pool will lack it, and CAN NEITHER HALT, MOVE NOR EXIT IT: its members may sign on, "+
		"and its stake can leave only by a withdrawal request")
}

// fetchDropped returns an operator's entries that the log lacks, as far as it answers: those of its own copy, and those
// that it has dropped and that were not seen yet. It asks in that order, since the operator may drop its copy meanwhile.
func (l *OldLog) fetchDropped(
	ctx context.Context, id cluster.OperatorID, seen map[manifest.Digest]bool,
) (entries []poollog.Decided, isAll bool) {
	conn, _, hangUp, err := l.call(ctx, id)
	if err != nil {
		return nil, false
	}
	defer hangUp()
	if !l.ancestry.Has(l.Accounts[id].Head) {
		theirs, err := keyapi.FetchOldLog(conn, *l.State.Definition, nil, l.caller.Timeout)
		if entries = l.ancestry.Lacking(theirs); err != nil {
			return entries, false
		}
	}
	listed, err := keyapi.ListDropped.AskOne(conn, keyapi.None{}, l.caller.Timeout)
	if cmp.Or(err, listed.Err()) != nil {
		return entries, false
	}
	for _, digest := range slices.DeleteFunc(listed.Answer, func(d manifest.Digest) bool { return seen[d] }) {
		result, err := keyapi.FetchDropped.AskOne(conn, digest, l.caller.Timeout)
		if cmp.Or(err, result.Err()) != nil || result.Answer.Digest() != digest {
			return entries, false
		}
		entries = append(entries, result.Answer)
	}
	// One that has yet to follow the takeover has dropped nothing so far.
	return entries, l.Accounts[id].Head.Takeover == l.State.Takeover
}
