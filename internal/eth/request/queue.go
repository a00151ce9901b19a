package request

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the storage of EIP-8483's contract. It queues requests from its deployment on, and hands them to the beacon
// chain from Heze on. EIP-8588 closes it some days before Izar: a request then reverts, and one that is still queued is lost.

const (
	// QueueHeaderSlots come first: the inhibitor, an unused slot, and the queue's head and tail.
	QueueHeaderSlots = 4
	// QueuedSlots is how many slots a request takes. The first has its sender.
	QueuedSlots = 5
	// DequeuedPerBlock is the most that a block takes from the queue.
	DequeuedPerBlock = 1024

	// longestQueue is far more than a chain's gas could buy.
	longestQueue = 1 << 26
)

var inhibitor = duty.Root(bytes.Repeat([]byte{0xff}, 32))

// Queue is the contract's header. The requests from Head until just before Tail wait.
type Queue struct {
	IsClosed   bool
	Head, Tail uint64
}

// ParseQueue reads the contract's first slots.
func ParseQueue(header [QueueHeaderSlots]duty.Root) (Queue, error) {
	q := Queue{header[0] == inhibitor, binary.BigEndian.Uint64(header[2][24:]), binary.BigEndian.Uint64(header[3][24:])}
	if q.Header() != header || q.Head > q.Tail || q.Tail > longestQueue {
		return Queue{}, errors.New("the registration contract's storage is not as EIP-8483 has it")
	}
	return q, nil
}

// Header is the inverse of ParseQueue.
func (q Queue) Header() (header [QueueHeaderSlots]duty.Root) {
	if q.IsClosed {
		header[0] = inhibitor
	}
	binary.BigEndian.PutUint64(header[2][24:], q.Head)
	binary.BigEndian.PutUint64(header[3][24:], q.Tail)
	return header
}

// FirstSlotOf returns where the request with a number is stored.
func FirstSlotOf(number uint64) uint64 { return QueueHeaderSlots + QueuedSlots*number }

// Queued is a request as the contract holds it.
type Queued struct {
	Sender    duty.Address
	Validator Name
	Data      [80]byte // a leanXMSS key and a VRF root; or 32 zeros and a target's name
	CapEther  uint16
}

// SenderIn reads a request's first slot.
func SenderIn(slot duty.Root) duty.Address { return duty.Address(slot[12:]) }

// ParseQueued reads a request's slots.
func ParseQueued(slots [QueuedSlots]duty.Root) Queued {
	rest := slices.Concat(slots[1][:], slots[2][:], slots[3][:], slots[4][:])
	return Queued{SenderIn(slots[0]), Name(rest), [80]byte(rest[len(Name{}):]), binary.BigEndian.Uint16(slots[0][:])}
}

// Target returns the validator that a request has cross the fork: its own, unless it is a consolidation.
func (q Queued) Target() (_ Name, consolidates bool) {
	if duty.Root(q.Data[:]) == (duty.Root{}) {
		return Name(q.Data[32:]), true
	}
	return q.Validator, false
}
