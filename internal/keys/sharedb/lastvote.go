package sharedb

import (
	"math"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Some beacon nodes call a validator live in the epoch of the block that includes its vote. So the old client's last
// vote can show in the first epoch of a doppelganger check. That sighting only postpones the check by an epoch: a client
// that still runs shows again in the next.

// firstCheckedEpoch returns the epoch in which the check of an import with this low watermark begins.
func firstCheckedEpoch(low duty.Watermark) duty.Epoch {
	return max(low.Target, DoppelgangerEpochs) - DoppelgangerEpochs
}

// MayBeLastVote reports whether a sighting is in the first epoch of the check, and would be harmless even as a real vote
// of that epoch, since the import's low watermark covers it.
func (v ValidatorShares) MayBeLastVote(liveIn duty.Epoch) bool {
	imported := v.Latest(0)
	return imported != nil && liveIn == firstCheckedEpoch(imported.LowWatermark) && imported.LowWatermark.Source+1 >= liveIn
}

// CheckIsPostponed reports whether we have excused a sighting, and have seen no quiet epoch since.
func (v ValidatorShares) CheckIsPostponed() bool {
	imported := v.Latest(0)
	return imported != nil && v.Doppelganger == DoppelgangerCheck{DoppelgangerChecking, firstCheckedEpoch(imported.LowWatermark) + 1}
}

// Detection returns the check of a key that we have seen live. A vote from the committee's first epoch on may be its own,
// so after an excused sighting the check names that one, which cannot have been.
func (v ValidatorShares) Detection(liveIn duty.Epoch) DoppelgangerCheck {
	if v.CheckIsPostponed() && liveIn >= v.Latest(0).LowWatermark.Target {
		liveIn = v.Doppelganger.Epoch - 1
	}
	return DoppelgangerCheck{DoppelgangerDetected, liveIn}
}

// VerdictsToPass returns how many other members must have passed an import's check for ours to end. That is f+1 as a rule,
// of whom one is honest. But its node may be blind to a client that ours has seen. So an excused sighting yields only to a
// threshold, which signs with or without us. A vote that can only have been another client's yields to nobody.
func (v ValidatorShares) VerdictsToPass() int {
	newest, check := v.Newest(), v.Doppelganger
	detected := check.State == DoppelgangerDetected
	switch {
	case v.CheckIsPostponed() || detected && v.MayBeLastVote(check.Epoch):
		return newest.Members.Threshold()
	case detected && check.Epoch < newest.LowWatermark.Target:
		return math.MaxInt
	}
	return newest.Members.F() + 1
}
