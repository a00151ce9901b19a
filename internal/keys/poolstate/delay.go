package poolstate

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MostWaiting is how many mandates can wait for the delay at once.
const MostWaiting = 4096

// Waiting is a mandate that is in the log, and holds only from its second record.
type Waiting struct {
	Digest  manifest.Digest  `codec:"1,mandate_digest"` // its digest
	Mandate *mandate.Mandate `codec:"2,mandate"`        // as it was signed
	Since   mandate.Moment   `codec:"3,since"`          // the time of its block, in Unix milliseconds
	Delay   time.Duration    `codec:"4,delay_ns"`       // the pool's delay then
}

// RipeAt returns the earliest block time of a waiting mandate's second record. A delay that has grown since counts too.
// No delay runs before genesis.
func (s *State) RipeAt(w Waiting) time.Time {
	since, delay := w.Since.Time(), max(w.Delay, s.Delay)
	if w.Since == 0 && delay > 0 && s.chain != nil {
		since = s.chain.Genesis
	}
	return since.Add(delay)
}

// Cancelled reports whether the present guardian has cancelled a mandate.
func (s *State) Cancelled(digest manifest.Digest) bool { return s.cancelled.has(digest) }

// beginWait tries the order on a copy, so that a bad one is void now and not after the delay. A mandate that was
// cancelled ahead of its record still takes its place in the chain, and does nothing else.
func (s *State) beginWait(m *mandate.Mandate) error {
	if err := s.clone().applyDelayed(&m.Order); err != nil || s.Cancelled(s.LastMandate) {
		return err
	}
	if len(s.Waiting) >= MostWaiting {
		return fmt.Errorf("%d mandates wait for the delay already: cancel some", MostWaiting)
	}
	s.Waiting = append(slices.Clip(s.Waiting), Waiting{s.LastMandate, m, s.Time, s.Delay})
	return nil
}

// cancel also remembers mandates that do not wait, since a reorg can put a mandate after its cancellation.
func (s *State) cancel(mandates []manifest.Digest) {
	for _, digest := range mandates {
		s.cancelled = s.cancelled.with(digest, struct{}{})
	}
	s.Waiting = slices.DeleteFunc(slices.Clone(s.Waiting), func(w Waiting) bool { return s.Cancelled(w.Digest) })
}

// confirm applies the second record of a mandate.
func (s *State) confirm(digest manifest.Digest) error {
	at := slices.IndexFunc(s.Waiting, func(w Waiting) bool { return w.Digest == digest })
	switch {
	case s.Cancelled(digest):
		return ErrCancelled
	case at < 0:
		return ErrNotWaiting
	}
	waiting := s.Waiting[at]
	if ripe := s.RipeAt(waiting); s.Time.Time().Before(ripe) {
		return fmt.Errorf("%w: it ends at %s", ErrNotRipe, ripe.UTC().Format(time.RFC3339))
	}
	s.Waiting = slices.Delete(slices.Clone(s.Waiting), at, at+1)
	return s.applyDelayed(&waiting.Mandate.Order)
}

func (s *State) applyDelayed(order *mandate.Order) (err error) {
	switch {
	case order.Guardian != nil:
		// The old guardian may have been stolen. So nothing that it has begun or cancelled counts any more.
		s.Guardian, s.GuardianSince = order.Guardian.Plain(), s.Word
		s.Waiting, s.cancelled = nil, set{}
		s.endRule()
		s.revoke(s.DelegatedKeys())
		return s.Guardian.Check(s.HotKey.Key)
	case order.WithdrawalAddress != nil:
		s.Terms, err = s.WithAddress(s.Definition, *order.WithdrawalAddress)
		return err
	case order.Delay != nil:
		s.Delay = *order.Delay
		return manifest.CheckDelay(s.Delay)
	case order.Version != nil:
		if *order.Version <= s.Version {
			return fmt.Errorf("the log has version %d, which can only rise", s.Version)
		}
		s.Version = *order.Version
		return nil
	}
	s.Terms, err = s.WithAdmitted(s.Definition, order.Admit)
	return err
}
