package poolstate

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MaxExpiry is how many epochs after its block an entry may expire.
const MaxExpiry = 16

// EntryFormat is that of a record's body, once it is decrypted.
var EntryFormat = codec.Define[Entry]("lane entry", 1) // a record's body, before it is encrypted

// Entry is what one record says. Beside Expiry, exactly one field is set.
type Entry struct {
	// Expiry is the last epoch in whose blocks the entry counts, if the hot key has sealed it.
	Expiry      duty.Epoch       `codec:"1,expiry"`   // at most 16 after its block's
	Mandate     *mandate.Mandate `codec:"2,mandate"`  // exactly one of these four is not null
	Confirm     *manifest.Digest `codec:"3,confirm"`  // the second record of a mandate that has waited for the delay
	Replacement *Replacement     `codec:"4,mending"`  // opens moves under the auto-replace policy
	Switches    *Switches        `codec:"5,switches"` // carry out open moves
}

// Write returns the entry as a record for a lane. Each call gives another record.
func (e *Entry) Write(l lane.Lane, sealer ed25519.PrivateKey) (anchor.Append, error) {
	return l.Write(sealer, EntryFormat.Encode(e))
}

// ReadEntry returns the entry in a record's body. It does not say whether that counts.
func ReadEntry(l lane.Lane, body []byte) (*Entry, error) {
	plain, err := l.Decrypt(body)
	if err != nil {
		return nil, err
	}
	entry, err := EntryFormat.Decode(plain)
	if err != nil {
		return nil, err
	}
	return entry, entry.checkShape()
}

func (e *Entry) checkShape() error {
	kinds := []bool{e.Mandate != nil, e.Confirm != nil, e.Replacement != nil, e.Switches != nil}
	if first := slices.Index(kinds, true); first < 0 || slices.Contains(kinds[first+1:], true) {
		return errors.New("an entry has exactly one change")
	}
	if e.Mandate != nil && e.Mandate.Ceremony != nil { // so it is as unreadable as to a build that lacks the field
		return errors.New("a ceremony takes no record")
	}
	if e.Mandate != nil {
		return e.Mandate.CheckShape()
	}
	return nil
}

// CheckExpiry fails unless an entry with this expiry could count in a block of this time.
func (s *State) CheckExpiry(expiry duty.Epoch, now time.Time) error {
	switch present := s.EpochAt(now); {
	case expiry < present:
		return fmt.Errorf("%w: its last epoch was %d, and this is %d", ErrExpired, expiry, present)
	case expiry > present+MaxExpiry:
		return fmt.Errorf("%w: epoch %d is over %d after epoch %d", ErrFarExpiry, expiry, MaxExpiry, present)
	}
	return nil
}

// Expiry returns the usual expiry of an entry that is made now. It leaves an epoch for clocks that differ.
func (s *State) Expiry(now time.Time) duty.Epoch { return s.EpochAt(now) + MaxExpiry - 1 }

// Summary says in one line what a well-formed entry does.
func (e *Entry) Summary() string {
	switch {
	case e.Mandate != nil:
		return "a mandate to " + e.Mandate.Summary()
	case e.Confirm != nil:
		return fmt.Sprintf("the second record of mandate %x", e.Confirm[:6])
	case e.Replacement != nil && len(e.Replacement.Seats) == 0:
		return "the end of the auto-replace policy's open moves"
	case e.Replacement != nil:
		return fmt.Sprintf("the auto-replace policy's moves for %d seats of operator %d", len(e.Replacement.Seats), e.Replacement.Leaver)
	}
	return fmt.Sprintf("the switches of %d validators", len(e.Switches.List))
}
