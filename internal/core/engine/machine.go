package engine

import (
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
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

// Instant is a reading of both clocks. If the two advance by different amounts, the wall clock was set.
type Instant struct {
	Wall time.Time
	Mono time.Duration // since any fixed moment, by a clock that is not slewed
}

// Event is something that happened.
type Event interface{ isEvent() }

type (
	// Tick says only that time has passed.
	Tick struct{}
	// Received is a frame from an authenticated peer.
	Received struct {
		From  cluster.OperatorID
		Frame []byte
	}
	// Head says that the beacon node has a slot's block.
	Head struct {
		Slot         duty.Slot
		OneOfSeveral bool // other nodes have a say in whether the slot has begun
	}
	// BeaconSlot answers an AskSlot, if the beacon node did.
	BeaconSlot struct {
		Slot   duty.Slot // of several nodes, the latest
		Spread duty.Slot // how far the earliest node is behind Slot
		Ask    AskSlot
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
	// Signed answers one or more Signs, in their order.
	Signed struct{ Results []slashing.SignResult }
	// Reseat replaces the Config's Cluster: seats have come, gone, or been given a signing limit.
	Reseat struct{ Cluster *cluster.Cluster }
	// Vouch says that a person vouches for the disk.
	Vouch struct{}
)

func (Tick) isEvent()       {}
func (Received) isEvent()   {}
func (Head) isEvent()       {}
func (BeaconSlot) isEvent() {}
func (Duties) isEvent()     {}
func (Fetched) isEvent()    {}
func (Signed) isEvent()     {}
func (Combined) isEvent()   {}
func (Reseat) isEvent()     {}
func (Vouch) isEvent()      {}

// Action is something for the driver to do, without making the machine wait.
type Action interface{ isAction() }

type (
	// Send is a frame for a peer. It may be lost.
	Send struct {
		To    cluster.OperatorID
		Frame []byte
	}
	// Fetch asks the beacon node for a value.
	Fetch struct{ Query duty.Query }
	// AskSlot asks the beacon node which slot its own clock shows.
	AskSlot struct{ At time.Duration } // on the monotonic clock
	// Sign asks the signer for partials.
	Sign struct{ Requests []slashing.SignRequest }
	// Submit hands a signature to the beacon node.
	Submit struct{ duty.Signed }
	// Subscribe tells the beacon node that a validator will aggregate, so that it gathers that committee's votes.
	Subscribe struct{ Duty duty.Duty }
	// ExpectBlocks names the only peers that have a reason to send a large frame, until the next one.
	ExpectBlocks struct{ From []cluster.OperatorID }
	// Settled has the traces of duties that are over, in the order of their slots. The driver may keep the slice.
	Settled struct{ Traces []DutyTrace }
	// Caught says that a peer has provably lied, in one of a pool's duties or in a step towards one.
	Caught struct {
		Peer cluster.OperatorID
		Pool [32]byte
		Slot duty.Slot
	}
	// Notice is something that a person should know.
	Notice struct {
		Level slog.Level
		Text  string
	}
)

func (Send) isAction()         {}
func (Fetch) isAction()        {}
func (AskSlot) isAction()      {}
func (Sign) isAction()         {}
func (Combine) isAction()      {}
func (Submit) isAction()       {}
func (Subscribe) isAction()    {}
func (ExpectBlocks) isAction() {}
func (Settled) isAction()      {}
func (Caught) isAction()       {}
func (Notice) isAction()       {}
