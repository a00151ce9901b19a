package monitor

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file is about the validators that the chain shows as exited or slashed. We keep their shares.
// They need us only while they have a seat in a sync committee.

// NoteStatuses takes what the chain says of our validators, other than that they are active.
func (s *Snapshot) NoteStatuses(statuses map[duty.ValidatorIndex]beacon.ValidatorStatus) {
	s.statuses, s.Ended, s.Slashed = statuses, 0, nil
	if s.Cluster == nil {
		return
	}
	for index, status := range statuses {
		if s.hasEnded(index) && s.Cluster.During(index, s.epoch()) != nil {
			s.Ended++
			if status.Slashed() {
				s.Slashed = append(s.Slashed, index)
			}
		}
	}
	slices.Sort(s.Slashed)
}

func (s Snapshot) hasEnded(index duty.ValidatorIndex) bool { return s.statuses[index].Ended() }

func slashed(r *review) []Concern {
	const fix = "Tell the pool at once, and keep this folder and its log as they are. " +
		"Until the second signer is found, other keys may be at risk."
	var indices []string
	for _, index := range r.Slashed {
		indices = append(indices, fmt.Sprint("index ", index))
	}
	return when(len(indices) > 0, fix, "%s SLASHED: %s", counted(len(indices), "validator is", "validators are"), firstFew(indices))
}
