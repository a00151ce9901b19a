package poollog

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Rescue returns a takeover that drops no entry, with no signatures yet. It gives a pool that has lost its witnesses
// others, who can sign the end of its log.
func (s *State) Rescue(number Moment, hotKey manifest.Key, witnesses []cluster.OperatorID) *Decided {
	takeover := &Takeover{Number: max(number, s.Takeover+1), KeptHeight: s.Height, Kept: s.Entry, HotKey: hotKey, Witnesses: witnesses}
	return takeover.entry(s.Pool)
}

func (t *Takeover) entry(pool manifest.Digest) *Decided {
	m := &Mandate{Pool: pool, Previous: t.Kept, Order: Order{Takeover: t}}
	return &Decided{Entry: Entry{Height: t.KeptHeight + 1, Previous: t.Kept, Change: Change{Mandate: m}}}
}

// CheckRescue fails unless an entry is a rescue that follows the state, with the guardian's signatures. It checks no vote.
func (s *State) CheckRescue(d *Decided) error {
	if _, err := s.Next(&d.Entry); err != nil {
		return err
	}
	if t := d.Takeover(); t == nil || d.Digest() != s.Rescue(t.Number, t.HotKey, t.Witnesses).Digest() {
		return errors.New("that entry does more than to replace the witnesses")
	}
	return nil
}
