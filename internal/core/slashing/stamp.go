package slashing

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// PlanDigest stands for the last plan of our own for every key in a store. It covers no signature and no adopted plan.
type PlanDigest [32]byte

// Stamper keeps a store's PlanDigest off the disk, so that a later start can tell whether its disk has every plan.
type Stamper interface {
	// Stamp is called before plans are written, and none is if it fails.
	// standsStill says that the last plan's source is older than a chain with finality would name.
	Stamp(digest PlanDigest, standsStill bool) error
	// MayPlan reports whether Stamp can be expected to succeed. It must not wait.
	MayPlan() bool
	// Revoke says that no plan up to an epoch shows a pass of the start check to a later start. It must not wait.
	Revoke(through duty.Epoch)
}

// stamping is a store's running digest. The store's memory lock guards it.
//
// The digest is the exclusive or of one hash for each plan, so a new plan costs two hashes, however many keys there are.
// A beacon node chooses the plans, and could make such a sum come out as an older one. So the hashes have a secret key.
// The sum begins with that key's own hash, so that two operators' stores differ even if neither has a plan.
type stamping struct {
	stamper     Stamper // nil if nobody keeps stamps
	key         [32]byte
	digest      PlanDigest
	standsStill bool
}

func (s *stamping) toggle(e *entry) {
	if !e.plan.written {
		return
	}
	b := append(append(make([]byte, 0, 128), s.key[:]...), e.validator[:]...)
	b = order.AppendUint32(append(b, e.plan.state()), e.plan.generation)
	b = order.AppendUint64(order.AppendUint64(b, uint64(e.plan.Slot)), uint64(e.plan.Source))
	hash := sha256.Sum256(b)
	subtle.XORBytes(s.digest[:], s.digest[:], hash[:])
}

// NoPlans returns the digest of a store that has no plan.
func NoPlans(key [32]byte) PlanDigest { return sha256.Sum256(key[:]) }

// StampWith has each later Commit of a plan tell a stamper first. It returns the digest of the plans that Open found.
// Call it before any plan is staged.
func (s *Store) StampWith(stamper Stamper, key [32]byte) PlanDigest {
	s.writer.Lock()
	defer s.writer.Unlock()
	s.memory.Lock()
	defer s.memory.Unlock()
	s.stamping = stamping{stamper: stamper, key: key, digest: NoPlans(key)}
	for i := range s.table.entries {
		s.stamping.toggle(&s.table.entries[i])
	}
	s.stamped = s.stamping.digest
	return s.stamped
}

// stagePlan stages an entry with a plan of our own, unless that plan could not be stamped.
func (s *Store) stagePlan(e entry, standsStill bool) bool {
	s.memory.Lock()
	defer s.memory.Unlock()
	if s.stamping.stamper != nil {
		if !s.stamping.stamper.MayPlan() {
			return false
		}
		old := s.table.find(e.validator)
		s.stamping.toggle(&old)
		s.stamping.toggle(&e)
		s.stamping.standsStill = standsStill
	}
	s.stageLocked(e)
	return true
}

// CanStamp reports whether a plan could be stamped now. No plan is written otherwise.
func (g *Guard) CanStamp() bool {
	g.store.memory.Lock()
	defer g.store.memory.Unlock()
	return g.store.stamping.stamper == nil || g.store.stamping.stamper.MayPlan()
}

// stampAndWrite tells the stamper of any new plan before write can put it on the disk. In the other order, a kill could
// leave a disk with a plan that the stamp lacks. An older disk would then be proven, and plan that epoch again.
func (s *Store) stampAndWrite(due stamping, write func() error) error {
	if due.digest != s.stamped {
		if err := due.stamper.Stamp(due.digest, due.standsStill); err != nil {
			return err
		}
		s.stamped = due.digest
	}
	return write()
}
