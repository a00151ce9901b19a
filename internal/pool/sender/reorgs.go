package sender

import (
	"context"
	"time"
)

// reorgGrace is for how many slots a command expects the records back that a reorg has dropped. Nodes keep their
// transactions as a rule, and the wallet offers its own again within three blocks.
const reorgGrace = 6

// reorgs is what a sender remembers of the heads that it has seen.
type reorgs struct {
	mostRecords uint64
	shorterAt   time.Time // since when the head has had fewer, or zero
}

// awaitsDropped reports whether a reorg has just dropped records that may come back. No job may be judged by such a head.
func (s *Sender) awaitsDropped() bool {
	head := s.Log.Head()
	if s.reorgs.shorterAt.IsZero() {
		s.reorgs.shorterAt = time.Now()
	}
	if head.Records >= s.reorgs.mostRecords || time.Since(s.reorgs.shorterAt) > reorgGrace*s.slotLength() {
		s.reorgs = reorgs{mostRecords: head.Records}
	}
	return !s.reorgs.shorterAt.IsZero()
}

// Refresh is Sync for a command that has planned already. After a reorg it waits for the dropped records, and sends its own again.
func (s *Sender) Refresh(ctx context.Context) error {
	s.awaitsDropped() // notes the head by which the command has gone so far
	if err := s.Sync(ctx); err != nil || !s.awaitsDropped() {
		return err
	}
	return s.Land(ctx)
}
