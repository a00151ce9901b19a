package logwriter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A round fails when a rival writer is in the way, so the pause before the next is random, and grows.
const (
	mostVainRounds = 10
	firstPause     = 40 * time.Millisecond
	longestPause   = 2 * time.Second
)

// What Append can fail with, besides ErrTooFewWitnesses and the log's own refusals.
var (
	ErrNotHotKey     = errors.New("this is not the pool's hot key: the guardian has named another")
	ErrTakeoverWaits = errors.New("a takeover waits, so the witnesses do not vote: finish it, or cancel it")
	// ErrUndecided is added to an error once a witness may have locked our entry.
	ErrUndecided = errors.New("the entry may yet be decided, and running the command again will tell")
)

// Append has the witnesses decide one change. The function build makes that change for the log's latest state, and is
// called again whenever another writer's entry has come first. If build returns nil, there is nothing to do.
// An entry that an earlier writer left locked is finished first.
func (w *Writer) Append(ctx context.Context, build func(*poollog.State) (*poollog.Change, error)) error {
	a := &appending{Writer: w, build: build}
	witnesses := w.Log.State().Witnesses
	err := a.run(ctx)
	if ours := a.decidedEntry(); ours != nil && w.Decided != nil {
		w.Decided(ours)
	}
	if a.isDecided() {
		if !w.Log.State().Witnesses.Equal(witnesses) {
			_ = w.GatherWitnesses(ctx) // new witnesses hear each other while all are there; the next vote tells if not
		}
		return nil
	}
	if err != nil && a.mayBeLocked && a.unsaved == nil {
		return fmt.Errorf("%w; %w", err, ErrUndecided)
	}
	return err
}

// appending is what one Append remembers from round to round.
type appending struct {
	*Writer
	build       func(*poollog.State) (*poollog.Change, error)
	proposed    []poollog.Head // our own entries, of which at most one is ever decided
	mayBeLocked bool           // 2f+1 witnesses have prepared an entry of ours that can still follow the log
	vainRounds  int            // since the log last grew
	unsaved     *poollog.Entry // an entry of ours that is decided, and that our copy could not save
}

// decidedEntry returns the entry of ours that the witnesses have decided, or nil.
func (a *appending) decidedEntry() *poollog.Entry {
	for _, ours := range a.proposed {
		if a.Log.Has(ours.Height, ours.Entry) {
			return &a.Log.Entries()[ours.Height-1].Entry
		}
	}
	return a.unsaved
}

func (a *appending) isDecided() bool {
	return slices.ContainsFunc(a.proposed, func(ours poollog.Head) bool { return a.Log.Has(ours.Height, ours.Entry) })
}

func (a *appending) run(ctx context.Context) error {
	for {
		before := a.Log.State()
		finished, err := a.round(ctx)
		if a.Log.State() != before {
			a.vainRounds = 0
			a.mayBeLocked = a.mayBeLocked && a.proposed[len(a.proposed)-1].Height > a.Log.State().Height
		}
		switch {
		case finished || a.isDecided():
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			continue
		case !errors.Is(err, ErrTooFewWitnesses) || a.vainRounds >= mostVainRounds:
			return err
		}
		wait.Sleep(ctx, rand.N(min(firstPause<<a.vainRounds, longestPause)))
		a.vainRounds++
		a.forgive(a.Log.State().Witnesses.IDs())
	}
}

// round leads one round of the vote. It reports whether the Append is over.
func (a *appending) round(ctx context.Context) (finished bool, _ error) {
	// Rule 5: a writer first spreads the longest log, and then finishes the latest lock's entry.
	absent := a.GatherWitnesses(ctx)
	if a.isDecided() || absent != nil && !errors.Is(absent, ErrTooFewWitnesses) {
		return true, absent
	}
	canVote := absent == nil || a.canVoteInTurn()
	decide := func(proposal poollog.Proposal) error {
		err := a.decide(ctx, proposal)
		if errors.Is(err, ErrTooFewWitnesses) && absent != nil {
			return fmt.Errorf("%w. Nor did they vote after the others: %w", absent, err)
		}
		return err
	}
	lock := a.latestLock()
	if lock != nil && canVote && a.checkCanWrite() == nil {
		return false, decide(poollog.Proposal{Entry: lock.Entry, Prepares: &lock.Prepares})
	}
	state := a.Log.State()
	change, err := a.build(state)
	if err != nil || change == nil {
		return true, err
	}
	if err := a.checkCanWrite(); err != nil {
		return true, err
	}
	if !canVote {
		// One more try dials the silent witnesses again. Waiting any longer for them is for a person to decide.
		return a.vainRounds > 0, absent
	}
	entry := poollog.Entry{Height: state.Height + 1, Previous: state.Entry, Change: *change}
	entry.HotKey = a.Log.HotKeyNotice()
	if _, err := state.Next(&entry); err != nil {
		return true, err
	}
	if chain := state.Chain(); chain != nil {
		if err := poollog.CheckTimely(change, chain, a.now()); err != nil {
			return true, err
		}
	}
	a.proposed = append(a.proposed, poollog.Head{Height: entry.Height, Entry: entry.Digest()})
	return false, decide(poollog.Proposal{Entry: entry})
}

func (w *Writer) checkCanWrite() error {
	if w.Log.WaitingTakeover() != nil {
		return ErrTakeoverWaits
	}
	if w.Key == nil || manifest.KeyOf(w.Key) != w.Log.HotKey().Key {
		return ErrNotHotKey
	}
	return nil
}

// standings returns the standings of the witnesses whose logs end as ours does.
func (w *Writer) standings() []*poollog.Standing {
	state := w.Log.State()
	var standings []*poollog.Standing
	for _, id := range state.Witnesses.IDs() {
		standing := w.linkTo(id).standing
		if standing != nil && standing.Head.Entry == state.Entry {
			standings = append(standings, standing)
		}
	}
	return standings
}

// latestLock returns the lock from the latest round, of those that a witness can prove. It returns nil if there is
// none.
func (w *Writer) latestLock() *poollog.Lock {
	state := w.Log.State()
	var latest *poollog.Lock
	for _, standing := range w.standings() {
		lock := standing.Lock
		if lock == nil || lock.Entry.Previous != state.Entry {
			continue
		}
		later := latest == nil || lock.Prepares.Round > latest.Prepares.Round
		if later && lock.Prepares.Check(state.Witnesses, poollog.Prepare, lock.Entry.Digest()) == nil {
			latest = lock
		}
	}
	return latest
}

// chooseRound returns the present time, unless witnesses have voted in a later round. The f highest rounds may be
// lies, so we try to top those only in every other round.
func (a *appending) chooseRound() poollog.Moment {
	now := a.now()
	var rounds []poollog.Moment
	for _, standing := range a.standings() {
		if standing.Round < poollog.MomentOf(now.Add(2*poollog.MaxLead)) {
			rounds = append(rounds, standing.Round+1)
		}
	}
	slices.Sort(rounds)
	if a.vainRounds%2 == 0 {
		rounds = rounds[:max(0, len(rounds)-a.Log.State().Witnesses.F())]
	}
	return slices.Max(append(rounds, poollog.MomentOf(now)))
}

// decide takes an entry through both steps of the vote, and gives it to the witnesses that have decided it.
func (a *appending) decide(ctx context.Context, proposal poollog.Proposal) error {
	witnesses := a.Log.State().Witnesses
	proposal.Round = a.chooseRound()
	entry := proposal.Entry
	digest := entry.Digest()
	prepare := ballot{witnesses, poollog.Prepare, proposal.Round, digest}
	prepares, err := a.collectPrepares(ctx, proposal, prepare)
	if err != nil {
		return err
	}
	isOurs := slices.Contains(a.proposed, poollog.Head{Height: entry.Height, Entry: digest})
	a.mayBeLocked = a.mayBeLocked || isOurs
	lock := poollog.Lock{Entry: entry, Prepares: prepares}
	commit := ballot{witnesses, poollog.Commit, proposal.Round, digest}
	commits, err := collect(ctx, a.Writer, keyapi.CommitEntry, lock, commit)
	if err != nil {
		return err
	}
	decided := []poollog.Decided{{Entry: entry, Quorum: commits}}
	if err := a.Log.Offer(decided); err != nil {
		// Our store has failed, but the entry is decided all the same. It must not wait for the next writer.
		if isOurs {
			a.unsaved = &entry
		}
		a.askEach(ctx, witnesses.IDs(), witnesses.Threshold(), func(ctx context.Context, l *link) error {
			_, err := ask(ctx, l, keyapi.Offer, decided)
			return err
		})
		return err
	}
	// A witness that misses this has the entry locked, or gets it from the next writer or from its peers.
	a.askEach(ctx, witnesses.IDs(), witnesses.Threshold(), a.push)
	return nil
}

// ballot says who is to vote, and for what.
type ballot struct {
	witnesses manifest.Committee
	phase     poollog.Phase
	round     poollog.Moment
	entry     manifest.Digest
}

// collect asks the witnesses for their votes, and returns the quorum.
func collect[Q any](
	ctx context.Context, w *Writer, step keyapi.Step[Q, poollog.Vote], question Q, b ballot,
) (poollog.Quorum, error) {
	votes, failures := askVotes(ctx, w, b.witnesses.IDs(), b.witnesses.Threshold(), step, question, b)
	return w.quorumOf(b, votes, failures)
}

// askVotes returns the votes of some witnesses, and why not the rest.
func askVotes[Q any](
	ctx context.Context, w *Writer, ids []cluster.OperatorID, enough int,
	step keyapi.Step[Q, poollog.Vote], question Q, b ballot,
) ([]poollog.Vote, map[cluster.OperatorID]error) {
	witnesses := b.witnesses
	var mu sync.Mutex
	var votes []poollog.Vote
	failures := w.askEach(ctx, ids, enough, func(ctx context.Context, l *link) error {
		wasSilent := l.err != nil
		vote, err := ask(ctx, l, step, question)
		if err != nil {
			if !wasSilent && ctx.Err() != nil {
				// It may only be far from the other witnesses. So it still gets the log, but is hardly waited for again.
				l.late = max(l.late, w.Timeout)
			}
			return err
		}
		if vote.Witness != l.record.ID || !vote.Holds(witnesses, b.phase, b.round, b.entry) {
			return errors.New("it did not sign its vote")
		}
		mu.Lock()
		defer mu.Unlock()
		votes = append(votes, vote)
		return nil
	})
	return votes, failures
}

func (w *Writer) quorumOf(b ballot, votes []poollog.Vote, failures map[cluster.OperatorID]error) (poollog.Quorum, error) {
	witnesses := b.witnesses
	if err := w.tooFew(witnesses, failures); err != nil {
		return poollog.Quorum{}, err
	}
	slices.SortFunc(votes, func(a, b poollog.Vote) int { return cmp.Compare(a.Witness, b.Witness) })
	return poollog.Quorum{Round: b.round, Votes: votes[:witnesses.Threshold()]}, nil
}

// AppendMandates appends a chain of mandates, and passes over those that the log has already. It fails with
// poollog.ErrStale if the log has taken another mandate in the place of one.
func (w *Writer) AppendMandates(ctx context.Context, mandates []poollog.Mandate) error {
	for i := range mandates {
		mandate := &mandates[i]
		digest := mandate.Digest()
		err := w.Append(ctx, func(state *poollog.State) (*poollog.Change, error) {
			if mandate.Previous != state.LastMandate && w.Log.HasMandate(digest) {
				return nil, nil
			}
			return &poollog.Change{Mandate: mandate}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ConfirmRipe appends the second entry of each mandate that 2f+1 witnesses have held for the whole delay. It first
// finishes any entry that an earlier writer left locked. If the witnesses are down, it finds nothing to do.
func (w *Writer) ConfirmRipe(ctx context.Context) error {
	for {
		var ripe *manifest.Digest
		err := w.Append(ctx, func(state *poollog.State) (*poollog.Change, error) {
			ripe = w.firstRipe(state)
			if ripe == nil {
				return nil, nil
			}
			return &poollog.Change{Confirm: ripe}, nil
		})
		if err != nil || ripe == nil {
			return err
		}
	}
}

// firstRipe passes over a mandate that could no longer be carried out, such as a second admission under one name.
func (w *Writer) firstRipe(state *poollog.State) *manifest.Digest {
	if w.Log.WaitingTakeover() != nil || len(w.standings()) < state.Witnesses.Threshold() {
		return nil
	}
	for _, waiting := range w.waiting() {
		if waiting.Left > 0 || waiting.Cancelled {
			continue
		}
		entry := poollog.Entry{Height: state.Height + 1, Previous: state.Entry}
		entry.Confirm = &waiting.Digest
		if _, err := state.Next(&entry); err == nil {
			return &waiting.Digest
		}
	}
	return nil
}
