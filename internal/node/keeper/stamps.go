package keeper

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Link is a worker's way to its keeper.
type Link struct {
	Page *Page
	// Look has the keeper call Watch.Look, and returns what that does.
	Look func(context.Context) (era uint64, err error)
	// SetAlarm has the keeper's alarm ring after a time, and at each Tick from then on. It never waits.
	SetAlarm func(after time.Duration)
}

// Stamps is the worker's part: it keeps one store's stamp in the keeper and in the TPM. It is safe for concurrent use.
type Stamps struct {
	link    *Link         // nil with no keeper
	chip    *chip         // nil with no TPM
	alarmAt time.Duration // belongs to the caller of Expect
	stuck   atomic.Bool

	mu       sync.Mutex // never held while we wait
	stamp    stamp      // its digest is of all the plans that the disk may have
	known    bool       // the stamp's doubt epoch holds
	placed   bool       // and the last start has been placed with it
	borneOut bool       // the doubt epoch rests on more than our own clocks, so the TPM may keep it
	twinned  bool       // another process has run since the last start, so no place may have our stamp
	wasAway  bool       // there has been an absence since the last Prove
	era      uint64     // in which we stamp for the keeper; noEra from a sign of a snapshot until the next start

	passesFrom duty.Epoch // the first epoch whose plans show a pass of the start check; 0 if that is not known
}

// NewStamps begins to keep the stamp of a store that has just been opened. link and tpm may each be nil.
func NewStamps(store *slashing.Store, identity ed25519.PrivateKey, link *Link, tpm TPM) *Stamps {
	s := &Stamps{link: link}
	if tpm != nil {
		leftBlank := new(atomic.Bool)
		if link != nil {
			leftBlank = &link.Page.tpmLeftBlank
		}
		s.chip = newChip(tpm, s.current, s.NoteTwin, leftBlank)
	}
	s.stamp.digest = store.StampWith(s, digestKey(identity))
	return s
}

func digestKey(identity ed25519.PrivateKey) [32]byte { return derive(identity, "plan digest") }

// ForgetEmptyStore sees to it that a TPM proves no start from an empty store, which a restored operator has.
// Any other stamp stays, so that a trial of a backup costs the real folder no proof.
func ForgetEmptyStore(cell TPM, identity ed25519.PrivateKey) error {
	contents, err := cell.Read()
	if kept, found := decodeStamp(contents); err != nil || !found || kept.digest != slashing.NoPlans(digestKey(identity)) {
		return err
	}
	return cell.Put(0, make([]byte, len(contents)))
}

// derive returns a secret of an operator's, for one purpose.
func derive(identity ed25519.PrivateKey, purpose string) [32]byte {
	mac := hmac.New(sha256.New, identity.Seed())
	mac.Write([]byte("splitkey keeper: " + purpose))
	return [32]byte(mac.Sum(nil))
}

// current returns the stamp, if there is one for the TPM.
func (s *Stamps) current() (_ stamp, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamp, s.known && s.borneOut && !s.twinned
}

// change makes a change, and brings the keeper's page up to date with it.
func (s *Stamps) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	switch {
	case s.link == nil:
	case s.known && !s.twinned:
		s.link.Page.writePasses(s.passesFrom, s.stamp)
		s.link.Page.write(s.era, s.stamp)
	default:
		s.link.Page.write(noEra, stamp{})
	}
}

// Stamp implements slashing.Stamper.
func (s *Stamps) Stamp(digest slashing.PlanDigest, standsStill bool) error {
	s.change(func() { s.stamp.digest = digest })
	if s.chip == nil {
		return nil
	}
	err := s.chip.beforePlans(standsStill)
	s.stuck.Store(err != nil)
	return err
}

// IsStuck reports whether the TPM has failed after plans were staged. The store then takes no write until it answers.
func (s *Stamps) IsStuck() bool { return s.stuck.Load() }

// MayPlan implements slashing.Stamper. A TPM that misses a plan would prove a disk that lacks it.
func (s *Stamps) MayPlan() bool {
	return s.chip == nil || s.chip.cell.fault() == nil && !s.chip.cell.isOvertaken()
}

// Revoke implements slashing.Stamper.
func (s *Stamps) Revoke(through duty.Epoch) {
	s.change(func() { s.passesFrom = max(s.passesFrom, through+1) })
}

// Revoked returns recovery.Proof's field of that name. Call it after Prove.
func (s *Stamps) Revoked() duty.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passesFrom == 0 {
		return recovery.AllRevoked
	}
	return s.passesFrom - 1
}

// Prove begins a start: it compares the store with each place's stamp. Only the wait for the keeper ends with ctx.
func (s *Stamps) Prove(ctx context.Context) (keeper, tpm recovery.Match) {
	var era uint64 = noEra
	if s.link != nil {
		if answer, err := s.link.Look(ctx); err == nil { // a keeper that does not answer proves nothing
			era = answer
		}
	}
	var inTPM stamp
	var inTPMFound bool
	if s.chip != nil {
		inTPM, inTPMFound = s.chip.read()
	}
	unheard := s.link != nil && s.link.Page.unheard.Load()
	if unheard {
		defer s.link.Page.unheard.Store(false)
	}
	s.change(func() {
		s.known, s.placed, s.era = false, false, era
		s.passesFrom = 0
		switch {
		case s.link == nil:
		case s.wasAway || unheard:
			keeper = s.matchAfterAbsence(s.link.Page.read(era))
		default:
			if keeper = s.match(s.link.Page.read(era)); keeper.Matches {
				s.passesFrom = s.link.Page.readPasses()
			}
		}
		tpm = s.match(inTPM, inTPMFound && !s.twinned)
		s.borneOut, s.twinned, s.wasAway = tpm.Matches, false, false
	})
	return keeper, tpm
}

// match compares a stamp with the store. One that matches is kept, in case the process ends before its start is placed.
func (s *Stamps) match(kept stamp, found bool) recovery.Match {
	if !found || kept.digest != s.stamp.digest {
		return recovery.Match{}
	}
	if !s.known || kept.doubt < s.stamp.doubt {
		s.stamp.doubt, s.known = kept.doubt, true
	}
	return recovery.Match{Matches: true, Doubt: kept.doubt}
}

// Place ends a start, with the doubt epoch that package recovery has given it.
func (s *Stamps) Place(doubt duty.Epoch) {
	s.change(func() {
		s.borneOut = s.borneOut && doubt >= s.stamp.doubt
		s.stamp.doubt, s.known, s.placed = doubt, true, true
	})
}

// BearOut says that a committee has agreed on a vote with us since the last Place, so our clocks are not behind.
// If they were, the doubt epoch would be too early for an old disk. The keeper forgets once the clock is put right, but a TPM would not.
func (s *Stamps) BearOut() {
	s.change(func() { s.borneOut = s.borneOut || s.placed })
	if s.chip != nil {
		wait.Signal(s.chip.chores)
	}
}

// Forget takes the stamp from the keeper until the next start, at a sign of a snapshot.
func (s *Stamps) Forget() {
	s.change(func() {
		s.era = noEra
		s.known = s.known && s.placed // or the keeper's word alone could reach the TPM
	})
}

// NoteTwin takes the stamp from the keeper and from the TPM until the next start. The twin may have plans that we lack.
func (s *Stamps) NoteTwin() {
	s.change(func() { s.twinned = true })
	if s.chip != nil {
		s.chip.blankSoon()
	}
}

// Overtaken is closed once a twin has run whose start the TPM may have proven. That twin owns the epochs of the plans in our
// memory, so we never write another, and the process must end.
func (s *Stamps) Overtaken() <-chan struct{} {
	if s.chip == nil {
		return nil
	}
	return s.chip.cell.overtaken
}

// Status is where an operator's stamp is kept.
type Status struct {
	Keeper   bool   `json:"keeper"`
	Stamped  bool   `json:"keeper_has_stamp"`
	TPM      bool   `json:"tpm"`
	TPMFault string `json:"tpm_fault,omitempty"` // why the TPM is out of reach, so that no plan is written
}

// Status never waits.
func (s *Stamps) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{Keeper: s.link != nil, Stamped: s.known && !s.twinned && s.era != noEra, TPM: s.chip != nil}
	if s.chip != nil {
		if err := s.chip.cell.fault(); err != nil {
			status.TPMFault = err.Error()
		}
	}
	return status
}

// Run looks after the TPM, if there is one, until ctx ends.
func (s *Stamps) Run(ctx context.Context) {
	if s.chip != nil {
		s.chip.run(ctx)
	}
}

// Leave puts the stamp in the TPM, so that the next start is proven. Call it once the store is closed.
func (s *Stamps) Leave() error {
	if s.chip == nil {
		return nil
	}
	return s.chip.leave()
}
