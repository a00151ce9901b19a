package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	contracts "github.com/splitkey/splitkey/internal/eth/request"
)

// This file has the calendar and the storage of EIP-8483's contract.

// registrationQueue is that contract's place in queueRules.
const registrationQueue = 2

// Calendar says in which slots blocks take requests from the registration contract. The zero value is for all.
type Calendar struct {
	Heze   duty.Slot   // until then requests only wait
	Closes duty.Slot   // from then on they revert, and those that wait stay (EIP-8588). Zero is never
	Forks  []duty.Slot // of those that have a half in the execution layer, in order
}

func (c Calendar) isClosedIn(s duty.Slot) bool { return c.Closes != 0 && s >= c.Closes }

func (c Calendar) dequeuesIn(s duty.Slot) bool { return s >= c.Heze && !c.isClosedIn(s) }

// SetCalendar holds for the coming blocks.
func (l *Ledger) SetCalendar(c Calendar) {
	defer l.enter()()
	l.calendar = c
}

// SetCode says whether there is a contract at an address, in every block. Only ours and Ethereum's do anything.
func (l *Ledger) SetCode(address duty.Address, isDeployed bool) {
	defer l.enter()()
	for _, b := range l.byHash {
		b.state.deployed[address] = isDeployed
	}
}

// readStorage does what execution.StorageReader does in the place of a contract for requests, and runs no other override.
func (r *request) readStorage(in *block, message execution.Message) (data, error) {
	var overrides map[duty.Address]struct{ Code data }
	if err := r.read(new(any), new(any), &overrides); err != nil {
		return nil, err
	}
	if len(message.Data) != 3*32 || !bytes.Equal(overrides[message.To].Code, execution.StorageReader) {
		return nil, errors.New("the twin cannot run that code")
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(message.Data[32*i+24:]) }
	if number(1) > execution.SlotsAtOnce {
		return nil, errors.New("out of gas")
	}
	var answer data
	for i := range number(1) {
		word := in.queues.stored(message.To, number(0)+i*number(2))
		answer = append(answer, word[:]...)
	}
	return answer, nil
}

// stored returns a slot of a contract for requests. Those of requests that were handed on read as zero, as does the excess.
func (q queues) stored(contract duty.Address, slot uint64) (word duty.Root) {
	queue, slots := q[registrationQueue], uint64(contracts.QueuedSlots)
	for i, paid := range contracts.PaidQueues {
		if paid.Contract == contract {
			queue, slots = q[i], paid.Slots()
		}
	}
	if slot < contracts.QueueHeaderSlots {
		return contracts.Queue{IsClosed: queue.isClosed, Head: queue.head, Tail: queue.head + uint64(len(queue.waiting))}.Header()[slot]
	}
	place, part := (slot-contracts.QueueHeaderSlots)/slots-queue.head, (slot-contracts.QueueHeaderSlots)%slots
	if place >= uint64(len(queue.waiting)) {
		return word
	}
	request := queue.waiting[place]
	if part > 0 {
		copy(word[:], request.Data[32*(part-1):])
		return word
	}
	if contract == contracts.Registrations {
		copy(word[:2], request.Data[atIzarBytes:])
	}
	copy(word[12:], request.Sender[:])
	return word
}
