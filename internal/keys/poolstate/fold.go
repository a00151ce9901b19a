package poolstate

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// Allowance is how many bytes of bodies one hot key may seal. It bounds what its thief can make readers fetch.
	Allowance = 256 << 20
	// AllowanceEach is added to that for each validator that the guardian has ordered. It pays for a dozen generations.
	AllowanceEach = 4 << 10
	// MaxNotice is the largest body that a guardian key may seal, once the lane is open.
	MaxNotice = 4 << 10
)

// Outcome is what has become of one record.
type Outcome struct {
	Entry *Entry // nil if the header has voided the record, or its body is no entry
	Void  error  // nil if the record counts; see ReasonOf
}

// Wants reports whether Apply needs the body of the next record. If not, its header makes it void.
func (s *State) Wants(h anchor.Header) bool {
	_, void := s.judgeHeader(h)
	return (void == nil || s.mayOpen(h)) && s.checkReadable() == nil
}

// Apply returns the state after the lane's next record, which counts whole or is void.
// It fails only if this reader cannot judge the record: with ErrVersion, ErrOldLog, ErrNoGenesis, ErrNoBody or ErrDamaged.
func (s *State) Apply(record lane.Record) (*State, Outcome, error) {
	return s.ApplyWith(record, verifyAfresh)
}

func verifyAfresh(verify func() bool) bool { return verify() }

// ProofCheck returns what verify returns: whether the proof of a record's switches holds. That is nearly all the cost of
// a fold, and depends only on the lane up to that record. So a reader that has verified it once need not do so again.
type ProofCheck func(verify func() bool) bool

// ApplyWith is Apply for a reader that remembers its verdicts on proofs.
func (s *State) ApplyWith(record lane.Record, check ProofCheck) (*State, Outcome, error) {
	h := record.Header
	if err := s.checkReadable(); err != nil {
		return nil, Outcome{}, err
	}
	if s.chain == nil && h.Time != 0 {
		return nil, Outcome{}, ErrNoGenesis
	}
	passed := s.clone()
	passed.Progress = Progress{s.Records + 1, s.Word.Next(h), mandate.MomentOf(anchor.NewClock(s.spec).Moment(h.Time))}
	if s.Version > 1 && !s.HasShutOutOldReaders() {
		passed.firstUnreadable = new(passed.Progress)
	}
	byHotKey, void := s.judgeHeader(h)
	if void != nil && !s.mayOpen(h) {
		return passed, Outcome{Void: void}, nil
	}
	if !h.Covers(record.Body) {
		return nil, Outcome{}, ErrNoBody
	}
	if byHotKey && !s.charged.has(s.chargeOf(h)) {
		passed.charged = s.charged.with(s.chargeOf(h), struct{}{})
		passed.spent = s.spent.with(manifest.Digest(s.HotKey.Key), s.Spent()+int64(h.Size))
	}
	entry, err := ReadEntry(s.Lane, record.Body)
	if err != nil {
		return passed, Outcome{Void: cmp.Or(void, fmt.Errorf("%w: %w", ErrUnreadable, err))}, nil
	}
	next := passed.clone()
	if void = cmp.Or(void, s.checkOpener(h, entry.Mandate)); void == nil {
		void = next.apply(entry, byHotKey, check)
	}
	if s.Damaged() {
		return nil, Outcome{}, ErrDamaged
	}
	if errors.Is(void, ErrOldLog) {
		return nil, Outcome{}, void
	} else if void != nil {
		passed.unexplained = s.unexplained || s.opensForOthers(h, entry.Mandate)
		return passed, Outcome{entry, void}, nil
	}
	next.counted = s.counted.with(manifest.Digest(h.BodyHash), struct{}{})
	return next, Outcome{Entry: entry}, nil
}

// Fold is Apply for many records. With an error it returns the state before the record that it could not judge.
func (s *State) Fold(records ...lane.Record) (*State, error) {
	for _, record := range records {
		next, _, err := s.Apply(record)
		if err != nil {
			return s, fmt.Errorf("record %d: %w", s.Records+1, err)
		}
		s = next
	}
	return s, nil
}

// Counted reports whether a record with this body has counted.
func (s *State) Counted(body []byte) bool { return s.counted.has(sha256.Sum256(body)) }

// Spent returns how much of its Allowance the hot key has used.
func (s *State) Spent() int64 {
	spent, _ := s.spent.get(manifest.Digest(s.HotKey.Key))
	return spent
}

func (s *State) allowance() int64 { return Allowance + AllowanceEach*int64(s.ValidatorIDs) }

// chargeOf names the hot key's payment for a body.
func (s *State) chargeOf(h anchor.Header) manifest.Digest {
	return sha256.Sum256(slices.Concat(s.HotKey.Key[:], h.BodyHash[:]))
}

// judgeHeader returns why a record is void whatever its body says. It checks the signature only of a key of the pool's,
// so that a flood by strangers costs little.
func (s *State) judgeHeader(h anchor.Header) (byHotKey bool, void error) {
	claimed, _ := lane.ClaimedSealer(h)
	is := func(key manifest.Key) bool { return claimed == lane.Ed25519Sealer(key) }
	byHotKey = s.Opened && is(s.HotKey.Key)
	if !byHotKey && !slices.ContainsFunc(s.noticeSealers(), is) {
		return false, ErrStranger
	}
	if _, holds := s.Lane.Sealer(h); !holds {
		return false, ErrStranger
	}
	switch {
	case h.Size > lane.MaxBody, s.Opened && !byHotKey && h.Size > MaxNotice:
		return false, ErrTooLarge
	case s.counted.has(manifest.Digest(h.BodyHash)):
		return false, ErrCopy
	case byHotKey && s.Spent()+int64(h.Size) > s.allowance() && !s.charged.has(s.chargeOf(h)):
		return false, ErrOverAllowance
	}
	return byHotKey, nil
}

// apply changes the state by a well-formed entry. After an error the state must be thrown away.
func (s *State) apply(entry *Entry, byHotKey bool, check ProofCheck) error {
	if byHotKey {
		if err := s.CheckExpiry(entry.Expiry, s.Time.Time()); err != nil {
			return err
		}
	} else if entry.Mandate == nil || !entry.Mandate.IsNotice() {
		return ErrNoNotice
	}
	switch {
	case entry.Mandate != nil:
		return s.applyMandate(entry.Mandate)
	case entry.Confirm != nil:
		return s.confirm(*entry.Confirm)
	case entry.Replacement != nil:
		return s.mend(entry.Replacement)
	}
	return s.applySwitches(entry.Switches, entry.Expiry, check)
}
