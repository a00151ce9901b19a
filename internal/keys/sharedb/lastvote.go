package sharedb

import "github.com/splitkey/splitkey/internal/eth/duty"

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
// No other member's verdict ends such a check: its node may be blind to a client that ours has seen.
func (v ValidatorShares) CheckIsPostponed() bool {
	imported := v.Latest(0)
	return imported != nil && v.Doppelganger == DoppelgangerCheck{DoppelgangerChecking, firstCheckedEpoch(imported.LowWatermark) + 1}
}
