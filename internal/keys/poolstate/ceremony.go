package poolstate

import (
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

// CheckCeremony is CheckExit for a mandate that orders leanXMSS keys.
func (s *State) CheckCeremony(m *mandate.Mandate, now time.Time) error {
	const remedy = "run `splitkey pool izar create` again, for a new one"
	switch {
	case m.Ceremony == nil:
		return errors.New("the mandate orders no ceremony")
	case s.Halted():
		return ErrVersion
	case m.Ceremony.HotKey != mandate.Ed25519(s.HotKey.Key):
		return errors.New("the ceremony's mandate is for another hot key: " + remedy)
	case now.After(m.Ceremony.Until.Time()):
		return errors.New("the ceremony's mandate has expired: " + remedy)
	}
	if err := m.Verify(s.Pool, s.Guardian); err != nil {
		return err
	}
	return CheckCeremonyTerms(s.Definition.Network, m.Ceremony)
}

// CheckCeremonyTerms refuses terms that do not suit a network.
func CheckCeremonyTerms(network duty.Network, terms *mandate.Ceremony) error {
	known, _ := network.Known()
	isMainnet := known.Name == "mainnet"
	switch chainID, builtIn := anchor.ChainID(network); {
	case isMainnet && !terms.AcceptsUnaudited:
		return ErrUnaudited
	case isMainnet && terms.Epochs() < (&mandate.Ceremony{Leaves: mandate.UsualLeaves}).Epochs():
		return fmt.Errorf("a validator's key is never replaced, so on mainnet it lasts at least as long as %d leaves of width 1", mandate.UsualLeaves)
	case terms.Epochs() == 0:
		return fmt.Errorf("%d leaves of width %d do not last eight epochs: raise --leaves, or lower --width", terms.Leaves, terms.Width)
	case builtIn && terms.ChainID != chainID:
		return fmt.Errorf("the chain's id is %d, and not %d", chainID, terms.ChainID)
	}
	return mandate.CheckLeaves(terms.Leaves)
}

// ErrUnaudited refuses to make or register a leanXMSS key on mainnet until a person has accepted the risk.
var ErrUnaudited = errors.New("threshold leanXMSS has no proof and has had no audit, and a flaw in it could cost the whole stake: " +
	"read docs/post-quantum.md, and give --accept-unaudited if you accept that on mainnet")
