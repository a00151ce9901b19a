package slashing

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Why a duty was not signed, beside the guard's reasons.
var (
	ErrLate  = errors.New("it is outside its slot's signing window")
	ErrEarly = fmt.Errorf("%w, which has not begun", ErrLate)
	ErrStore = errors.New("the slashing store could not be written")
)

// SignRequest asks for a partial signature on one message for one duty.
type SignRequest struct {
	Duty    duty.Duty
	Message duty.Message
	Opening *Opening // under Izar, and otherwise nil

	// recorded is set in the request that a SignResult carries, once the guard has recorded the message.
	// That request may be made again, although the store now rules out every other.
	recorded statement
}

type statement struct {
	by      *cluster.Validator
	message duty.Message
}

// SignResult is a partial signature, or why there is none.
type SignResult struct {
	SignRequest
	Partial tbls.Point
	// LeafPartial takes the place of Partial under Izar.
	LeafPartial []byte
	Err         error

	// What the partial is on, and by. The schedule of forks or our seats may have changed since the request.
	SigningRoot duty.Root
	Sharing     *cluster.Validator
}

// Shares holds an operator's share for each generation of each validator.
type Shares map[cluster.GenerationID]*tbls.SecretKey

// Keyring is an operator's shares, in any form.
type Keyring interface {
	// ByPlace returns the share of each of a cluster's Validators, or nil.
	ByPlace(*cluster.Cluster) SharesByPlace
}

// SharesByPlace is the Keyring of one cluster. A map would take twelve times the memory.
type SharesByPlace []*tbls.SecretKey

// ByPlace implements Keyring.
func (s SharesByPlace) ByPlace(*cluster.Cluster) SharesByPlace { return s }

// ByPlace implements Keyring.
func (s Shares) ByPlace(c *cluster.Cluster) SharesByPlace {
	shares := make(SharesByPlace, len(c.Validators()))
	for place, v := range c.Validators() {
		shares[place] = s[v.GenerationID()]
	}
	return shares
}

type keyring struct {
	cluster *cluster.Cluster
	shares  SharesByPlace
}

// Signer is the only code that signs duties with an operator's shares. The Signer takes nobody's word that a message is safe.
// It asks the guard, records the message, fsyncs the slashing store, looks at the clock, and only then signs.
// Sign serves one caller at a time.
type Signer struct {
	keyring atomic.Pointer[keyring]
	guard   *Guard
	chain   *duty.Chain
	now     func() time.Time
	digests map[duty.Kind]lastDigest
	noTable bool

	leafKeys LeafKeys
}

// NewSigner returns a signer for the validators of a cluster.
func NewSigner(c *cluster.Cluster, shares Keyring, guard *Guard, chain *duty.Chain, now func() time.Time) *Signer {
	s := &Signer{guard: guard, chain: chain, now: now, digests: map[duty.Kind]lastDigest{}}
	s.Reseat(c, shares)
	return s
}

// Reseat replaces the validators and shares, from the next Sign on. It may be called at any time.
func (s *Signer) Reseat(c *cluster.Cluster, shares Keyring) {
	s.keyring.Store(&keyring{c, shares.ByPlace(c)})
}

// find returns the generation that signs a duty, and our share of that generation, or nil.
func (k *keyring) find(c *duty.Chain, d duty.Duty) (*cluster.Validator, *tbls.SecretKey) {
	v := k.cluster.During(d.Validator, c.EpochOf(d.Slot))
	if v == nil {
		return nil, nil
	}
	return v, k.shares[v.Place()]
}

// Sign answers each request, in order, with one fsync for all of them.
func (s *Signer) Sign(requests []SignRequest) []SignResult {
	results, keys := make([]SignResult, len(requests)), s.keyring.Load()
	for i, r := range requests {
		results[i].Err = s.record(keys, &r)
		results[i].SignRequest = r
	}
	stored := s.Commit()

	var batch partialBatch
	s.forgetRoots()
	for i := range results {
		r := &results[i]
		switch {
		case r.Err != nil:
		case stored != nil:
			r.Err = stored
		default:
			if r.Err = s.inTime(r.Duty); r.Err != nil { // the fsync may have taken any time
				continue
			}
			sharing, share := keys.find(s.chain, r.Duty)
			if r.Opening != nil {
				s.signAtLeaf(sharing, r)
				continue
			}
			batch.add(&r.Partial, share, s.digest(r.SignRequest))
			r.SigningRoot, r.Sharing = s.digests[r.Duty.Kind].root, sharing
		}
	}
	batch.sign()
	return results
}

func (s *Signer) record(keys *keyring, r *SignRequest) error {
	v, share := keys.find(s.chain, r.Duty)
	if share == nil {
		return fmt.Errorf("no share of validator %d for slot %d", r.Duty.Validator, r.Duty.Slot)
	}
	if err := r.Message.Check(s.chain, r.Duty); err != nil {
		return err
	}
	if err := s.chain.CheckFork(max(s.chain.EpochOf(r.Duty.Slot), r.Message.SignedIn(s.chain))); err != nil {
		return err
	}
	if err := s.inTime(r.Duty); err != nil {
		return err
	}
	if err := s.checkScheme(r); err != nil {
		return err
	}
	if asked := (statement{v, r.Message}); r.recorded != asked {
		if err := s.guard.Record(v, r.Duty.Slot, r.Message); err != nil {
			return err
		}
		r.recorded = asked
	}
	if r.Opening != nil {
		return s.guard.RecordUse(v, r.Duty.Slot, r.Duty.Kind, r.Opening)
	}
	return nil
}

func (s *Signer) inTime(d duty.Duty) error {
	switch now := s.now(); {
	case now.Before(s.chain.Start(d.Slot)):
		return ErrEarly
	case !s.chain.InWindow(d.Kind, d.Slot, now) || !s.guard.Open(d.Slot):
		return ErrLate
	}
	return nil
}

// Commit makes the plans that the guard has staged durable. It may be called at any time.
func (s *Signer) Commit() error {
	if err := s.guard.Commit(); err != nil {
		return fmt.Errorf("%w: %w", ErrStore, err)
	}
	return nil
}
