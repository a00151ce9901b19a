package operator

import (
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/node/profiles"
)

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
