package wire

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// PlanFrame is a *ReportRequest, *Reports, *ConfirmationRequest, *Confirmations or *LastVote.
// Package recovery sends and takes these frames, and has their rules.
type PlanFrame interface {
	Frame
	isPlanFrame()
}

func (*ReportRequest) isPlanFrame()       {}
func (*Reports) isPlanFrame()             {}
func (*ConfirmationRequest) isPlanFrame() {}
func (*Confirmations) isPlanFrame()       {}
func (*LastVote) isPlanFrame()            {}

// ReportRequest asks for a plan report on each validator that the sender and the receiver both serve.
type ReportRequest struct{}

// Reports answers a ReportRequest. It binds the sender to nothing.
type Reports struct {
	Epoch      duty.Epoch // the sender's latest
	NodeSource duty.Epoch // the source that the sender's beacon node names for Epoch, or 0 if the node has named none
	Reports    []PlanReport
}

// PlanReport is one validator's entry in Reports.
type PlanReport struct {
	Subject
	LowestSource duty.Epoch    // the sender's report for every epoch before its latest
	Planned      bool          // false if the sender has no plan for its latest epoch, and so no report for that epoch
	Plan         slashing.Plan // zero unless Planned is set
}

// ConfirmationRequest asks the receiver to confirm those of these plans that it follows.
type ConfirmationRequest struct{ Plans []ValidatorPlan }

// Confirmations answers a ConfirmationRequest. The sender follows these plans, and is bound to their sources.
type Confirmations struct{ Plans []ValidatorPlan }

// TagLastVote is the tag of a LastVote. A peer must have announced it.
const TagLastVote byte = 29

// LastVote goes before Reports. It is a whole signature that the sender has collected, with the highest source of any in its pool.
type LastVote struct {
	Subject
	Vote      duty.Message // an attestation
	Signature []byte       // by the scheme of the vote's fork
}

func (*LastVote) tag() byte { return TagLastVote }

func (f *LastVote) code(c *coder) {
	f.Subject.code(c)
	codeMessage(c, duty.KindAttestation, &f.Vote)
	c.blob(&f.Signature)
}

// ValidatorPlan is one validator's plan.
type ValidatorPlan struct {
	Subject
	Plan slashing.Plan
}

// Subject names one generation of one validator.
type Subject struct {
	Validator  duty.ValidatorIndex
	Key        [8]byte // how the validator's public key ends: the index is only a beacon node's word
	Generation uint32
}

// SubjectOf returns the name of one generation of a validator.
func SubjectOf(v *cluster.Validator) Subject {
	return Subject{v.Index, [8]byte(v.PublicKey[len(v.PublicKey)-8:]), v.Generation}
}

func (s *Subject) code(c *coder) {
	number(c, &s.Validator)
	c.fixed(s.Key[:])
	number(c, &s.Generation)
}

func codePlan(c *coder, p *slashing.Plan) {
	number(c, &p.Slot)
	number(c, &p.Source)
}

func codeValidatorPlan(c *coder, p *ValidatorPlan) {
	p.code(c)
	codePlan(c, &p.Plan)
}

func codePlanReport(c *coder, r *PlanReport) {
	r.code(c)
	number(c, &r.LowestSource)
	c.flag(&r.Planned)
	if r.Planned {
		codePlan(c, &r.Plan)
	}
}

func (*ReportRequest) code(*coder) {}

func (f *Reports) code(c *coder) {
	number(c, &f.Epoch)
	number(c, &f.NodeSource)
	list(c, &f.Reports, MaxItems, codePlanReport)
}

func (f *ConfirmationRequest) code(c *coder) { list(c, &f.Plans, MaxItems, codeValidatorPlan) }

func (f *Confirmations) code(c *coder) { list(c, &f.Plans, MaxItems, codeValidatorPlan) }
