package txmss

import "fmt"

// PossessionLeaf signs the key's one proof of possession.
const PossessionLeaf = 0

// Lane is a kind of duty that has one leaf in each period.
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

// PeriodLeaves is how many leaves a period has.
const PeriodLeaves = PeriodEpochs + uint32(lanes)

// LanePeriods is for how many periods a lane's leaf may be used, its own included.
const LanePeriods = 8

// IsLaneLeaf reports whether a leaf is of any lane.
func IsLaneLeaf(leaf uint32) bool {
	return leaf != PossessionLeaf && (leaf-1)%PeriodLeaves >= PeriodEpochs
}

// Layout lets time decide the leaf. A counter could not, since a restored disk rewinds it.
type Layout struct {
	Anchor uint64 // the epoch in which the first period begins
	Leaves uint32
}

// AttestationLeaf returns the leaf of an epoch's attestation.
func (l Layout) AttestationLeaf(epoch uint64) (uint32, error) {
	return l.leaf(epoch, (epoch-l.Anchor)%PeriodEpochs)
}

// LaneLeaf returns a lane's leaf in an epoch's period, and the epoch in whose first slot that leaf is born.
func (l Layout) LaneLeaf(lane Lane, epoch uint64) (leaf uint32, born uint64, err error) {
	if lane >= lanes {
		return 0, 0, fmt.Errorf("there is no lane %d", lane)
	}
	leaf, err = l.leaf(epoch, PeriodEpochs+uint64(lane))
	return leaf, epoch - (epoch-l.Anchor)%PeriodEpochs, err
}

// BornLeaf is a lane's leaf, and the epoch in whose first slot it is born.
type BornLeaf struct {
	Leaf uint32
	Born uint64
}

// LaneLeaves returns the leaves of a lane that may be used in an epoch, the newest first.
func (l Layout) LaneLeaves(lane Lane, epoch uint64) (leaves []BornLeaf, _ error) {
	leaf, born, err := l.LaneLeaf(lane, epoch)
	if err != nil {
		return nil, err
	}
	for back := range min(LanePeriods, (born-l.Anchor)/PeriodEpochs+1) {
		leaves = append(leaves, BornLeaf{leaf - uint32(back)*PeriodLeaves, born - back*PeriodEpochs})
	}
	return leaves, nil
}

func (l Layout) leaf(epoch, place uint64) (uint32, error) {
	if epoch < l.Anchor {
		return 0, fmt.Errorf("the key's leaves begin in epoch %d, after epoch %d", l.Anchor, epoch)
	}
	period := min((epoch-l.Anchor)/PeriodEpochs, uint64(l.Leaves)) // so that the product cannot wrap round
	leaf := PossessionLeaf + 1 + period*(PeriodEpochs+uint64(lanes)) + place
	if leaf >= uint64(l.Leaves) {
		return 0, fmt.Errorf("the key's %d leaves do not reach epoch %d", l.Leaves, epoch)
	}
	return uint32(leaf), nil
}
