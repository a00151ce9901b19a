package request

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// PaidQueue is the storage of EIP-7002's contract, or of EIP-7251's. After QueueHeaderSlots, each request has a slot
// for its sender, and then its call's data.
type PaidQueue struct {
	Contract duty.Address
	Bytes    int    // of a call's data
	PerBlock uint64 // the most that a block takes
}

// PaidQueues has both contracts, in the order in which the beacon chain takes their requests.
var PaidQueues = []PaidQueue{{Withdrawals, len(Name{}) + 8, 16}, {Consolidations, 2 * len(Name{}), 2}}

// longestPaidQueue is far more than all ether could buy, since each request raises the fee by 6%.
const longestPaidQueue = 1 << 14

// Sent is a call, with its sender.
type Sent struct {
	anchor.Call
	From duty.Address
}

// Slots is how many slots a request takes.
func (q PaidQueue) Slots() uint64 { return 1 + uint64(q.Bytes+31)/32 }

// Waiting returns the first slot of the requests that wait, and their number.
func (q PaidQueue) Waiting(header [QueueHeaderSlots]duty.Root) (first, count uint64, _ error) {
	head, tail := binary.BigEndian.Uint64(header[2][24:]), binary.BigEndian.Uint64(header[3][24:])
	if head > tail || tail-head > longestPaidQueue {
		return 0, 0, errors.New("the contract's storage is not as EIP-7002 and EIP-7251 have it")
	}
	return QueueHeaderSlots + head*q.Slots(), tail - head, nil
}

// Parse reads the slots of some requests.
func (q PaidQueue) Parse(slots []duty.Root) (all []Sent) {
	for own := range slices.Chunk(slots, int(q.Slots())) {
		var data []byte
		for _, slot := range own[1:] {
			data = append(data, slot[:]...)
		}
		all = append(all, Sent{anchor.Call{To: q.Contract, Data: data[:q.Bytes]}, SenderIn(own[0])})
	}
	return all
}
