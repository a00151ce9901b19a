package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Machine is what a driver runs: the operator with real clocks and sockets, or a simulation.
type Machine interface {
	// Step takes one event and returns what to do about it. The slice is valid until the next Step.
	Step(now Instant, event Event) []Action
	// Wake returns the wall time at which a Tick is due, if no other event comes first.
	Wake() time.Time
}

// Instant is a reading of the wall clock and the monotonic clock.
type Instant = recovery.Instant

// Event is something that happened.
type Event interface{ IsEvent() }

type (
	// Tick says only that time has passed.
	Tick struct{}
	// Received is a frame from an authenticated peer.
	Received struct {
		From  cluster.OperatorID
		Frame []byte
	}
	// Head names the beacon node's head block.
	Head heads.Head
	// PayloadStatus says whether the beacon node has the payload of its head block.
	PayloadStatus struct {
		Block   duty.Root
		Present bool
	}
	// ClocksRead answers a ReadClocks, even if no beacon node did.
	ClocksRead struct {
		Began    time.Duration // when the nodes were asked, on the monotonic clock
		Readings []recovery.Reading
		InSync   bool // one of the nodes is in sync, and not optimistic
	}
	// PlansSaved answers a SavePlans.
	PlansSaved struct {
		SavePlans
		Err error
	}
	// ExpectHandovers says that a pool has asked for handovers. It comes before that request's SetSigningLimit events.
	ExpectHandovers struct{}

	// CheckSigningLimit asks whether a SetSigningLimit would succeed, and changes nothing.
	CheckSigningLimit SetSigningLimit

	// SetSigningLimit ends a generation at exactly Limit, for a handover. The engine gives a LimitAnswer.
	SetSigningLimit struct {
		Validator *cluster.Validator
		Limit     duty.Watermark
	}
	// Duties replaces an epoch's duties of one kind.
	Duties struct {
		Kind   duty.Kind
		Epoch  duty.Epoch
		Duties []duty.Duty
	}
	// Fetched answers a Fetch.
	Fetched struct {
		Query duty.Query
		Value duty.Value
		Err   error
	}
	// Refused says that our node has not imported a block or an envelope that we submitted.
	Refused struct{ Duty duty.Duty }
	// Signed answers one or more Signs, in their order.
	Signed struct{ Results []slashing.SignResult }
	// Reseat replaces the Config's Cluster: seats have come, gone, or been given a signing limit.
	Reseat struct{ Cluster *cluster.Cluster }
	// Reconfigure replaces the Config's settings. They take effect with the next slot, so no duty sees them change.
	Reconfigure struct {
		AttestationWait time.Duration
		Preferences     duty.Preferences
	}
	// Vouch says that a person vouches for the disk.
	Vouch struct{}
	// Viewed is our view of a pool's log for a start, and who shares it.
	Viewed struct{ recovery.View }
	// OldReaders says how far v0.3.1 can read a pool's final log. Until it has come, we promise nothing that they could break.
	OldReaders struct {
		Pool [32]byte
		slashing.OldReaders
	}
	// Proved is what the stamps off the disk say of a start.
	Proved struct{ recovery.Proof }
)

func (Refused) IsEvent()           {}
func (Proved) IsEvent()            {}
func (OldReaders) IsEvent()        {}
func (Viewed) IsEvent()            {}
func (Tick) IsEvent()              {}
func (Received) IsEvent()          {}
func (Head) IsEvent()              {}
func (PayloadStatus) IsEvent()     {}
func (ClocksRead) IsEvent()        {}
func (PlansSaved) IsEvent()        {}
func (ExpectHandovers) IsEvent()   {}
func (SetSigningLimit) IsEvent()   {}
func (CheckSigningLimit) IsEvent() {}
func (Duties) IsEvent()            {}
func (Fetched) IsEvent()           {}
func (Signed) IsEvent()            {}
func (Reseat) IsEvent()            {}
func (Reconfigure) IsEvent()       {}
func (Vouch) IsEvent()             {}

// Action is something for the driver to do, without making the machine wait.
type Action = instance.Action

// These are the actions that any of the engine's machines may ask for. Each machine's package has those of its own.
type (
	Send   = instance.Send
	Caught = instance.Caught
	Notice = instance.Notice
)

type (
	// Fetch asks the beacon node for a value.
	Fetch struct{ Query duty.Query }
	// ReadClocks asks every beacon node what time it is, and whether it is in sync.
	ReadClocks struct{}
	// SavePlans asks for the slashing store to be committed, as a Sign does.
	SavePlans struct{ Number uint64 }
	// SaveAhead asks for such a commit too, for the records of the slot's attestations. It needs no answer.
	SaveAhead struct{}
	// LimitAnswer answers the SetSigningLimit or CheckSigningLimit of the same Step.
	LimitAnswer struct {
		Err error
	}
	// Sign asks the signer for partials.
	Sign struct {
		Requests []slashing.SignRequest
		// Slack is how many more of the committee may fail before the duty does. A signer with a backlog takes the least first.
		Slack int
	}
	// Submit hands a signature to the beacon node.
	Submit struct{ duty.Signed }
	// Subscribe tells the beacon node that a validator may aggregate, so that it gathers that committee's votes.
	Subscribe struct{ Duty duty.Duty }
	// Settled has the traces of duties that are over, in the order of their slots. The driver may keep the slice.
	Settled struct{ Traces []DutyTrace }
)

func (Fetch) IsAction()       {}
func (ReadClocks) IsAction()  {}
func (SavePlans) IsAction()   {}
func (SaveAhead) IsAction()   {}
func (LimitAnswer) IsAction() {}
func (Sign) IsAction()        {}
func (Submit) IsAction()      {}
func (Subscribe) IsAction()   {}
func (Settled) IsAction()     {}
