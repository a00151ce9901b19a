package poollog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// spareCancellations is how many cancellations we keep although no mandate that waits here needs them. Their mandates
// may not have reached us yet.
const spareCancellations = 32

// NotesFormat is how notes are stored.
var NotesFormat = codec.Define[Notes]("log notes", 1)

// Notes is what a copy of the log must remember beside its entries.
type Notes struct {
	HotKey        *Mandate  `codec:"1,hot_key_notice"`
	Takeover      *Mandate  `codec:"2,takeover_notice"` // nil unless one waits
	Cancellations []Mandate `codec:"3,cancellations"`   // oldest first
	Holds         []hold    `codec:"4,holds"`
	Ballot        ballot    `codec:"5,ballot"`
	// Voided is the number of a hot key whose notice a change of guardian has voided. No earlier key counts again.
	Voided Moment `codec:"6,voided_hot_key"`
	// OnlyTaken says that the ballot has only another witness's lock, and that we had no vote on our disk before it.
	OnlyTaken bool `codec:"100,ballot_only_taken"`
	// LostUntil is the last takeover that we have followed while we could see that we had lost entries or votes.
	LostUntil Moment `codec:"110,lost_until_takeover"`
	Unknown   codec.Unknown
}

// hold says since when we have had a mandate that waits for the delay.
type hold struct {
	Mandate manifest.Digest `codec:"1,mandate_digest"`
	Since   Moment          `codec:"2,since"`
	Voted   bool            `codec:"3,voted"` // we have voted for its second entry, or endorsed it
}

func (n *Notes) cancels(mandate manifest.Digest) bool {
	return slices.ContainsFunc(n.Cancellations, func(c Mandate) bool { return slices.Contains(c.Cancel, mandate) })
}

func (n *Notes) holdOf(mandate manifest.Digest) int {
	return slices.IndexFunc(n.Holds, func(h hold) bool { return h.Mandate == mandate })
}

// clone returns notes that the caller may change.
func (n *Notes) clone() Notes {
	copied := *n
	copied.Cancellations = slices.Clone(n.Cancellations)
	copied.Holds = slices.Clone(n.Holds)
	return copied
}

// saveNotes makes notes ours, once they are durable.
func (l *Log) saveNotes(notes Notes) error {
	if bytes.Equal(NotesFormat.Encode(&notes), NotesFormat.Encode(&l.notes)) {
		return nil
	}
	if err := l.storage.SaveNotes(&notes); err != nil {
		return fmt.Errorf("cannot save the notes on the pool's log; check the disk: %w", err)
	}
	l.notes = notes
	return nil
}

func (l *Log) tidyNotes() error { return l.saveNotes(l.tidied(l.notes.clone())) }

// tidied fits notes to the log's state: it drops the notices that no longer count, and starts the delay of each
// mandate that has begun to wait.
func (l *Log) tidied(notes Notes) Notes {
	state := l.state
	void := func(notice Mandate) bool { return notice.Verify(state.Pool, state.Guardian) != nil }
	notes.Cancellations = slices.DeleteFunc(notes.Cancellations, void)
	// A copy that is only catching up may have had the notice from a thief of the old guardian, and so just forgets it.
	servedDelay := func(h hold) bool { return !l.now().Before(h.Since.Time().Add(state.Delay)) }
	if notes.HotKey != nil && void(*notes.HotKey) && slices.ContainsFunc(notes.Holds, servedDelay) {
		notes.Voided = max(notes.Voided, notes.HotKey.HotKey.Number)
	}
	if notes.HotKey != nil && (void(*notes.HotKey) || state.HotKey.replaces(*notes.HotKey.HotKey)) {
		notes.HotKey = nil
	}
	takeover := notes.Takeover
	if takeover != nil && (void(*takeover) || takeover.Takeover.Number <= state.Takeover) {
		notes.Takeover = nil
	}

	waiting := waitingIn(state, &notes)
	holds := make([]hold, len(waiting))
	for i, w := range waiting {
		holds[i] = hold{Mandate: w.Digest, Since: MomentOf(l.now())}
		if at := notes.holdOf(w.Digest); at >= 0 {
			holds[i] = notes.Holds[at]
		}
	}
	notes.Holds = holds

	// Each mandate that waits needs only its first cancellation.
	uncancelled := map[manifest.Digest]bool{}
	for _, w := range waiting {
		uncancelled[w.Digest] = true
	}
	needed := make([]bool, len(notes.Cancellations))
	for i, cancellation := range notes.Cancellations {
		for _, target := range cancellation.Cancel {
			needed[i] = needed[i] || uncancelled[target]
			delete(uncancelled, target)
		}
	}
	spare := 0
	for i := range slices.Backward(needed) {
		if needed[i] {
			continue
		}
		spare++
		if spare > spareCancellations {
			notes.Cancellations = slices.Delete(notes.Cancellations, i, i+1)
		}
	}
	return notes
}

// waitingIn returns the mandates that wait in the log, and then any takeover. Cancelled ones are among them.
func waitingIn(state *State, notes *Notes) []Waiting {
	if notes.Takeover == nil {
		return state.Waiting
	}
	return append(slices.Clip(state.Waiting), Waiting{notes.Takeover.Digest(), notes.Takeover, state.Delay})
}

// HotKey returns the key that may carry out mandates now. The key is zero if none may, until the guardian names one.
func (l *Log) HotKey() HotKey {
	if notice := l.HotKeyNotice(); notice != nil {
		return *notice.HotKey
	}
	if l.state.HotKey.Number < l.notes.Voided {
		return HotKey{Number: l.notes.Voided}
	}
	return l.state.HotKey
}

// Authority says how recent a copy's guardian and hot key are. It never falls, unless the copy loses entries or notes.
type Authority struct {
	Takeover       Moment `codec:"1,takeover"`
	GuardianHeight uint64 `codec:"2,guardian_height"`
	HotKey         Moment `codec:"3,hot_key_number"`
}

// Authority returns that of this copy.
func (l *Log) Authority() Authority {
	return Authority{l.state.Takeover, l.state.guardianHeight, l.HotKey().Number}
}

// Before reports whether a copy with this authority may obey keys that a copy with the other knows to be replaced.
func (a Authority) Before(other Authority) bool {
	return cmp.Or(
		cmp.Compare(a.Takeover, other.Takeover),
		cmp.Compare(a.GuardianHeight, other.GuardianHeight),
		cmp.Compare(a.HotKey, other.HotKey),
	) < 0
}

// HotKeyNotice returns the notice of a later hot key than the entries have, or nil.
func (l *Log) HotKeyNotice() *Mandate {
	notice := l.notes.HotKey
	if notice == nil || !notice.HotKey.replaces(l.state.HotKey) {
		return nil
	}
	return notice
}

// WaitingTakeover returns the notice of a takeover that waits and is not cancelled, or nil.
func (l *Log) WaitingTakeover() *Mandate {
	notice := l.notes.Takeover
	if notice == nil || l.notes.cancels(notice.Digest()) {
		return nil
	}
	return notice
}

// Notices returns the notices that we hold. A cancellation comes before what it may cancel.
func (l *Log) Notices() []Mandate {
	notices := slices.Clone(l.notes.Cancellations)
	for _, notice := range []*Mandate{l.HotKeyNotice(), l.WaitingTakeover()} {
		if notice != nil {
			notices = append(notices, *notice)
		}
	}
	return notices
}

// Hear saves a notice that the guardian has signed. A notice that we hold already changes nothing.
func (l *Log) Hear(notice Mandate) error {
	if !notice.IsNotice() {
		return errors.New("the mandate is no notice")
	}
	if err := notice.Verify(l.state.Pool, l.state.Guardian); err != nil {
		return err
	}
	digest := notice.Digest()
	if slices.ContainsFunc(l.Notices(), func(held Mandate) bool { return held.Digest() == digest }) {
		return nil
	}
	notes := l.notes.clone()
	var err error
	switch {
	case notice.HotKey != nil && *notice.HotKey == l.HotKey():
		return nil
	case notice.HotKey != nil:
		notes.HotKey = &notice
		err = l.checkNewHotKey(notice.HotKey)
	case notice.Takeover != nil:
		notes.Takeover = &notice
		err = l.checkNewTakeover(notice.Takeover, digest)
	default:
		notes.Cancellations = append(notes.Cancellations, notice)
	}
	if err != nil {
		return err
	}
	return l.saveNotes(l.tidied(notes))
}

func (l *Log) checkNewHotKey(key *HotKey) error {
	if !key.replaces(l.HotKey()) {
		return errors.New("the guardian has named a later hot key")
	}
	return errors.Join(key.Number.checkNotAhead("the hot key", l.now()), l.state.Guardian.Check(key.Key))
}

func (l *Log) checkNewTakeover(takeover *Takeover, digest manifest.Digest) error {
	if l.notes.cancels(digest) {
		return errCancelled
	}
	// A cancelled takeover still overrules the earlier ones, so that nobody can bring one of those back.
	if held := l.notes.Takeover; held != nil && takeover.Number <= held.Takeover.Number {
		return errors.New("the guardian has signed a later takeover")
	}
	return errors.Join(takeover.Number.checkNotAhead("the takeover", l.now()), l.state.checkTakeover(takeover))
}

var errCancelled = errors.New("the guardian has cancelled it")

// Wait is one copy's account of a mandate that waits for the delay.
type Wait struct {
	Mandate   manifest.Digest `codec:"1,mandate_digest"`
	Left      time.Duration   `codec:"2,left_ns"` // of the delay; zero once that has passed
	Cancelled bool            `codec:"3,cancelled"`
	Voted     bool            `codec:"4,voted"` // our witness has voted for it, so a cancellation may be too late
}

// Waits returns our account of each mandate that waits, the last being any takeover.
func (l *Log) Waits() []Wait {
	var waits []Wait
	for _, w := range waitingIn(l.state, &l.notes) {
		waits = append(waits, l.waitOf(w))
	}
	return waits
}

func (l *Log) waitOf(w Waiting) Wait {
	delay := max(w.Delay, l.state.Delay)
	wait := Wait{Mandate: w.Digest, Left: max(delay, time.Millisecond), Cancelled: l.notes.cancels(w.Digest)}
	at := l.notes.holdOf(w.Digest)
	if at < 0 {
		return wait // the notes could not be saved, so the delay has not begun
	}
	held := l.notes.Holds[at]
	wait.Left = max(0, held.Since.Time().Add(delay).Sub(l.now()))
	wait.Voted = held.Voted
	return wait
}

// checkRipe fails unless we have held a mandate for the whole delay, and hold no cancellation of it.
func (l *Log) checkRipe(mandate manifest.Digest) error {
	for _, wait := range l.Waits() {
		switch {
		case wait.Mandate != mandate:
			continue
		case wait.Cancelled:
			return errCancelled
		case wait.Left > 0:
			return fmt.Errorf("its delay ends in %v", wait.Left.Round(time.Second))
		}
		return nil
	}
	return errors.New("no such mandate waits here")
}

// Waiting returns the mandates that wait for the delay, in the order of Waits. Cancelled ones are among them.
func (l *Log) Waiting() []Waiting { return waitingIn(l.state, &l.notes) }
