package operator

import (
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/profiles"
)

// fellowsLackFork reports whether none of our committees could sign under a fork of that epoch.
func (o *operator) fellowsLackFork(epoch duty.Epoch) bool {
	seats := o.driver.InService()
	return seats != nil && o.profiles.AllLackFork(seats.CommitteesOf(o.record.ID), epoch)
}

// fellowsDateFork reports whether each of our committees could sign under a fork of that epoch.
func (o *operator) fellowsDateFork(epoch duty.Epoch) bool {
	seats := o.driver.InService()
	return seats != nil && o.profiles.AllDateFork(seats.CommitteesOf(o.record.ID), epoch)
}

// profile is what our peers learn of this build and its settings.
func (c Config) profile() profiles.Profile {
	return profiles.Profile{
		Release:           buildinfo.Version(),
		DeadlineMS:        uint32(c.Deadline.Milliseconds()),
		AttestationWaitMS: uint32(c.AttestationWait.Milliseconds()),
		MaxClockSkewMS:    uint32(c.MaxClockSkew.Milliseconds()),
		BeaconNodes:       uint32(len(c.Beacon)),
	}
}
