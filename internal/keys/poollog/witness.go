package poollog

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// PolicyLead is how many epochs ahead a change of policy must begin, so that every member has it in time.
const PolicyLead = 2

// MostWaiting is how many mandates the witnesses let wait. Each takes a place in the notes, whose lists have a bound.
const MostWaiting = 4096

// Proposal asks a witness to prepare an entry.
type Proposal struct {
	Round    Moment  `codec:"1,round"`
	Entry    Entry   `codec:"2,entry"`
	Prepares *Quorum `codec:"3,earlier_prepares"` // of an earlier round, if the writer finishes a lock
}

// Lock is an entry that 2f+1 witnesses have prepared in one round.
type Lock struct {
	Entry    Entry  `codec:"1,entry"`
	Prepares Quorum `codec:"2,prepares"`
}

// ballot is how a witness has voted on the entry that follows a head.
type ballot struct {
	Head     Head            `codec:"1,head"`
	Round    Moment          `codec:"2,round"`    // the latest in which the witness has acted
	Prepared manifest.Digest `codec:"3,prepared"` // the entry that it has prepared or committed in that round
	Lock     *Lock           `codec:"4,lock"`
}

// LastVote differs between any two ballots of a witness.
type LastVote struct {
	after, prepared manifest.Digest
	round, locked   Moment
}

// LastVote tells whether a log that was read again has kept its ballot.
func (l *Log) LastVote() LastVote {
	b := l.notes.Ballot
	vote := LastVote{after: b.Head.Entry, prepared: b.Prepared, round: b.Round}
	if b.Lock != nil {
		vote.locked = b.Lock.Prepares.Round
	}
	return vote
}

// Standing is what an operator says of its copy of the log.
type Standing struct {
	Head    Head              `codec:"1,head"`
	Round   Moment            `codec:"2,round"` // with Lock, its vote on the next entry
	Lock    *Lock             `codec:"3,lock"`
	Notices []manifest.Digest `codec:"4,notice_digests"`
	Waits   []Wait            `codec:"5,waits"`
	// Floor is the first round in which it may still vote, in any place. It is zero in a release that does not catch up.
	Floor Moment `codec:"100,floor"`
	// These are set while it is a witness that has yet to catch up.
	Challenge *Challenge           `codec:"101,challenge"`
	Unheard   []cluster.OperatorID `codec:"102,unheard"`
	// Lost says that it knows that it has lost votes or entries.
	Lost bool `codec:"103,lost"`
	// LostUntil is as in Notes. It cannot say what that takeover has dropped, or any earlier one.
	LostUntil Moment `codec:"110,lost_until_takeover"`
	// ReadsReturns says that its release reads a mandate that names dropped sharings.
	ReadsReturns bool `codec:"120,reads_returns"`
	// ReadsProofs says that its build can read an entry with an owner's proof.
	ReadsProofs bool `codec:"130,reads_proofs"`
	Unknown     codec.Unknown
}

// maxListed bounds the lists in a Standing, and in a message between operators.
const maxListed = 1024

// NoticeDigests names the notices that we hold. If they are too many, it names the latest.
func (l *Log) NoticeDigests() []manifest.Digest {
	notices := l.Notices()
	var digests []manifest.Digest
	for _, notice := range notices[max(0, len(notices)-maxListed):] {
		digests = append(digests, notice.Digest())
	}
	return digests
}

// Standing returns the standing of this copy. If too many mandates wait, it leaves out cancelled ones first, so that
// no number of decoys can hide a mandate for good.
func (l *Log) Standing() Standing {
	waits := l.Waits()
	if len(waits) > maxListed {
		waits = slices.DeleteFunc(waits, func(w Wait) bool { return w.Cancelled })
	}
	standing := Standing{Head: l.Head(), Notices: l.NoticeDigests(), Waits: waits[max(0, len(waits)-maxListed):]}
	standing.ReadsReturns = true
	standing.ReadsProofs = true
	if l.notes.Ballot.Head.Entry == l.state.Entry {
		standing.Round = l.notes.Ballot.Round
		standing.Lock = l.notes.Ballot.Lock
	}
	return standing
}

// Witness votes for one operator, on its copy of the log. The caller makes sure that only the hot key asks it to
// prepare or commit.
type Witness struct {
	Log      *Log
	Self     manifest.Member
	Identity ed25519.PrivateKey
	Chain    *duty.Chain // the operator's own, or nil; it counts only if the definition has no genesis time
	Start    *Start      // nil only for a witness that cannot have lost a vote, and that nobody asks to catch up or answer
	// Dropped yields the entries that takeovers have dropped from this copy. It may be nil.
	Dropped iter.Seq[*Decided]
	// Remembered says how far the operator's vault has seen this copy come. It names no entry.
	Remembered Head
	// CheckAllowance fails if a hot key whose later watermarks take so many bytes may log no more. It may be nil.
	CheckAllowance func(spent int64) error

	preceded map[manifest.Member]bool // see PrepareAfter and PrepareBeside
}

// ballotFor returns the witness's ballot on the next entry, if it may act in this round.
func (w Witness) ballotFor(round Moment) (ballot, error) {
	l := w.Log
	if !slices.Contains(l.state.Witnesses, w.Self) {
		return ballot{}, errors.New("we are no witness of this pool")
	}
	if l.WaitingTakeover() != nil {
		return ballot{}, errors.New("a takeover waits, so we do not vote: finish it, or cancel it")
	}
	if err := round.checkNotAhead("the round", l.now()); err != nil {
		return ballot{}, err
	}
	head := Head{Takeover: l.state.Takeover, Height: l.state.Height, Entry: l.state.Entry}
	stored := l.notes.Ballot
	switch {
	case stored.Head.AheadOf(head):
		return ballot{}, errors.New("our log has lost entries, so we do not vote until we have them again")
	case w.Remembered.AheadOf(head):
		return ballot{}, errLostEntries
	case stored.Head != head:
		return ballot{Head: head}, nil
	case round < stored.Round:
		// Rule 1: a witness never acts in an earlier round again.
		return ballot{}, errors.New("we have voted in a later round")
	}
	return stored, nil
}

// Prepare is the first step of the vote.
func (w Witness) Prepare(p Proposal) (Vote, error) {
	b, err := w.ballotFor(p.Round)
	if err != nil {
		return Vote{}, err
	}
	digest := p.Entry.Digest()
	// Rule 1: a witness prepares one entry in a round.
	if p.Round == b.Round && b.Prepared != digest && b.Prepared != (manifest.Digest{}) {
		return Vote{}, errors.New("we have voted for another entry in this round")
	}
	if err := w.checkFollows(&p.Entry, digest); err != nil {
		return Vote{}, err
	}
	if p.Prepares == nil {
		err = w.judge(&p.Entry)
	} else {
		// Rule 6: f+1 honest witnesses have judged the entry. Judging it again could leave a lock that nobody can
		// finish.
		err = p.Prepares.Check(w.Log.state.Witnesses, Prepare, digest)
	}
	if err != nil {
		return Vote{}, err
	}
	// Rule 3: only prepares from after its lock free a witness from that lock.
	if b.Lock != nil && b.Lock.Entry.Digest() != digest {
		if p.Prepares == nil || p.Prepares.Round <= b.Lock.Prepares.Round {
			return Vote{}, errors.New("we are locked on another entry")
		}
	}
	b.Round = p.Round
	b.Prepared = digest
	return w.vote(Prepare, b, &p.Entry)
}

// Commit is the second step of the vote.
func (w Witness) Commit(lock Lock) (Vote, error) {
	b, err := w.ballotFor(lock.Prepares.Round)
	if err != nil {
		return Vote{}, err
	}
	digest := lock.Entry.Digest()
	// Rule 2: shown 2f+1 prepares of one round, a witness commits and locks.
	err = cmp.Or(lock.Prepares.Check(w.Log.state.Witnesses, Prepare, digest), w.checkFollows(&lock.Entry, digest))
	if err != nil {
		return Vote{}, err
	}
	b.Round = lock.Prepares.Round
	b.Prepared = digest
	b.Lock = &lock
	return w.vote(Commit, b, &lock.Entry)
}

func (w Witness) checkFollows(entry *Entry, digest manifest.Digest) error {
	if entry.Takeover() != nil {
		return errors.New("a takeover is not voted on")
	}
	l := w.Log
	if digest == l.lastChecked && entry.Previous == l.state.Entry {
		return nil
	}
	if _, err := l.state.Next(entry); err != nil {
		return err
	}
	l.lastChecked = digest
	return nil
}

// vote saves a ballot, and only then signs.
func (w Witness) vote(phase Phase, b ballot, entry *Entry) (Vote, error) {
	if err := w.checkCaughtUp(phase, b); err != nil {
		return Vote{}, err
	}
	notes := w.Log.notes.clone()
	// A vote after the others makes no lost one good.
	notes.Ballot, notes.OnlyTaken = b, w.isCatchingUp() && w.hasLostVotes()
	if entry.Confirm != nil {
		notes.markVoted(*entry.Confirm)
	}
	if err := w.Log.saveNotes(notes); err != nil {
		return Vote{}, err
	}
	if w.Start != nil {
		w.Start.noteVote(entry)
	}
	return SignVote(w.Self.ID, w.Identity, phase, b.Round, b.Prepared), nil
}

func (n *Notes) markVoted(mandate manifest.Digest) {
	if at := n.holdOf(mandate); at >= 0 {
		n.Holds[at].Voted = true
	}
}

// Endorse signs the takeover that we have held for the whole delay, if it names us as a witness.
func (w Witness) Endorse(mandate manifest.Digest) (Vote, error) {
	l := w.Log
	if err := l.checkRipe(mandate); err != nil {
		return Vote{}, err
	}
	notice := l.WaitingTakeover()
	if notice == nil || notice.Digest() != mandate || !slices.Contains(notice.Takeover.Witnesses, w.Self.ID) {
		return Vote{}, errors.New("we are no witness of this takeover")
	}
	notes := l.notes.clone()
	notes.markVoted(mandate)
	if err := l.saveNotes(notes); err != nil {
		return Vote{}, err
	}
	return SignVote(w.Self.ID, w.Identity, Endorse, 0, mandate), nil
}

// judge applies the rules that depend on our clock and our notices, to an entry that State.Next has accepted.
func (w Witness) judge(entry *Entry) error {
	l := w.Log
	named := l.state.HotKey
	if entry.HotKey != nil {
		named = *entry.HotKey.HotKey
	}
	if named != l.HotKey() {
		return errors.New("the entry does not name the hot key that we know")
	}
	if entry.Confirm != nil {
		return l.checkRipe(*entry.Confirm)
	}
	if entry.Mandate != nil && len(l.state.Waiting) >= MostWaiting {
		if next, err := l.state.Next(entry); err != nil || len(next.Waiting) > len(l.state.Waiting) {
			return errors.New("too many mandates wait for the delay, or were cancelled: a takeover ends them all")
		}
	}
	if len(entry.Watermarks) > 0 && entry.HotKey == nil && w.CheckAllowance != nil {
		if err := w.CheckAllowance(l.state.watermarkBytes); err != nil {
			return err
		}
	}
	if err := cmp.Or(w.checkNotRevived(entry.Mandate), l.state.checkNoOldStop(entry.Sharings)); err != nil {
		return err
	}
	if err := w.checkOwnerAgrees(entry.Mandate); err != nil {
		return err
	}
	if err := l.state.checkProofs(&entry.Change); err != nil {
		return err
	}
	return CheckTimely(&entry.Change, cmp.Or(l.state.Chain(), w.Chain), l.now())
}

// CheckTimely fails if the epochs that a change names do not suit the present one. With no chain, the present is
// before genesis, which passes only the changes that can do no harm at any time.
func CheckTimely(change *Change, chain *duty.Chain, now time.Time) error {
	mandate := change.Mandate
	if chain == nil && mandate != nil && (mandate.Policy != nil || mandate.OwnPolicy != nil) {
		return errors.New("we do not know the present epoch yet")
	}
	var present duty.Epoch
	if chain != nil {
		slot, _ := chain.SlotAt(now)
		present = chain.EpochOf(slot)
	}
	for _, outcome := range slices.Concat(change.Sharings, change.Watermarks) {
		if outcome.Generation > 0 && outcome.Watermark.Target > present+1 {
			return fmt.Errorf("a watermark for epoch %d lies beyond the next epoch, which is %d: check the clocks",
				outcome.Watermark.Target, present+1)
		}
	}
	switch {
	case change.Mending != nil:
		return change.Mending.At.CheckPresent(now)
	case mandate == nil:
		return nil
	case mandate.Vouch != nil && mandate.Vouch.Epoch > present:
		return fmt.Errorf("the vouch names epoch %d, which has not begun", mandate.Vouch.Epoch)
	case mandate.Policy != nil:
		return checkPolicyLead(mandate.Policy.From, present)
	case mandate.OwnPolicy != nil:
		return checkPolicyLead(mandate.OwnPolicy.From, present)
	}
	return nil
}

func checkPolicyLead(from, present duty.Epoch) error {
	if from < present+PolicyLead {
		return fmt.Errorf("a policy for epoch %d comes too late: in epoch %d it can begin in epoch %d at the earliest",
			from, present, present+PolicyLead)
	}
	return nil
}
