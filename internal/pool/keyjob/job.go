// Package keyjob carries out the moves that the pool's log has open: each DKG, import, resharing and stop.
// The pool never holds a share of a generated key.
//
// All four end in a switch, and a [Job] takes each through the same phases. A job can begin in any phase, so the same
// code serves a first run, a run after an interruption, and another copy of the folder.
//
//  1. [Ordered] to [Proved]. Whatever can refuse a switch does so here, since nothing undoes its record.
//     The former members rehearse the handover, the members deal (session.go), and the key signs the switch (prove.go).
//  2. [Proved] to [Logged]. The switches of a batch go into records, and those into a block (runner.go).
//  3. [Logged] to [Done]. The record becomes final. The members then make the certificate with no help from us, and we
//     fetch it and hand it to those that lack it (finish.go).
//
// The steps are those of package keys/keyapi, and package keys/dkg has the cryptography.
package keyjob

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/sender"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Phase says how far a job has come.
type Phase uint8

// The phases, in their order.
const (
	Ordered Phase = iota // its move is open
	Proved               // its shares are stored, and its switch is signed
	Logged               // the head has its switch
	Done                 // that is final and certified, and enough members hold their shares
)

// Job takes one generation of one validator to its certificate.
type Job struct {
	ValidatorID manifest.Digest
	Generation  uint32
	Kind        poolstate.Kind
	Phase       Phase

	// Err says why the job has not left its phase.
	Err    error
	Faults []dkg.Fault

	Certificate *manifest.Certificate // once it is Done, unless it StopsUnused or was retired
	Holders     []cluster.OperatorID  // the members that have then confirmed their shares

	order   poolstate.OpenMove
	dealers []*manifest.Certificate // a resharing's, the best first
	secret  *tbls.SecretKey         // the whole key, for an import or a stop
	history duty.Watermark          // an import's

	sharing  *manifest.Sharing // nil unless this command has dealt it
	receipts []manifest.Signature
	proved   *provedSwitch // nil once the switch is final
	// A new key keeps only these hashes of its sharing and receipts, so that a large plan fits in memory.
	dealt    manifest.Digest // the sharing
	verified manifest.Digest // the certificate whose signatures we have checked
	record   *sender.Record
	first    duty.Epoch // that of its certificate's watermark
	released bool       // its proof has left this machine, so the switch may yet land
}

// provedSwitch is a switch with its validator's signature.
type provedSwitch struct {
	poolstate.Switch
	proof  tbls.Signature
	expiry duty.Epoch
}

func hashOf(c *manifest.Certificate) manifest.Digest {
	return manifest.Hash(manifest.CertificateFormat, *c)
}

// AllReceipts returns every member's receipt for a job that is Done, or nil. A resharing's certificate has none, so only
// the command that has dealt it knows them.
func (j *Job) AllReceipts() []manifest.Signature {
	switch {
	case j.Certificate.FullyHeld():
		return j.Certificate.Receipts
	case j.sharing == nil || j.sharing.Digest() != j.Certificate.Digest() || slices.Contains(j.receipts, manifest.Signature{}):
		return nil
	}
	return j.receipts
}

func ordered(v *poolstate.Validator) *Job {
	return &Job{ValidatorID: v.ValidatorID, Generation: v.Open.Generation, Kind: v.Open.Kind, order: *v.Open}
}

// Create returns the job for a new key's open move.
func Create(v *poolstate.Validator) *Job { return ordered(v) }

// CheckImport fails if a key's members could sign although one of them has seen it live: more than f are outdated, and f
// others may lie. v0.3.0 forgives such a sighting, and greets just as v0.3.1 does.
func CheckImport(roster manifest.Roster, members []cluster.OperatorID, versions calls.Versions) error {
	var names []string
	for _, id := range versions.Outdated(members) {
		names = append(names, roster[id].Name)
	}
	if most := cluster.Tolerated(len(members)); len(names) > most {
		return fmt.Errorf("%s run an earlier release, which may sign for an imported key that another member has seen live. "+
			"Only %d of its %d members may: have them upgrade, or name others with --committee. "+
			"If they have the key already, and it MUST NOT SIGN, run `splitkey pool stop`", strings.Join(names, ", "), most, len(members))
	}
	return nil
}

// Import returns the job for an open import. The history must lie over all that the key has signed.
func Import(v *poolstate.Validator, secret *tbls.SecretKey, history duty.Watermark) *Job {
	j := ordered(v)
	j.secret, j.history = secret, history
	return j
}

// MayBeSent says that an earlier command may have sent a switch for the job's move, which can land although the job fails.
func (j *Job) MayBeSent() { j.released = true }

// Reshare returns the job for an open resharing, given a survey of the validator.
func Reshare(v *poolstate.Validator, k *survey.Key) *Job {
	j := ordered(v)
	if j.dealers = k.Dealers(); len(j.dealers) > 0 {
		return j
	}
	// Its silent members may answer by now. If not, the dealing names them.
	if c := k.Certificate(k.Last()); c != nil {
		j.dealers = []*manifest.Certificate{c}
	} else {
		j.Err = fmt.Errorf("no member that answers has a certificate of generation %d, which must deal", k.Last())
	}
	return j
}

// Stop returns the job for an open stop.
func Stop(v *poolstate.Validator, secret *tbls.SecretKey) *Job {
	j := ordered(v)
	j.secret = secret
	return j
}

// Finish returns the job for a validator's newest generation, whose switch the log has.
func Finish(k *survey.Key) *Job {
	return &Job{
		ValidatorID: k.ValidatorID, Generation: k.Last(), Kind: k.Newest().Kind, Phase: Logged,
		Certificate: k.Certificate(k.Last()), order: poolstate.OpenMove{Members: k.Members()},
		history: k.Newest().History, released: true,
	}
}

// Refused returns a job that has failed before it began.
func Refused(validatorID manifest.Digest, why error) *Job {
	return &Job{ValidatorID: validatorID, Err: why}
}

// StopsUnused reports whether the job stops a key that the pool never had. That is Done as soon as it is final.
func (j *Job) StopsUnused() bool { return j.Kind == poolstate.Stop && j.Generation == 0 }

// MadeNow reports whether this command has made the job's key, so that its deposit cannot have been sent.
func (j *Job) MadeNow() bool {
	return j.Kind == poolstate.Create && j.Phase == Done && j.dealt == j.Certificate.Digest()
}

func (j *Job) blame(id cluster.OperatorID, err error) {
	j.Faults = append(j.Faults, dkg.Fault{Operator: id, Err: err})
}

// forgetAbsences keeps only the faults that a signature proves, before another try.
func (j *Job) forgetAbsences() {
	j.Faults = slices.DeleteFunc(j.Faults, func(f dkg.Fault) bool { return f.Evidence == nil })
}

var errWithdrawn = errors.New("another copy of the pool has withdrawn its mandate, or given it another; " +
	"or a reorg has dropped it")

// follow moves a job to the phase that the head shows. Another command may have carried the same move out.
func (j *Job) follow(head *poolstate.State) {
	v := head.Validator(j.ValidatorID)
	switch g := v.Generation(j.Generation); {
	case g != nil && g.Kind == j.Kind && slices.Equal(g.Members, j.order.Members):
		j.Phase, j.Err, j.released = Logged, nil, true
	case j.Phase == Logged || v == nil || v.Open == nil || v.Open.Mandate != j.order.Mandate:
		j.Err = errWithdrawn
		if j.record != nil && j.record.Err != nil {
			j.Err = j.record.Err
		}
	}
}

// inPhase returns those of some jobs that are in a phase, and have not failed.
func inPhase(jobs []*Job, phase Phase) []*Job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return j.Err != nil || j.Phase != phase })
}

func failAll(jobs []*Job, err error) {
	for _, j := range jobs {
		j.Err = err
	}
}
