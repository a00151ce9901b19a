// Package signer is the only holder of shares. It checks the slashing store, records,
// fsyncs, looks at the clock, and only then signs. It takes nobody's word that a message is safe.
package signer

import (
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/slashing"
)

// Why a duty was not signed, beside the guard's reasons.
var (
	ErrLate  = errors.New("it is outside its slot's signing window")
	ErrStore = errors.New("the slashing store could not be written")
)

// Request asks for a partial signature on one message for one duty.
type Request struct {
	Duty    duty.Duty
	Message duty.Message
}

// Result is a partial signature, or why there is none.
type Result struct {
	Request
	Partial bls.Point
	Err     error
}

// Signer signs for one operator. It serves one caller at a time.
type Signer struct {
	cluster *cluster.Cluster
	shares  keystore.Shares
	guard   *slashing.Guard
	chain   *duty.Chain
	now     func() time.Time
	digests map[duty.Kind]lastDigest
}

// New returns a signer for the validators of a cluster.
func New(c *cluster.Cluster, shares keystore.Shares, guard *slashing.Guard, chain *duty.Chain, now func() time.Time) *Signer {
	return &Signer{cluster: c, shares: shares, guard: guard, chain: chain, now: now, digests: map[duty.Kind]lastDigest{}}
}

// Sign answers each request, in order, with one fsync for all of them.
func (s *Signer) Sign(requests []Request) []Result {
	results := make([]Result, len(requests))
	for i, r := range requests {
		results[i] = Result{Request: r, Err: s.record(r)}
	}
	stored := s.guard.Commit()

	for i := range results {
		r := &results[i]
		switch {
		case r.Err != nil:
		case stored != nil:
			r.Err = fmt.Errorf("%w: %w", ErrStore, stored)
		case !s.inTime(r.Duty): // the fsync may have taken any time
			r.Err = ErrLate
		default:
			r.Partial = s.shares[s.cluster.Validator(r.Duty.Validator).PublicKey].SignPartial(s.digest(r.Request))
		}
	}
	return results
}

func (s *Signer) record(r Request) error {
	v := s.cluster.Validator(r.Duty.Validator)
	if v == nil || s.shares[v.PublicKey] == nil {
		return fmt.Errorf("no share of validator %d", r.Duty.Validator)
	}
	if err := r.Message.Check(s.chain, r.Duty); err != nil {
		return err
	}
	if err := s.chain.CheckFork(max(s.chain.EpochOf(r.Duty.Slot), r.Message.SignedIn(s.chain))); err != nil {
		return err
	}
	if !s.inTime(r.Duty) {
		return ErrLate
	}
	return s.guard.Record(v.PublicKey, r.Duty.Slot, r.Message)
}

func (s *Signer) inTime(d duty.Duty) bool {
	return s.chain.InWindow(d.Kind, d.Slot, s.now()) && s.guard.Open(d.Slot, d.Kind)
}
