package migration

import (
	"cmp"
	"context"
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

// dropped is what the store and the operators show of the entries that takeovers have dropped.
type dropped struct {
	entries []poollog.Decided
	doubts  []Doubt
	told    map[manifest.Member]bool // the operators that have shown all of theirs
}

// CheckNoneDropped fails if a takeover may have dropped the import of one of some keys that the lane lacks. Such a key
// has members, and no claim.
//
// 2f+1 witnesses have voted for each entry, so among any 2f+1 of them an honest one has kept it. Only their answers end
// the doubt: a retirement says nothing about what they had decided.
func (l *OldLog) CheckNoneDropped(ctx context.Context, s *store.Store, keys map[tbls.PublicKey]bool) error {
	const refusal = "So nothing was imported: A KEY WITH TWO COMMITTEES GETS SLASHED. " +
		"Only for keys of which you are sure that no operator has shares, see --risk-slashing"
	l.hearRetired(ctx)
	d, err := l.readDropped(ctx, s)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	for _, doubt := range d.doubts {
		if keys[doubt.Key] {
			return fmt.Errorf("validator %v: %s. %s", doubt.Key, doubt.Why, refusal)
		}
	}
	for _, witnesses := range l.formerWitnesses(d.entries) {
		unheard := slices.DeleteFunc(slices.Clone(witnesses), func(m manifest.Member) bool { return d.told[m] })
		if len(unheard) > witnesses.F() {
			return fmt.Errorf("a takeover may have dropped imports that only the witnesses before it know, "+
				"and of those the operators %v do not answer. %s", unheard.IDs(), refusal)
		}
	}
	return nil
}

// hearRetired takes the accounts of the former witnesses that Read has left alone.
func (l *OldLog) hearRetired(ctx context.Context) {
	ended := verified{turn: make(chan struct{}, 1), state: l.State, end: l.State.Entry}
	var former []cluster.OperatorID
	for _, witnesses := range l.formerWitnesses(nil) {
		former = cluster.Union(former, witnesses.IDs())
	}
	for _, id := range slices.DeleteFunc(former, l.State.Serving) {
		if account, err := l.hear(ctx, id, &ended); err == nil {
			l.Accounts[id] = account
		}
	}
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
	operators := maps.Clone(l.State.Operators) // a dropped entry may have given an id to another operator than the log has
	for _, entry := range dropped {
		if entry.Mandate != nil {
			for _, record := range entry.Mandate.Admit {
				operators[record.ID] = record
			}
		}
	}
	for _, entry := range dropped {
		var named manifest.Committee
		for _, id := range witnessesNamedBy(entry) {
			member := operators[id].Member()
			member.ID = id // also of one that nobody knows
			named = append(named, member)
		}
		if named != nil {
			lists = append(lists, named)
		}
	}
	return lists
}

func witnessesNamedBy(entry poollog.Decided) []cluster.OperatorID {
	switch {
	case entry.Takeover() != nil:
		return entry.Takeover().Witnesses
	case entry.Mandate != nil:
		return entry.Mandate.Witnesses
	}
	return nil
}

func (l *OldLog) readDropped(ctx context.Context, s *store.Store) (dropped, error) {
	d, doubted := dropped{told: map[manifest.Member]bool{}}, map[tbls.PublicKey]bool{}
	look := func(keeper string, entries []poollog.Decided) {
		d.entries = append(d.entries, entries...)
		for _, entry := range entries {
			for _, o := range slices.Concat(entry.Sharings, entry.Watermarks) {
				if !l.State.Has(o) && !doubted[o.PublicKey] {
					doubted[o.PublicKey] = true
					d.doubts = append(d.doubts, doubtOfHolders(o.PublicKey, keeper+" has a sharing or a watermark of it that a takeover has dropped"))
				}
			}
		}
	}
	stored, err := s.OldDropped()
	look("the pool's store", stored)
	fetched := map[manifest.Digest]bool{}
	for _, id := range slices.Sorted(maps.Keys(l.Accounts)) {
		entries, isAll := l.fetchDropped(ctx, id, fetched)
		look(l.State.Operators[id].Name, entries)
		d.told[l.State.Operators[id].Member()] = isAll
	}
	return d, err
}

// fetchDropped returns those of an operator's dropped entries that no other has given yet, as far as it answers.
func (l *OldLog) fetchDropped(
	ctx context.Context, id cluster.OperatorID, fetched map[manifest.Digest]bool,
) (entries []poollog.Decided, isAll bool) {
	conn, _, hangUp, err := l.call(ctx, id)
	if err != nil {
		return nil, false
	}
	defer hangUp()
	listed, err := keyapi.ListDropped.AskOne(conn, keyapi.None{}, l.caller.Timeout)
	if cmp.Or(err, listed.Err()) != nil {
		return nil, false
	}
	for _, digest := range slices.DeleteFunc(listed.Answer, func(d manifest.Digest) bool { return fetched[d] }) {
		result, err := keyapi.FetchDropped.AskOne(conn, digest, l.caller.Timeout)
		if cmp.Or(err, result.Err()) != nil || result.Answer.Digest() != digest {
			return entries, false
		}
		fetched[digest], entries = true, append(entries, result.Answer)
	}
	// One that has yet to follow the takeover has dropped nothing so far.
	return entries, l.Accounts[id].Head.Takeover == l.State.Takeover
}
