package poollog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// beginsChain reports whether the mandate is a takeover that begins a new chain of mandates. Such a takeover names its
// kept entry as the previous mandate. Earlier builds named none, and logs with their takeovers fold as they always did.
func (m *Mandate) beginsChain() bool {
	return m.Takeover != nil && m.Previous == m.Takeover.Kept && m.Previous != manifest.Digest{}
}

// beginChain ends all that the guardian has ordered of any key before the takeover that the state has just followed.
// The dropped entries may have withdrawn an open move, carried it out, or barred its members. And the hot key could
// append any beginning of the dropped mandates, without the later ones that overrule it.
func (s *State) beginChain() {
	s.LastMandate = s.Entry
	s.chains = append(slices.Clip(s.chains), s.Entry)
	for ticket, old := range s.Validators {
		if old.Open == nil {
			continue
		}
		s.closeMoves(old, func(*OpenMove) bool { return true })
		if old.Stopping() {
			// The stop's sharing may be among the dropped entries, and comes back only by a mandate with this proof.
			s.Validators[ticket].spent = old.spent[:len(old.spent)-1]
		}
	}
}

// ChainStart returns where the present chain of mandates has begun: the pool's id, or the digest of a takeover.
func (s *State) ChainStart() manifest.Digest { return s.chains[len(s.chains)-1] }

// checkNotRevived refuses what dropped entries may have withdrawn. After the takeover of an earlier build, that is a
// dropped mandate. After any, it is the old proof of a stop, since the owner may have destroyed the key by now.
func (w Witness) checkNotRevived(mandate *Mandate) error {
	s := w.Log.state
	if mandate == nil || s.Takeover == 0 {
		return nil
	}
	isSame := func(m *Mandate) bool { return m.Previous == mandate.Previous && m.Digest() == mandate.Digest() }
	if w.hasDropped(func(entry *Decided) bool { return entry.Mandate != nil && isSame(entry.Mandate) }) {
		return errors.New("a takeover has dropped this mandate: run `splitkey pool apply --dropped` first")
	}
	for _, stop := range mandate.Stop {
		v := s.Validators[stop.Ticket]
		hasProof := func(entry *Decided) bool { return entry.Mandate != nil && slices.Contains(entry.Mandate.Stop, stop) }
		isOld := !stop.isProvedFor(s.ChainStart()) || w.hasDropped(hasProof)
		if isOld && !v.Stopped() && !w.hasDroppedStop(v) {
			return fmt.Errorf("the proof in the stop of validator %v is from before a takeover: "+
				"run `splitkey pool stop` with the keystore", v.PublicKey)
		}
	}
	return nil
}

// IsOldStop reports whether a validator's move, which may be nil, is a stop from before the last takeover. Only the
// takeover of an earlier build leaves one open. It may have dropped the withdrawal, which nobody need have kept.
func (s *State) IsOldStop(v *Validator, move *OpenMove) bool {
	return move != nil && len(move.Members) == 0 && move.Takeover != s.Takeover && !v.Stopped()
}

func (s *State) checkNoOldStop(sharings []Outcome) error {
	for _, o := range sharings {
		if v := s.Validators[o.Ticket]; s.IsOldStop(v, v.Open) {
			return fmt.Errorf("the stop of validator %v is from before a takeover: "+
				"run `splitkey pool apply --dropped`, and then `splitkey pool stop` with the keystore", v.PublicKey)
		}
	}
	return nil
}

func (w Witness) hasDropped(matches func(*Decided) bool) bool {
	if w.Dropped == nil {
		return false
	}
	for entry := range w.Dropped {
		if matches(entry) {
			return true
		}
	}
	return false
}

// hasDroppedStop reports whether we have kept a decided entry with the sharing that stops a validator. Such a stop is
// for good, so nobody has withdrawn it.
func (w Witness) hasDroppedStop(v *Validator) bool {
	s := w.Log.state
	sharing, err := s.StopSharing(v)
	digest := sharing.Digest()
	return err == nil && w.hasDropped(func(entry *Decided) bool {
		// We had checked its quorum, so one vote tells commits from the prepares of a lock.
		commits := func(vote Vote) bool {
			voter := manifest.Committee{s.Operators[vote.Witness].Member()}
			return vote.Holds(voter, Commit, entry.Quorum.Round, entry.Digest())
		}
		stops := func(o Outcome) bool { return o.Sharing == digest }
		return slices.ContainsFunc(entry.Sharings, stops) && slices.ContainsFunc(entry.Quorum.Votes, commits)
	})
}

// HasTakeover reports whether the log has followed the takeover with this number.
func (s *State) HasTakeover(number Moment) bool {
	return slices.ContainsFunc(s.takeovers, func(h Head) bool { return h.Takeover == number })
}

// HasMissed reports whether a mandate is a takeover by our guardian that would overrule this copy, and that the copy has
// neither followed nor holds. It may have been finished, with witnesses whose admission the copy lacks.
func (l *Log) HasMissed(m *Mandate) bool {
	if m.Takeover == nil || m.Takeover.Number <= l.state.Takeover || l.notes.cancels(m.Digest()) {
		return false
	}
	isHeld := l.notes.Takeover != nil && l.notes.Takeover.Digest() == m.Digest()
	return !isHeld && m.Takeover.Number.checkNotAhead("a takeover", l.now()) == nil &&
		m.Verify(l.state.Pool, l.state.Guardian) == nil
}
