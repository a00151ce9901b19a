package txmss

import (
	"errors"
	"fmt"
	"math"
)

// PossessionLeaf signs the key's one proof of possession.
const PossessionLeaf = 0

// Lane is a kind of duty that has leaves of its own in each period.
type Lane uint8

// The lanes, in the order of their leaves.
const (
	BlockLane Lane = iota
	EnvelopeLane
	PreferencesLane
	BuilderRequestLane
	lanes
)

// PeriodEpochs is the length of a period. Its leaves are one for each epoch's attestation, and then the lanes'.
const PeriodEpochs = 8

// LanePeriods is for how many periods a lane's leaf may be used, its own included.
const LanePeriods = 8

// Layout lets time decide the leaf. A counter could not, since a restored disk rewinds it.
type Layout struct {
	Anchor uint64 // the epoch in which the first period begins
	Leaves uint32
	Width  uint16 // how many leaves each lane has in a period. Zero means one
}

// WidthFor returns the Width for a validator that is due so many blocks in a period, on average.
// It leaves room for four standard deviations, and is 1 for every validator of Ethereum.
func WidthFor(blocks float64) uint16 {
	return uint16(min(max(blocks+4*math.Sqrt(blocks)+0.5, 1), math.MaxUint16))
}

func (l Layout) width() uint32 { return max(uint32(l.Width), 1) }

// PeriodLeaves returns how many leaves a period has.
func (l Layout) PeriodLeaves() uint32 { return PeriodEpochs + uint32(lanes)*l.width() }

// ErrOutsideLife says that a key has no leaves for an epoch.
var ErrOutsideLife = errors.New("there is no such leaf")

// End returns the first epoch after the key's last whole period.
func (l Layout) End() uint64 { return l.Anchor + uint64((l.Leaves-1)/l.PeriodLeaves())*PeriodEpochs }

// AttestationLeaf returns the leaf of an epoch's attestation.
func (l Layout) AttestationLeaf(epoch uint64) (uint32, error) {
	return l.leaf(epoch, (epoch-l.Anchor)%PeriodEpochs)
}

// LaneLeaf returns the last of a lane's leaves in an epoch's period, and the epoch in whose first slot those are born.
func (l Layout) LaneLeaf(lane Lane, epoch uint64) (leaf uint32, born uint64, err error) {
	if lane >= lanes {
		return 0, 0, fmt.Errorf("there is no lane %d", lane)
	}
	leaf, err = l.leaf(epoch, PeriodEpochs+uint64(lane+1)*uint64(l.width())-1)
	return leaf, epoch - (epoch-l.Anchor)%PeriodEpochs, err
}

// BornLeaf is a lane's leaf, and the epoch in whose first slot it is born.
type BornLeaf struct {
	Leaf uint32
	Born uint64
}

// LaneLeaves returns the leaves of a lane that may be used in an epoch, the newest period's first.
// turn says with which of each period's leaves to begin.
func (l Layout) LaneLeaves(lane Lane, epoch uint64, turn uint16) (leaves []BornLeaf, _ error) {
	last, born, err := l.LaneLeaf(lane, epoch)
	if err != nil {
		return nil, err
	}
	for back := range min(LanePeriods, (born-l.Anchor)/PeriodEpochs+1) {
		for i := range l.width() {
			leaf := last - uint32(back)*l.PeriodLeaves() - (uint32(turn)+i)%l.width()
			leaves = append(leaves, BornLeaf{leaf, born - back*PeriodEpochs})
		}
	}
	return leaves, nil
}

// leavesAtHand is how many newer leaves a lane must have, for a leaf to become a reserve.
const leavesAtHand = 6

// IsReserve reports whether a leaf is among its lane's oldest in an epoch. Those are kept for when the others are lost.
func (l Layout) IsReserve(leaf uint32, epoch uint64) bool {
	born := l.Anchor + uint64((leaf-PossessionLeaf-1)/l.PeriodLeaves())*PeriodEpochs
	return epoch >= born && (epoch-born)/PeriodEpochs*uint64(l.width()) >= leavesAtHand
}

// HasReserves reports whether a key is old enough for that.
func (l Layout) HasReserves(epoch uint64) bool { return l.IsReserve(PossessionLeaf+1, epoch) }

func (l Layout) leaf(epoch, place uint64) (uint32, error) {
	if epoch < l.Anchor {
		return 0, fmt.Errorf("%w: the key's leaves begin in epoch %d, after epoch %d", ErrOutsideLife, l.Anchor, epoch)
	}
	period := min((epoch-l.Anchor)/PeriodEpochs, uint64(l.Leaves)) // so that the product cannot wrap round
	leaf := PossessionLeaf + 1 + period*uint64(l.PeriodLeaves()) + place
	if leaf >= uint64(l.Leaves) {
		return 0, fmt.Errorf("%w: the key's %d leaves do not reach epoch %d", ErrOutsideLife, l.Leaves, epoch)
	}
	return uint32(leaf), nil
}
