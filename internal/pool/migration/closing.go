package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/store"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// mostLead is how many epochs ahead an import of the earlier release could begin.
const mostLead = 2000

// Choices are what only the guardian can decide.
type Choices struct {
	// Accepted keys migrate in spite of a Doubt.
	Accepted []tbls.PublicKey
	// Overruled keys keep only the histories that their owners have proved.
	Overruled []tbls.PublicKey
	// Gone witnesses will never run the earlier release again.
	Gone []cluster.OperatorID
}

// Doubt is a reason to fear that a key's members are not those that the old log names, or that its history is false.
type Doubt struct {
	Key tbls.PublicKey
	Why string
}

// DoubtError has the doubts that the guardian has not accepted.
type DoubtError struct{ Doubts []Doubt }

func (e *DoubtError) Error() string {
	const mostShown = 20
	var text strings.Builder
	text.WriteString("nothing was drafted, since some keys are in doubt:")
	for _, doubt := range e.Doubts[:min(len(e.Doubts), mostShown)] {
		fmt.Fprintf(&text, "\n  %v: %s", doubt.Key, doubt.Why)
	}
	if more := len(e.Doubts) - mostShown; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more", more)
	}
	text.WriteString("\nMend that with the earlier release. If you cannot, name each key with --accept. " +
		"A key whose shares other members hold than the log says can then get SLASHED when it is moved")
	return text.String()
}

func (c Choices) check(doubts []Doubt) error {
	doubts = slices.DeleteFunc(doubts, func(d Doubt) bool { return slices.Contains(c.Accepted, d.Key) })
	if len(doubts) > 0 {
		return &DoubtError{doubts}
	}
	return nil
}

// Why a log cannot be closed, beside the reasons in package poollog. No choice overrules these.
var (
	ErrFewWitnesses = errors.New("too few witnesses answer with the earlier release and the whole log")
	ErrLocked       = errors.New("a witness is locked on a further entry, which may have been decided")
	ErrUncertified  = errors.New("its newest generation has no certificate")
	ErrHandedOver   = errors.New("its members have handed it over, and the log lacks that move")
)

// DraftClosing returns the unsigned mandate that closes the log, if the lane would lose nothing. It keeps in the store
// the certificates that it finds.
//
// No check goes stale. The mandate names the last one, and with no open move, waiting mandate or standing rule, the hot
// key alone can change no key's members.
func (l *OldLog) DraftClosing(
	ctx context.Context, s *store.Store, present duty.Epoch, choices Choices,
) (poollog.Mandate, error) {
	closing := poollog.Closing{Furthest: present + mostLead}
	for _, key := range choices.Overruled {
		ticket := manifest.ImportTicket(key)
		if l.State.Validators[ticket] == nil {
			return poollog.Mandate{}, fmt.Errorf("%v is no imported key of this pool", key)
		}
		closing.Overruled = append(closing.Overruled, ticket)
	}
	if err := l.checkWitnesses(); err != nil {
		return poollog.Mandate{}, err
	}
	doubts, err := l.checkKeys(ctx, s)
	if err != nil {
		return poollog.Mandate{}, err
	}
	draft, err := l.State.DraftClosing(closing)
	if err != nil {
		return poollog.Mandate{}, err
	}
	doubts = slices.Concat(doubts, l.droppedDoubts(ctx), l.historyDoubts(&draft, present))
	return draft, cmp.Or(ctx.Err(), choices.check(doubts))
}

// checkWitnesses needs 2f+1 of them at our head. One of those is honest and has voted for each decided entry.
func (l *OldLog) checkWitnesses() error {
	witnesses, head := l.State.Witnesses, headOf(l.State)
	var lacking []cluster.OperatorID
	cancellations := map[manifest.Digest]int{}
	for _, id := range witnesses.IDs() {
		account, answers := l.Accounts[id]
		standing := account.Standing
		if !answers || account.Upgraded || standing.Head != head || standing.Lost {
			lacking = append(lacking, id)
			continue
		}
		if lock := standing.Lock; lock != nil && lock.Entry.Previous == head.Entry &&
			lock.Prepares.Check(witnesses, poollog.Prepare, lock.Entry.Digest()) == nil {
			return fmt.Errorf("%w: run the earlier release's `splitkey pool resume`", ErrLocked)
		}
		counted := map[manifest.Digest]bool{}
		for _, wait := range standing.Waits {
			if wait.Cancelled && !counted[wait.Mandate] {
				counted[wait.Mandate] = true
				cancellations[wait.Mandate]++
			}
		}
	}
	if len(lacking) > witnesses.F() {
		return fmt.Errorf("%w; these do not: %s. Only the earlier release can close the log, so the witnesses upgrade last",
			ErrFewWitnesses, strings.Join(l.Names(lacking), ", "))
	}
	maps.DeleteFunc(cancellations, func(_ manifest.Digest, count int) bool { return count < witnesses.Threshold() })
	if err := l.State.CheckClosable(slices.Collect(maps.Keys(cancellations))); err != nil {
		return fmt.Errorf("with the earlier release, first see to this: %w", err)
	}
	return nil
}

// checkKeys asks the members of each key what they hold.
func (l *OldLog) checkKeys(ctx context.Context, s *store.Store) (doubts []Doubt, _ error) {
	state, err := poollog.Begin(*l.State.Definition, 0, l.Entries)
	if err != nil {
		return nil, err
	}
	validators := slices.DeleteFunc(state.InOrder(), func(v *poolstate.Validator) bool { return v.GivenUp || v.Freed })
	caller := l.caller
	caller.TakesOutdated = true
	conns := caller.Connect(ctx, l.silent())
	defer conns.Close()
	keys, err := survey.Take(conns, state, s, validators)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	for _, v := range validators {
		k := keys[v.Ticket]
		var silent, moved []cluster.OperatorID
		for _, id := range v.Members() {
			if holding := k.Holdings[id]; holding == nil {
				silent = append(silent, id)
			} else if showsUnloggedMove(v, holding) {
				moved = append(moved, id)
			}
		}
		switch f := cluster.Tolerated(len(v.Members())); {
		case len(moved) > f:
			return nil, fmt.Errorf("validator %v: %w: run the earlier release's `splitkey pool apply --dropped`", v.PublicKey, ErrHandedOver)
		case k.Certificate(k.Last()) == nil && len(silent) <= f && !v.Stopped():
			return nil, fmt.Errorf("validator %v: %w: finish it with the earlier release, or give it up", v.PublicKey, ErrUncertified)
		case k.Certificate(k.Last()) == nil && v.Stopped():
			doubts = append(doubts, Doubt{v.PublicKey, "nobody shows the certificate of its stop, so its last members may still sign"})
		case len(moved) > 0:
			doubts = append(doubts, Doubt{v.PublicKey, "a handover that the log lacks is shown by " + strings.Join(l.Names(moved), ", ")})
		case len(silent) > f:
			doubts = append(doubts, Doubt{v.PublicKey, "over f of its members do not answer: " + strings.Join(l.Names(silent), ", ")})
		}
	}
	return doubts, nil
}

var errSilent = errors.New("it did not answer")

// silent returns the operators that are not worth a second wait.
func (l *OldLog) silent() map[cluster.OperatorID]error {
	silent := map[cluster.OperatorID]error{}
	for id := range l.State.Operators {
		if _, answers := l.Accounts[id]; !answers {
			silent[id] = errSilent
		}
	}
	return silent
}

// showsUnloggedMove reports whether a member's last certificate is not the log's, or is the newest and has been handed over.
func showsUnloggedMove(v *poolstate.Validator, holding *keyapi.Holding) bool {
	if len(holding.Certified) == 0 {
		return false
	}
	last := holding.Certified[len(holding.Certified)-1]
	isLogged := slices.ContainsFunc(v.Generations, func(g poolstate.Generation) bool { return g.Has(last) })
	return !isLogged || v.Newest().Has(last) && holding.SigningLimit != nil
}

// droppedDoubts has the keys of which a takeover has dropped a sharing or a watermark that has not come back.
// An operator may make such an entry up, and so only delays the migration until the guardian accepts the key.
func (l *OldLog) droppedDoubts(ctx context.Context) (doubts []Doubt) {
	fetched := map[manifest.Digest]bool{}
	doubted := map[tbls.PublicKey]bool{}
	for _, id := range slices.Sorted(maps.Keys(l.Accounts)) {
		for _, entry := range l.fetchDropped(ctx, id, fetched) {
			for _, o := range slices.Concat(entry.Sharings, entry.Watermarks) {
				if !l.State.Has(o) && !doubted[o.PublicKey] {
					doubted[o.PublicKey] = true
					doubts = append(doubts, Doubt{o.PublicKey, l.State.Operators[id].Name +
						" has a sharing or a watermark of it that a takeover has dropped: run `splitkey pool apply --dropped`"})
				}
			}
		}
	}
	return doubts
}

// fetchDropped returns those of an operator's dropped entries that no other has given yet, as far as it answers.
func (l *OldLog) fetchDropped(ctx context.Context, id cluster.OperatorID, fetched map[manifest.Digest]bool) (entries []poollog.Decided) {
	wanted := slices.DeleteFunc(slices.Clone(l.Accounts[id].Dropped), func(d manifest.Digest) bool { return fetched[d] })
	if len(wanted) == 0 || l.State.Takeover == 0 {
		return nil
	}
	conn, _, hangUp, err := l.call(ctx, id)
	if err != nil {
		return nil
	}
	defer hangUp()
	for _, digest := range wanted {
		result, err := keyapi.FetchDropped.AskOne(conn, digest, l.caller.Timeout)
		if cmp.Or(err, result.Err()) != nil || result.Answer.Digest() != digest {
			break
		}
		fetched[digest], entries = true, append(entries, result.Answer)
	}
	return entries
}

// historyDoubts has the keys that would stop signing for a history that nobody has proved.
func (l *OldLog) historyDoubts(closing *poollog.Mandate, present duty.Epoch) (doubts []Doubt) {
	passed := manifest.WatermarkOf(present+1, uint64(l.State.Definition.ChainSpec.SlotsPerEpoch))
	for _, v := range l.State.InOrder() {
		kept := l.State.KeptHistory(closing, v.Ticket)
		if proved := l.State.KeptHistory(nil, v.Ticket); !v.HasLeft() && !passed.Max(proved).Covers(kept) {
			doubts = append(doubts, Doubt{v.PublicKey, fmt.Sprintf("it has a history with no proof, under which it will not "+
				"sign before epoch %d. If you did not import it so, name it with --overrule-history", kept.Target)})
		}
	}
	return doubts
}
