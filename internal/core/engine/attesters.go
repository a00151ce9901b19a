package engine

import "github.com/splitkey/splitkey/internal/eth/duty"

// attesters is one slot's attestations, in the order of the node's list. A roster has two epochs of those, so each takes
// 12 bytes here, and not the 96 of a Duty: those of one beacon committee differ only in their validator.
type attesters struct {
	validators []duty.ValidatorIndex
	committee  []uint32    // of each validator: a place in committees
	committees []duty.Duty // with no validator
}

// bySlot sorts the attestations of a list by their slots. It leaves out any that lie outside a range of slots.
func bySlot(duties []duty.Duty, first, end duty.Slot) []attesters {
	isWanted := func(d *duty.Duty) bool { return d.Kind == duty.KindAttestation && d.Slot >= first && d.Slot < end }
	counts, slots := make([]int, end-first), make([]attesters, end-first)
	for i := range duties {
		if d := &duties[i]; isWanted(d) {
			counts[d.Slot-first]++
		}
	}
	for i, count := range counts {
		slots[i] = attesters{validators: make([]duty.ValidatorIndex, 0, count), committee: make([]uint32, 0, count)}
	}
	places := map[duty.Duty]uint32{}
	for _, d := range duties {
		if !isWanted(&d) {
			continue
		}
		a := &slots[d.Slot-first]
		a.validators, d.Validator = append(a.validators, d.Validator), 0
		place, known := places[d]
		if !known {
			place, a.committees = uint32(len(a.committees)), append(a.committees, d)
			places[d] = place
		}
		a.committee = append(a.committee, place)
	}
	return slots
}

func (a attesters) all(yield func(duty.Duty) bool) {
	for i, index := range a.validators {
		d := a.committees[a.committee[i]]
		if d.Validator = index; !yield(d) {
			return
		}
	}
}
