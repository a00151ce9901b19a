package scenario

import (
	"cmp"
	"errors"
)

// Extras are the keys that ask for more than attestations and plain blocks. All are off by default.
// Each makes a run check one more kind of duty, or a fork. They are off so that a scenario that does not name them
// keeps its meaning and its cost; turn on those that yours is about. What they gain was not measured.
// journal/decisions/duties.md has their cost, and journal/decisions/gloas-in-the-lab.md those of Gloas.
type Extras struct {
	Aggregation     bool `yaml:"aggregation,omitempty"`      // about 16 members of each beacon committee owe an aggregate
	CommitteeLength int  `yaml:"committee_length,omitempty"` // others' validators fill beacon committees up to this
	// Our validators' positions among the 512. Each member owes a message in every slot, and one time in eight a
	// contribution.
	SyncCommittee    int `yaml:"sync_committee,omitempty"`
	SyncPeriodEpochs int `yaml:"sync_period_epochs,omitempty"` // how long a sync committee serves; 0: 256
	// A node pays itself, unless its operator named the fee recipient in this epoch or the two before.
	Preparation bool   `yaml:"preparation,omitempty"`
	Graffiti    string `yaml:"graffiti,omitempty"` // every operator is set up with it
	// Operators use a builder. In this share of the slots it bids most, if the proposer has registered. Under Gloas three
	// honest builders bid in those slots, and a node's own payload is worth 40% of a bid.
	BuilderShare float64 `yaml:"builder_share,omitempty"`
	Blobs        int     `yaml:"blobs,omitempty"` // in each block
	// The chain is at Electra until this measured epoch. If Gloas begins in the same epoch, nobody owes preferences or auths
	// for its first slot.
	FuluEpoch        int `yaml:"fulu_epoch,omitempty"`
	UnknownForkEpoch int `yaml:"unknown_fork_epoch,omitempty"` // measured epoch from which nothing may be signed

	Gloas `yaml:",inline"`
}

// HasExtras reports whether any of the keys is set.
func (x Extras) HasExtras() bool { return x != Extras{} }

func (x *Extras) fields() fields {
	return fields{
		"aggregation": &x.Aggregation, "committee_length": &x.CommitteeLength,
		"sync_committee": &x.SyncCommittee, "sync_period_epochs": &x.SyncPeriodEpochs,
		"preparation": &x.Preparation, "graffiti": &x.Graffiti, "builder_share": &x.BuilderShare, "blobs": &x.Blobs,
		"fulu_epoch": &x.FuluEpoch, "unknown_fork_epoch": &x.UnknownForkEpoch,
	}
}

func (s *Scenario) checkExtras() error {
	if (s.Aggregation || s.SyncCommittee > 0 || s.BuilderShare > 0) && s.DeadlineMS == s.SlotMS {
		return errors.New("aggregates and registrations are made between deadline_ms and the slot's end: lower deadline_ms")
	}
	if s.UnknownForkEpoch > 0 && s.UnknownForkEpoch <= s.FuluEpoch {
		return errors.New("the unknown fork follows Fulu: raise unknown_fork_epoch")
	}
	return cmp.Or(
		within("committee_length", s.CommitteeLength, 0, 2048),
		within("sync_committee", s.SyncCommittee, 0, 512),
		within("sync_period_epochs", s.SyncPeriodEpochs, 0, 256),
		within("the length of graffiti", len(s.Graffiti), 0, 32),
		within("builder_share", s.BuilderShare, 0, 1),
		within("blobs", s.Blobs, 0, 21),
		within("fulu_epoch", s.FuluEpoch, 0, maxSlots),
		within("unknown_fork_epoch", s.UnknownForkEpoch, 0, maxSlots),
		s.checkIzar(),
		s.checkHeze(),
		s.checkGloas(),
	)
}
