package sim

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// evidence is what can be judged only at the end, when it is known who was Byzantine.
type evidence struct {
	happened           scenario.Faults
	decisions          []decision
	higherSourceEpochs []duty.Epoch // in which a node named a higher source than the chain's
	ballots            []*ballot
	ballotFor          map[statement]*ballot
	partials           map[tbls.Point]signerState
	leafUses           map[leafID]map[leafUse][]cluster.OperatorID // who has released a partial for each
	landed             map[duty.Duty]bool                          // by taskOf
	orphaned           map[duty.Duty]bool                          // proposals that came in time, on an old parent
	headNamed          map[duty.Duty]duty.Root                     // by the first attestation that landed
	selfBuilt          map[duty.Duty]duty.Root                     // the block that each envelope is owed for
}

// decision is what one member took to its signer.
type decision struct {
	question  question
	committee *cluster.Committee
	by        cluster.OperatorID
	message   duty.Message
}

// question is what honest members must answer alike.
type question struct {
	instance   wire.Instance
	generation int // of the members that must, or everyGeneration
}

const everyGeneration = -1

// statement is a message in a validator's name.
type statement struct {
	validator duty.ValidatorIndex
	message   duty.Message
}

// ballot is how far a statement got.
type ballot struct {
	statement
	signers map[signer]release // who released a partial, Byzantine members aside
	onChain bool
}

// signer is a member of one generation. An operator that stays through a resharing is two signers.
type signer struct {
	generation int
	id         cluster.OperatorID
}

// release is how a signer's partial first left it.
type release struct {
	at        time.Duration
	forgetful bool // the signer had promised a signing limit, and had an older vault since
}

// signersOf returns the signers of one generation, in the order of their ids.
func (b *ballot) signersOf(generation int) (ids []cluster.OperatorID) {
	for s := range b.signers {
		if s.generation == generation {
			ids = append(ids, s.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// signerState is how an honest signer stood when it made a partial.
type signerState struct {
	generation *cluster.Validator
	forgetful  bool
}

func newEvidence() evidence {
	return evidence{
		ballotFor: map[statement]*ballot{}, partials: map[tbls.Point]signerState{},
		leafUses: map[leafID]map[leafUse][]cluster.OperatorID{},
		landed:   map[duty.Duty]bool{}, orphaned: map[duty.Duty]bool{}, headNamed: map[duty.Duty]duty.Root{}, selfBuilt: map[duty.Duty]duty.Root{},
	}
}

func (e *evidence) ballot(v duty.ValidatorIndex, m duty.Message) *ballot {
	key := statement{v, m}
	if e.ballotFor[key] == nil {
		e.ballotFor[key] = &ballot{statement: key, signers: map[signer]release{}}
		e.ballots = append(e.ballots, e.ballotFor[key])
	}
	return e.ballotFor[key]
}

// observeDecision looks before the signer does, so the slashing store cannot hide a failure of consensus.
func (p *process) observeDecision(requests []slashing.SignRequest) {
	for _, r := range requests {
		c := p.committeeOf(r.Duty)
		p.log("operator %d: decides for validator %d on %v", p.id, r.Duty.Validator, described{r.Message})
		decided := r.Message
		if preferences, ok := decided.(duty.ProposerPreferences); ok {
			// A member on another branch signs for that branch, as the specification has it. All else must be the same.
			preferences.DependentRoot = duty.Root{}
			decided = preferences
		}
		instance := wire.InstanceOf(c, r.Duty)
		if registration, ok := decided.(duty.Registration); ok {
			// Each generation has its own timestamp, and a restored member can be a generation behind the same peers.
			generation := p.honest.Cluster.During(r.Duty.Validator, p.chain.EpochOf(r.Duty.Slot)).Generation
			p.decisions = append(p.decisions, decision{question{instance, int(generation)}, c, p.id, decided})
			registration.Timestamp = 0
			decided = registration
		}
		p.decisions = append(p.decisions, decision{question{instance, everyGeneration}, c, p.id, decided})
	}
}

// observeStart wants a start slot that covers all that an earlier process can have taken for begun.
func (p *process) observeStart() {
	state := p.honest.State()
	if state.Placed && p.world.Start(state.StartSlot+1) <= p.launched+maxSkew && !p.byzantine[uint32(p.id)] && !p.isAllBehind() {
		p.violate(EarlyStart, "operator %d was launched at %v, and placed its start in slot %d", p.id, p.launched, state.StartSlot)
	}
}

// planKey names what an operator may write one plan for.
type planKey struct {
	generation cluster.GenerationID
	epoch      duty.Epoch
}

// planHistory is one plan, with each slot to which its author has moved it.
type planHistory struct {
	author   *process
	versions []slashing.Plan
	found    map[*process]slashing.Plan // what each later process had on its disk
	isUsed   bool                       // some image has signed a vote by the plan's slot
}

// admits reports whether a process may have a plan, and notes that it has.
// Only the author may change the plan: to a later slot with the same source, once its slot is truly over with no vote.
func (h *planHistory) admits(p *process, plan slashing.Plan) bool {
	if p != h.author {
		if _, known := h.found[p]; !known {
			h.found[p] = plan
		}
		return plan == h.found[p] && slices.Contains(h.versions, plan)
	}
	last := h.versions[len(h.versions)-1]
	if !h.isUsed && plan.Source == last.Source && plan.Slot > last.Slot && p.now >= p.world.Start(last.Slot+1) {
		h.versions = append(h.versions, plan)
		return true
	}
	return plan == last
}

// observePlans holds the plans that a process has just written against those of the operator's other images.
func (p *process) observePlans() {
	if p.byzantine[uint32(p.id)] {
		return
	}
	for _, v := range p.honest.Cluster.Validators() {
		plan, written := p.honest.Guard.Written(v)
		if !written {
			continue
		}
		key := planKey{v.GenerationID(), p.chain.EpochOf(plan.Slot)}
		if history := p.plans[key]; history == nil {
			p.log("operator %d: plans for validator %d %+v", p.id, v.Index, plan)
			p.plans[key] = &planHistory{author: p, versions: []slashing.Plan{plan}, found: map[*process]slashing.Plan{}}
		} else if !history.admits(p, plan) {
			p.violate(SecondPlan, "operator %d wrote %+v for validator %d, and then %+v", p.id, history.versions, v.Index, plan)
		}
	}
}

func (p *process) observeSigning(seats *cluster.Cluster, vault *sharedb.Contents, promised bool, results []slashing.SignResult) {
	for _, r := range results {
		if r.Err != nil {
			p.log("operator %d: refuses for validator %d %v: %v", p.id, r.Duty.Validator, described{r.Message}, r.Err)
			p.counts.Refusals.add(reasonOf(r.Err), 1)
			continue
		}
		v := seats.During(r.Duty.Validator, p.chain.EpochOf(r.Duty.Slot))
		p.genuine[tbls.Partial{X: v.X(p.id), Point: r.Partial}] = partialOrigin{p.subjectOf(v.Index, r.Message), v.Generation}
		_, limited := vault.Limit(sharedb.GenerationName{Pool: v.Pool, PublicKey: v.PublicKey})
		p.partials[r.Partial] = signerState{v, v.Generation == 0 && promised && !limited && !v.HasSigningLimit()}
		p.checkWindow("made", r.Duty.Kind, r.Duty.Slot)
		if h := p.plans[planKey{v.GenerationID(), p.chain.EpochOf(r.Duty.Slot)}]; h != nil && r.Duty.Kind == duty.KindAttestation {
			h.isUsed = h.isUsed || r.Duty.Slot <= h.versions[len(h.versions)-1].Slot
		}
	}
}

func reasonOf(err error) string {
	for reason, cause := range map[string]error{
		"conflict": slashing.ErrConflict, "fenced": slashing.ErrAwaitingPlan, "off plan": slashing.ErrOffPlan, "slot closed": slashing.ErrClosed, "out of term": slashing.ErrOutsideGeneration,
		"late": slashing.ErrLate, "store failed": slashing.ErrStore, "awaits clocks": slashing.ErrAwaitingClocks,
	} {
		if errors.Is(err, cause) {
			return reason
		}
	}
	return "invalid"
}

// dueAt is the scenario's own rule, and does not ask the operators' code.
func (s *simulation) dueAt(k duty.Kind, slot duty.Slot) time.Time {
	switch k {
	case duty.KindRandaoReveal, duty.KindProposal:
		return origin.Add(s.world.Start(slot) + milliseconds(s.timesOf(slot).ProposalDeadline))
	case duty.KindAttestation, duty.KindSyncMessage:
		return origin.Add(s.world.Start(slot) + milliseconds(s.timesOf(slot).Deadline))
	case duty.KindEnvelope:
		return origin.Add(s.world.Start(slot) + milliseconds(s.timesOf(slot).PayloadDeadline))
	}
	return origin.Add(s.world.Start(slot + 1))
}

// checkWindow wants a partial made, or released, between its slot's start and its deadline by the operator's own clock.
func (p *process) checkWindow(verb string, k duty.Kind, s duty.Slot) {
	if into := p.wall().Sub(origin) - p.world.Start(s); into < 0 || !p.wall().Before(p.dueAt(k, s)) {
		p.violate(OutsideWindow, "operator %d %s a partial for slot %d when its own clock was %v into that slot", p.id, verb, s, into)
	}
}

func (p *process) observeBLSRelease(f *wire.Partials) {
	var states []signerState
	for _, signature := range f.Signatures {
		states = append(states, p.partials[signature.Point])
	}
	p.observeRelease(f.Instance, f.Message, states)
}

// observeRelease sees the partials that leave an operator, whether or not they arrive.
func (p *process) observeRelease(id wire.Instance, m duty.Message, states []signerState) {
	p.checkWindow("released", id.Kind, id.Slot)
	if k := id.Kind; k != duty.KindAttestation && k != duty.KindProposal {
		return
	}
	if early := p.world.Start(id.Slot) - p.now; early > maxSkew && !p.byzantine[uint32(p.id)] {
		p.violate(BeforeItsSlot, "operator %d released a partial %v before slot %d truly began", p.id, early, id.Slot)
	}
	p.observeSlotIsNew(id.Slot)
	p.trigger(afterRelease, p.weather.Delay)
	durable, err := slashing.Read(p.volume.Durable())
	for _, made := range states {
		v := made.generation
		if watermark := durable[v.PublicKey]; !covers(watermark, m) {
			p.violate(NotDurable, "operator %d released validator %d's %v while a power cut would leave it %+v (error: %v)",
				p.id, v.Index, described{m}, watermark, err)
		}
		if offence := p.volume.signed.Hear(v.Index, m); offence != "" {
			p.violate(DoublePartial, "operator %d lost no disk, yet released a %s: validator %d's %v", p.id, offence, v.Index, described{m})
		}
		b := p.ballot(v.Index, m)
		us := signer{int(v.Generation), p.id}
		if _, released := b.signers[us]; !released {
			p.log("operator %d: releases for validator %d %v", p.id, v.Index, described{m})
			b.signers[us] = release{at: p.now, forgetful: made.forgetful}
		}
	}
}

// covers reports whether a low watermark rules out all that conflicts with a message.
func covers(watermark duty.Watermark, m duty.Message) bool {
	if vote, ok := m.(duty.Attestation); ok {
		return watermark.Source >= vote.Source.Epoch && watermark.Target > vote.Target.Epoch
	}
	return watermark.Slot > ethspec.SlotOf(m)
}

func (s *simulation) observeSubmission(done duty.Signed) {
	v, m := s.keys.Cluster.Validator(done.Duty.Validator), done.Message
	if !s.isValid(v, done) {
		return
	}
	if k := m.Kind(); k != duty.KindAttestation && k != duty.KindProposal {
		s.log("chain: has validator %d's %v of slot %d", v.Index, k, done.Duty.Slot)
		s.observeExtra(done)
		return
	}
	if b := s.ballot(v.Index, m); !b.onChain {
		s.log("chain: has validator %d's %v", v.Index, described{m})
		b.onChain = true
	}
	task := duty.Duty{Kind: m.Kind(), Slot: ethspec.SlotOf(m), Validator: v.Index}
	inTime := !origin.Add(s.now).After(s.dueAt(task.Kind, task.Slot))
	if block, proposes := m.(duty.Header); proposes && inTime && s.world.Orphans(block) {
		s.log("chain: orphans %v for its parent", described{m})
		s.orphaned[task] = true
		return
	}
	if inTime {
		s.landed[task] = true
		if vote, attests := m.(duty.Attestation); attests {
			s.headNamed[task] = cmp.Or(s.headNamed[task], vote.Head)
		}
		if task.Kind == duty.KindAttestation && done.LeafSignature == nil {
			s.pool.Add(task.Slot, v.Index, m, done.Signature)
		}
	}
	if block, proposes := m.(duty.Header); proposes {
		s.importBlock(block, done.Value)
	}
}

// described prints a message, and costs nothing until then.
type described struct{ duty.Message }

func (d described) String() string {
	switch m := d.Message.(type) {
	case duty.Attestation:
		return fmt.Sprintf("vote %.10s (slot %d, head %.10s, index %d, source %d, target %d at %.10s)",
			m.Root(), m.Slot, m.Head, m.Index, m.Source.Epoch, m.Target.Epoch, m.Target.Root)
	case duty.Header:
		return fmt.Sprintf("block %.10s (slot %d)", m.Root(), m.Slot)
	case duty.Aggregate, duty.Contribution:
		return fmt.Sprintf("%v %.10s", m.Kind(), m.Root())
	}
	return fmt.Sprintf("%v %+v", d.Kind(), d.Message)
}

func (p *process) traceEvent(event engine.Event) {
	if p.trace == nil {
		return
	}
	var text string
	switch e := event.(type) {
	case engine.Received:
		text = fmt.Sprintf("from %d: %s", e.From, describeFrame(e.Frame))
	case engine.Head, engine.Duties:
		text = fmt.Sprintf("%s %v", reflect.TypeOf(e).Name(), e)
	default:
		text = reflect.TypeOf(e).Name() // with no package, so that a trace outlasts a move of the code
	}
	p.log("operator %d: %s", p.id, text)
}

func describeFrame(encoded []byte) string {
	frame, _, err := wire.Decode(encoded)
	switch f := frame.(type) {
	case nil:
		return fmt.Sprintf("%d bytes: %v", len(encoded), err)
	case *wire.Consensus:
		types := []string{"malformed", "propose", "prepare", "commit", "round change", "decided", "malformed"}
		return fmt.Sprintf("%x slot %d %v: %s %x, round %d, reports %s",
			f.Instance.Committee[:2], f.Instance.Slot, f.Instance.Kind, types[min(int(f.Type), len(types)-1)], f.Digest[:4], f.Round, describeReports(f.Reports))
	case *wire.Votes:
		text := fmt.Sprintf("slot %d %v: prepare %.4x in", f.Slot, f.Kind, qbft.DigestOf(f.Value))
		for _, v := range f.Votes {
			text += fmt.Sprintf(" %x (marked: %v)", v.Committee[:2], v.Marked)
		}
		return text
	case *wire.Partials:
		return fmt.Sprintf("%x: %d partials on %v", f.Instance.Committee[:2], len(f.Signatures), described{f.Message})
	case *wire.LeafPartials:
		return fmt.Sprintf("%x: %d leanXMSS partials on %v", f.Instance.Committee[:2], len(f.Partials), described{f.Message})
	}
	return fmt.Sprintf("%T %v", frame, frame)
}

func describeReports(reports []qbft.RoundChangeReport) (texts []string) {
	for _, r := range reports {
		texts = append(texts, fmt.Sprintf("(member %d prepared %x in %d)", r.Signer, r.Digest[:4], r.Prepared))
	}
	return texts
}
