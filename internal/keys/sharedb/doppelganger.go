package sharedb

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// DoppelgangerEpochs is how many quiet epochs in a row an imported key needs to pass its check.
const DoppelgangerEpochs = 2

// DoppelgangerCheck keeps a sharing from signing until the chain has shown that its key runs nowhere else.
// The zero value never signs.
type DoppelgangerCheck struct {
	State DoppelgangerState `codec:"1,state"` // 1 running, 2 the key was seen live elsewhere, 3 passed or not needed. Only 3 may sign
	// Epoch is the first epoch that counts while the check runs. After a detection, it is the epoch in which the key was live.
	Epoch duty.Epoch `codec:"2,epoch"`
	// OwnFrom is the first epoch in which the sharing's own committee can have signed.
	OwnFrom duty.Epoch `codec:"3,own_from"`
}

// DoppelgangerState is how far a check has come. The vault stores these numbers.
type DoppelgangerState uint8

const (
	// DoppelgangerChecking waits for two quiet epochs.
	DoppelgangerChecking DoppelgangerState = 1
	// DoppelgangerDetected may not sign until the pool imports the key again. There is one exception. A vote from OwnFrom
	// on may be our own committee's, so 2f+1 members can still pass the key.
	DoppelgangerDetected DoppelgangerState = 2
	// DoppelgangerPassed may sign. Either the sharing is no import, or was imported before genesis, or two whole epochs in
	// a row were quiet, or enough members say that they were.
	DoppelgangerPassed DoppelgangerState = 3
)

// Passed is the check of a sharing that may sign.
var Passed = DoppelgangerCheck{State: DoppelgangerPassed}

// Passed reports whether the sharing may sign.
func (d DoppelgangerCheck) Passed() bool { return d.State == DoppelgangerPassed }

// SawAnother reports whether we have seen a vote that cannot be our own committee's. No peer can overrule that.
func (d DoppelgangerCheck) SawAnother() bool {
	return d.State == DoppelgangerDetected && d.Epoch < d.OwnFrom
}

// SetCheck notes how far an import's check has come by this release's rules.
func (s *CertifiedShare) SetCheck(check DoppelgangerCheck) {
	s.Doppelganger, s.FirmPass, s.Seconded = check, check.Passed(), false
}

// AwaitsSeconding reports whether an earlier release has passed our share of an import, and we do not know yet that 2f+1
// members have. Until then our verdict is of little use to a member that has missed the check.
func (s *CertifiedShare) AwaitsSeconding() bool {
	return s.Share != nil && s.Imported() && s.Doppelganger.Passed() && !s.FirmPass && !s.Seconded
}

// noteChecks sets the checks that follow from a certificate which has just been added.
func (v *ValidatorShares) noteChecks(cert Backed, beforeGenesis bool) {
	digest := cert.Digest()
	for i := range v.Generations {
		s := &v.Generations[i]
		switch {
		case cert.Logged.Kind == poolstate.Reshare && cert.LastImport <= s.Generation && s.Generation <= cert.Generation:
			// A member deals only shares that have passed, and none from before a later import. So a resharing says that
			// f+1 honest checks have passed. A stop says no such thing: the owner may stop a key because it is live elsewhere.
			s.Doppelganger, s.Seconded = Passed, s.Imported()
		case s.Digest() != digest:
		case cert.Logged.Kind == poolstate.Create || cert.Logged.Kind == poolstate.Stop:
			s.Doppelganger = Passed
		case beforeGenesis && cert.Floor().Target == 0: // the key cannot have run anywhere yet
			s.SetCheck(Passed)
		default:
			s.SetCheck(checkOf(cert))
			if cert.OfOldLog {
				s.skipLastVote()
			} else {
				s.LeastSource = SourceBeforeCheck(s.Doppelganger.OwnFrom)
			}
		}
	}
}

// sourceLag is how far the source of the last unchecked vote lies before a check: that vote is an epoch before the check.
const sourceLag = 2

// SourceBeforeCheck returns the highest source of a vote from before the quiet epochs of a check that passes in an epoch.
func SourceBeforeCheck(passesIn duty.Epoch) duty.Epoch {
	const unchecked = DoppelgangerEpochs + sourceLag
	return max(passesIn, unchecked) - unchecked
}

// skipLastVote begins the check of an import of the witnesses' log an epoch later than its low watermark allows. That log
// left no room for a node that shows the old client's last vote in the next epoch.
func (s *CertifiedShare) skipLastVote() {
	if check := &s.Doppelganger; check.State == DoppelgangerChecking && check.OwnFrom > 0 {
		first := check.OwnFrom - 1
		check.Epoch, s.LeastSource = max(check.Epoch, first), max(first, sourceLag)-sourceLag
	}
}

// checkOf returns the check with which an import begins. It counts no epoch in which a node may still show a vote of the
// key's last signers: some nodes count a vote in the epoch of the block that includes it.
func checkOf(cert Backed) DoppelgangerCheck {
	ownFrom := cert.Floor().Target
	fromGenesis := cert.Generation == 0 && cert.Logged.FirstEpoch == 0 && ownFrom == 0
	if cert.OfOldLog || fromGenesis { // the old log's low watermark leaves room for the check under it
		return DoppelgangerCheck{DoppelgangerChecking, max(ownFrom, DoppelgangerEpochs) - DoppelgangerEpochs, ownFrom}
	}
	// A first import's record is final, as a rule, as the epoch before its first epoch begins.
	first := max(cert.Logged.FirstEpoch, 1) - 1
	if cert.Generation > 0 {
		// Others may have a certificate for an earlier epoch. We then take their votes for a stranger's, which is safe.
		first = cert.LowWatermark.Target + 1
	}
	first = max(first, cert.History.Target+1)
	return DoppelgangerCheck{DoppelgangerChecking, first, first + DoppelgangerEpochs}
}

// EarliestCheck returns the check with which an import of the lane began, given its switch's first epoch. Its OwnFrom holds
// for every release: v0.3.0 passed a later import as soon as any certificate of it allowed.
func (s *CertifiedShare) EarliestCheck(firstEpoch duty.Epoch) DoppelgangerCheck {
	check := checkOf(Backed{Certificate: &s.Certificate, Logged: &poolstate.Generation{FirstEpoch: firstEpoch}})
	check.OwnFrom = min(check.OwnFrom, max(firstEpoch, s.History.Target)+1+DoppelgangerEpochs)
	return check
}

// Current returns the newest sharing but for a stop. Only its doppelganger check runs: an import ends the checks of the
// sharings before it for good, and a stop ends none.
func (v ValidatorShares) Current() *CertifiedShare {
	if last := len(v.Generations) - 1; last > 0 && v.Newest().IsStop() {
		return &v.Generations[last-1]
	}
	return v.Newest()
}

// IsChecking reports whether we hold a share that waits for its doppelganger check.
func (v ValidatorShares) IsChecking() bool {
	return v.Current().Share != nil && v.Current().Doppelganger.State == DoppelgangerChecking
}

// CheckName tells the doppelganger check of a sharing from every other of its key. It is zero for a generated key.
func (s *CertifiedShare) CheckName() manifest.ImportName {
	if s.Generation == 0 || !s.Imported() {
		return s.ImportName()
	}
	return manifest.ImportName{Sharing: s.Digest()}
}
