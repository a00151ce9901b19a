package audit

import (
	"fmt"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file judges the crossing to Izar, and says who is recovering for a proposal under it.

const periodEpochs = 8

// izarValidator is the part of a validator's record that only a scenario with Izar has.
type izarValidator struct {
	xmss     record.XMSSKey
	exited   bool          // by the fork
	izarGwei uint64        // its stake from the fork on
	uses     []record.Use  // of members that were never Byzantine
	words    []record.Word // likewise
}

func (v *validator) keys() ethspec.Keys {
	if v == nil {
		return ethspec.Keys{}
	}
	return ethspec.Keys{BLS: v.PublicKey, XMSS: xmss.PublicKey(v.xmss.Key)}
}

func (r *run) loadIzar(dir string) error {
	if !r.network.UnderIzar(r.endSlot() - 1) {
		return nil
	}
	r.result.Report.Izar = new(record.IzarReport)
	r.anchors, r.takeovers = map[duty.ValidatorIndex]duty.Epoch{}, map[duty.ValidatorIndex][]takeover{}
	err := record.XMSSKeys.Each(dir, func(k record.XMSSKey) {
		if v := r.byIndex[k.Validator]; v != nil {
			v.xmss, r.anchors[v.Index] = k, k.Anchor
			for before, t := range v.generations[1:] {
				r.takeovers[v.Index] = append(r.takeovers[v.Index], takeover{t.from, v.generations[before].Operators})
			}
		}
	})
	if optional(err) != nil { // with no keys, nothing lands
		return err
	}
	if r.crossings, err = record.Crossings.Load(dir); err != nil {
		return err
	}
	for _, c := range r.crossings {
		if v := r.byIndex[c.Validator]; v != nil {
			v.izarGwei = c.Gwei
		}
	}
	return record.EachUse(dir, func(u record.Use) {
		if v := r.byIndex[u.Validator]; v != nil && !r.byzantine[u.From] {
			v.uses = append(v.uses, u)
		}
	})
}

// checkCrossings wants each validator to have crossed with its certified key, or else to have left its stake to one that did.
func (r *run) checkCrossings() {
	report := r.result.Report.Izar
	for _, c := range r.crossings {
		switch v := r.byIndex[c.Validator]; {
		case v == nil:
		case c.Exited:
			v.exited = true
			report.Exited++
			report.StrandedGwei += c.Gwei
			if c.Gwei > 0 {
				r.find(ExitedStake, "Izar exited validator %d with %d Gwei, for want of a final registration.", v.Index, c.Gwei)
			}
		default:
			report.Keys++
			report.StakedGwei += c.Gwei
			if c.Key != v.xmss.Key {
				r.find(KeysAndRecord, "Validator %d crossed to Izar with another key than its members certified.", v.Index)
			}
		}
	}
}

// owing returns the validators that have duties in a slot's epoch.
func (r *run) owing(s duty.Slot) []*validator {
	return slices.DeleteFunc(slices.Clone(r.validators), func(v *validator) bool { return v.exited && r.network.UnderIzar(s) })
}

// SetAnchors tells a timeline that has no record in which epoch the first period of each leanXMSS key begins.
func (t *Timeline) SetAnchors(anchors map[duty.ValidatorIndex]duty.Epoch) { t.anchors = anchors }

// takeover is the first epoch of a generation, and the members of the one before.
type takeover struct {
	from   duty.Epoch
	former []uint32
}

// gap is an absence of a member, or its time before a takeover. Either leaves the member without its older leaves.
type gap struct {
	absence
	member uint32
	joins  bool
}

// gapsOf returns the gaps of a validator's members.
func (t *Timeline) gapsOf(v duty.ValidatorIndex, members []uint32) (gaps []gap) {
	for _, id := range members {
		for _, a := range t.absences[id] {
			gaps = append(gaps, gap{a, id, false})
		}
		for _, o := range t.takeovers[v] {
			if first := t.chain.FirstSlot(o.from); !slices.Contains(o.former, id) {
				gaps = append(gaps, gap{absence{fromMS: t.cluster.StartMS(first), backSlot: first - 1}, id, true})
			}
		}
	}
	return gaps
}

// forLanes returns members' conditions for a validator's proposal. Under Izar, a member is also recovering after each
// gap, until it has regained its leaves or the next of the key's periods has begun.
func (t *Timeline) forLanes(v duty.ValidatorIndex, members []uint32, conditions []condition, s duty.Slot) []condition {
	anchor, hasKey := t.anchors[v]
	if !hasKey || !t.cluster.Network().UnderIzar(s) {
		return conditions
	}
	epoch := max(t.chain.EpochOf(s), anchor)
	born := t.chain.FirstSlot(epoch - (epoch-anchor)%periodEpochs)
	gaps := slices.DeleteFunc(t.gapsOf(v, members), func(g gap) bool { return g.fromMS > t.cluster.DueMS(s) || g.backSlot < born })
	stuckFromMS := int64(math.MaxInt64) // once one member lacks the leaves, nobody regains them
	for _, g := range gaps {
		if !t.hasRegained(members, gaps, g, s) {
			stuckFromMS = min(stuckFromMS, g.fromMS)
		}
	}
	conditions = slices.Clone(conditions)
	for _, g := range gaps {
		if k := slices.Index(members, g.member); conditions[k] == healthy && g.fromMS >= stuckFromMS {
			conditions[k] = recovering
		}
	}
	return conditions
}

// hasRegained reports whether a member must have the others' words on all its leaves by slot s. Those take an epoch
// after a gap, and are owed if no other fault has touched the committee or the chain meanwhile, and nobody else has joined.
func (t *Timeline) hasRegained(members []uint32, gaps []gap, g gap, s duty.Slot) bool {
	const slack = 3 // the start slot, the request, and the answer
	done := g.backSlot + duty.Slot(t.cluster.SlotsPerEpoch) + slack
	doneMS := t.cluster.StartMS(done)
	hinders := func(f scenario.Fault) bool {
		return f.Touches(g.fromMS, doneMS) && (f.Operator != g.member || f.FromMS != g.fromMS || f.LosesDisk())
	}
	joinsMeanwhile := func(other gap) bool {
		return other.joins && other != g && g.fromMS <= other.fromMS && other.fromMS <= doneMS
	}
	isTroubled := func(id uint32) bool { return t.byzantine[id] || slices.ContainsFunc(t.faults[id], hinders) }
	return s >= done && !slices.ContainsFunc(gaps, joinsMeanwhile) &&
		!slices.ContainsFunc(append(slices.Clone(members), theChain), isTroubled)
}

// izarOutcomes counts the duties under Izar apart.
type izarOutcomes struct {
	attestations, proposals tally
	possibleProposals       group
}

func (o *izarOutcomes) add(kind record.Kind, class Class, latency int64) {
	if kind == record.Attestation {
		o.attestations.add(class.Eligible, class.Stressed, latency)
		return
	}
	o.proposals.add(class.Eligible, class.Stressed, latency)
	o.possibleProposals.addIf(class.Possible, latency)
}

// judgeIzarDuties reports the duties under Izar. Where a consolidation has left few, they are held to the Liveness rule by
// themselves, since the many before the fork would hide their misses.
func (r *run) judgeIzarDuties(o *izarOutcomes) {
	report := r.result.Report.Izar
	if report == nil {
		return
	}
	report.Attestations, report.Proposals = o.attestations.figures(), o.proposals.figures()
	report.PossibleProposals, report.LandedPossibleProposals = len(o.possibleProposals), o.possibleProposals.landed()
	if r.scenario.IzarCapEther > 0 {
		r.checkLiveness("eligible duties under Izar", slices.Concat(o.attestations.eligible, o.proposals.eligible))
	}
}

func izarLines(report *record.IzarReport) []string {
	const gweiPerEther = 1_000_000_000
	votes, blocks := report.Attestations, report.Proposals
	return []string{
		fmt.Sprintf("Izar        %d validators crossed with %d ETH; %d were exited with %d ETH",
			report.Keys, report.StakedGwei/gweiPerEther, report.Exited, report.StrandedGwei/gweiPerEther),
		"  eligible attestations " + landedOf(votes.LandedEligible, votes.Eligible) + waits(votes.Latency, votes.Eligible),
		"  eligible proposals    " + landedOf(blocks.LandedEligible, blocks.Eligible) + waits(blocks.Latency, blocks.Eligible),
		"  possible proposals    " + landedOf(report.LandedPossibleProposals, report.PossibleProposals),
		"            (a member that starts beside a faulty one signs no block until its key's next period of 8 epochs)",
		fmt.Sprintf("Leaves      %d released partials were checked, at %d leaves", report.Partials, report.Leaves),
	}
}
