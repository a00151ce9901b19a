package poolstate

import "errors"

// Reason says why a record is void. The error of a void record wraps at most one, which errors.Is finds.
type Reason string

func (r Reason) Error() string { return string(r) }

// The header alone shows these.
const (
	ErrStranger      Reason = "neither the hot key nor a guardian key has sealed it"
	ErrTooLarge      Reason = "it is larger than a record of its sealer may be"
	ErrOverAllowance Reason = "the hot key has used up its allowance: name a new one with `splitkey pool hot-key`"
	ErrCopy          Reason = "it is a copy of a record that has counted"
)

// These need the body.
const (
	ErrUnreadable    Reason = "its body is no entry"
	ErrNoNotice      Reason = "a guardian key can seal only a new hot key, a cancellation or a revocation"
	ErrExpired       Reason = "it has expired"
	ErrFarExpiry     Reason = "its expiry lies too far ahead"
	ErrNotMandated   Reason = "it is no mandate of the pool's guardian"
	ErrStale         Reason = "the pool has carried out another mandate since this one was drafted: draft it again"
	ErrOldHotKey     Reason = "the guardian has named a later hot key"
	ErrUntimely      Reason = "the time that it names does not suit its block"
	ErrNotWaiting    Reason = "no such mandate waits for its second record"
	ErrCancelled     Reason = "the guardian has cancelled it"
	ErrNotRipe       Reason = "its delay has not ended"
	ErrOpened        Reason = "the pool has no migration to end"
	ErrLaneUsed      Reason = "the pool's lane has an opening that does not fit our copy of its witnesses' log, so THE POOL MAY HAVE MIGRATED BEFORE"
	ErrLaneClosed    Reason = "the pool's log is not on the chain yet: run `splitkey pool migrate`"
	ErrNoOpenMove    Reason = "no mandate for it is open"
	ErrBadProof      Reason = "its proof is not by the validators' keys, or is for other switches or mandates"
	ErrNoRule        Reason = "the guardian has signed no auto-replace policy, or it has ended"
	ErrMandateOpen   Reason = "a mandate of the guardian is open for it"
	ErrReplacedOften Reason = "the auto-replace policy has filled as many of its seats as it may, until a mandate names its members again"
	ErrRefused       Reason = "it breaks a rule of the pool"

	ErrNoDelegation Reason = "the key has no delegation, or the guardian has revoked it"
	ErrNotDelegated Reason = "the delegation does not allow it"
)

// ReasonOf returns the Reason in the error of a void record, or ErrRefused if that has only its own words.
func ReasonOf(void error) Reason {
	if reason, found := errors.AsType[Reason](void); found {
		return reason
	}
	return ErrRefused
}

// These stop the fold. Each is a lack of the reader's own, so it must not pass over the record.
var (
	ErrVersion   = errors.New("the pool's log has risen to a version that this build cannot read: upgrade Splitkey")
	ErrOldLog    = errors.New("the pool's records on the chain do not follow our copy of its witnesses' log")
	ErrNoGenesis = errors.New("the pool's log goes on after genesis, and the genesis time is not confirmed")
	ErrDamaged   = errors.New("our file of the pool's validators is damaged, so we fold its log again")
	ErrNoBody    = errors.New("the record's body is missing, or is not the one that its header names")
)
