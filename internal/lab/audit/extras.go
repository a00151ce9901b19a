package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// committeeID names a beacon committee or a sync subnet, by the kind of sum that it makes.
type committeeID struct {
	kind  ethspec.Kind
	slot  duty.Slot
	index uint64
}

// extraDuty is one extra duty. A sync message is for no subnet in particular, and has index 0.
type extraDuty struct {
	committeeID
	validator duty.ValidatorIndex
}

func syncTask(s duty.Slot, v *validator) extraDuty {
	return extraDuty{committeeID{ethspec.SyncMessage, s, 0}, v.Index}
}

// arrival is an extra as the chain received it.
type arrival struct {
	ethspec.Extra
	atMS       int64
	subscribed bool
}

// extras is the part of a record that only a scenario with extra duties has.
type extras struct {
	committees []record.Committee // in order of slot
	proofs     map[extraDuty]tbls.Signature
	arrivals   []arrival
	xmssExtras []ethspec.Extra            // refused ones too
	blocks     map[duty.Root]record.Block // the best that each header came with

	// What verifyExtras found valid.
	first         map[extraDuty]arrival
	registrations []arrival
	preparations  map[extraDuty][]arrival // preferences and builder auths
}

func (r *run) loadExtras(dir string) (err error) {
	r.proofs, r.blocks = map[extraDuty]tbls.Signature{}, map[duty.Root]record.Block{}
	if !r.scenario.HasExtras() {
		return nil
	}
	if r.committees, err = record.Committees.Load(dir); err != nil {
		return err
	}
	slices.SortStableFunc(r.committees, func(a, b record.Committee) int { return cmp.Compare(a.Slot, b.Slot) })
	for _, c := range r.committees {
		_, measured := r.slots[c.Slot]
		if !measured || slices.ContainsFunc(c.Members, func(m ethspec.Member) bool { return r.byIndex[m.Validator] == nil }) {
			return errors.New(string(record.Committees) + " has an unknown validator, or a slot that was not measured")
		}
	}
	proposers := map[duty.Slot]duty.ValidatorIndex{}
	for _, d := range r.duties {
		if d.Kind == record.Proposal {
			proposers[d.Slot] = d.Validator
		}
	}
	return errors.Join(
		record.Selections.Each(dir, func(s record.Selection) {
			r.proofs[extraDuty{committeeID{s.Kind, s.Slot, s.Committee}, s.Validator}] = s.Proof
		}),
		record.Extras.Each(dir, func(line record.Extra) {
			e, err := r.network.Read(line.Kind, line.Signed)
			if e.Kind == ethspec.BuilderAuth {
				e.Validator = proposers[e.Slot]
			}
			if e.XMSSSignature != nil {
				r.xmssExtras = append(r.xmssExtras, e)
			}
			if err == nil && line.Flaw == "" {
				r.arrivals = append(r.arrivals, arrival{e, line.AtMS, line.Subscribed})
			}
		}),
		record.Blocks.Each(dir, func(b record.Block) {
			if best, known := r.blocks[b.Root]; !known || best.Flaw != "" {
				r.blocks[b.Root] = b
			}
		}),
	)
}

func (r *run) keyOf(index duty.ValidatorIndex) tbls.PublicKey {
	if v := r.byIndex[index]; v != nil {
		return v.PublicKey
	}
	return tbls.PublicKey{}
}

// verifyExtras drops the false selection proofs, and keeps the first valid arrival for each extra duty.
func (r *run) verifyExtras() {
	committees := map[committeeID]record.Committee{}
	for _, c := range r.committees {
		committees[committeeID{c.Kind, c.Slot, c.Index}] = c
	}
	selection := func(t extraDuty, proof tbls.Signature) ethspec.Claim {
		return ethspec.Claim{Key: r.keyOf(t.validator), Root: r.network.Selection(t.kind, t.slot, t.index), Signature: proof}
	}
	slices.SortStableFunc(r.arrivals, func(a, b arrival) int { return cmp.Compare(a.atMS, b.atMS) })
	claims, sums := make([][]ethspec.Claim, len(r.arrivals)), ethspec.SumClaims{}
	for i, a := range r.arrivals {
		keys := r.byIndex[a.Validator].keys()
		keys.BLS = cmp.Or(a.Key, keys.BLS)
		claims[i] = []ethspec.Claim{r.network.ClaimOf(a.Extra, keys)}
		if c := committees[a.task().committeeID]; a.Kind == ethspec.Aggregate || a.Kind == ethspec.Contribution {
			claims[i] = append(claims[i], selection(a.task(), a.Proof), sums.Of(a.Extra, c.Members, r.keyOf))
		}
	}
	all := slices.Concat(claims...)
	for t, proof := range r.proofs {
		all = append(all, selection(t, proof))
	}
	valid := ethspec.Verify(all, runtime.GOMAXPROCS(0))

	maps.DeleteFunc(r.proofs, func(t extraDuty, proof tbls.Signature) bool { return !valid[selection(t, proof)] })
	r.first = map[extraDuty]arrival{}
	r.preparations = map[extraDuty][]arrival{}
	for i, a := range r.arrivals {
		_, seen := r.first[a.task()]
		switch {
		case slices.ContainsFunc(claims[i], func(c ethspec.Claim) bool { return !valid[c] }):
		case a.Kind == ethspec.Registration:
			r.registrations = append(r.registrations, a)
		case a.Kind == ethspec.Preferences || a.Kind == ethspec.BuilderAuth:
			r.preparations[a.task()] = append(r.preparations[a.task()], a)
		case a.Kind == ethspec.PayloadAttestation:
			if block := r.slots[a.Slot].Block; !seen && block != nil && a.Head == *block {
				r.first[a.task()] = a
			}
		case !seen && a.Sum.Length == committees[a.task().committeeID].Length:
			r.first[a.task()] = a
		}
	}
}

func (a arrival) task() extraDuty {
	return extraDuty{committeeID{a.Kind, a.Slot, a.Committee}, a.Validator}
}

// judgeExtras holds each kind to the Liveness rule by itself, and sync messages to the WrongHead rule too.
func (r *run) judgeExtras() {
	if !r.scenario.HasExtras() {
		return
	}
	r.verifyExtras()
	r.checkCommitteesOwed()
	for _, v := range r.validators {
		r.rewind(v)
	}
	tallies := map[ethspec.Kind]*tally{ethspec.SyncMessage: {}, ethspec.Aggregate: {}, ethspec.Contribution: {}}
	r.judgePositions(tallies)
	report := &record.ExtrasReport{
		SyncMessages:  r.judgeKind("sync messages", tallies[ethspec.SyncMessage]),
		Aggregates:    r.judgeKind("aggregates", tallies[ethspec.Aggregate]),
		Contributions: r.judgeKind("contributions", tallies[ethspec.Contribution]),
		Registrations: r.judgeKind("registrations", r.judgeRegistrations()),
	}
	report.BlindedBlocks, report.Blobs = r.checkBlocks()
	r.result.Report.Extras = report
}

// judgePositions judges what each position in each beacon or sync committee owed: a sync message, and a sum of votes if its proof selects it.
// The committees are in order of slot, which is the order in which a validator's duties must be judged.
func (r *run) judgePositions(tallies map[ethspec.Kind]*tally) {
	judged, heads, wrongHeads := map[extraDuty]bool{}, 0, 0 // a validator can have several positions for one duty
	for _, c := range r.committees {
		for _, m := range c.Members {
			v := r.byIndex[m.Validator]
			if message := syncTask(c.Slot, v); c.Kind == ethspec.Contribution && !judged[message] {
				judged[message] = true
				a, excused := r.judgeExtra(tallies[ethspec.SyncMessage], v, message, true)
				if a != nil && !excused {
					heads++
					if a.Head != *r.slots[c.Slot].Head {
						wrongHeads++
					}
				}
			}
			if t := (extraDuty{committeeID{c.Kind, c.Slot, c.Index}, v.Index}); !judged[t] && tallies[t.kind] != nil {
				judged[t] = true
				r.judgeSum(tallies[t.kind], v, t, c.Length)
			}
		}
	}
	if 100*wrongHeads > heads {
		r.find(WrongHead, "%d of the %d sync messages that untroubled committees landed "+
			"name another head than the canonical one.", wrongHeads, heads)
	}
}

// judgeSum judges an aggregate or a contribution, if the validator was selected from a committee of this length.
func (r *run) judgeSum(sofar *tally, v *validator, t extraDuty, length int) {
	if proof, known := r.proofs[t]; !known {
		r.find(KeysAndRecord, "The record lacks the proof that tells whether validator %d owed the %s of slot %d.", v.Index, t.kind, t.slot)
	} else if ethspec.Selected(proof, length) {
		r.judgeExtra(sofar, v, t, r.voted(v, t))
	}
}

// voted reports whether an aggregator's own vote landed. If not there may be nothing to add up, and its miss has been counted.
func (r *run) voted(v *validator, t extraDuty) bool {
	if t.kind == ethspec.Aggregate {
		vote, _ := r.landing(v, record.Duty{Kind: record.Attestation, Validator: v.Index, Slot: t.slot})
		return vote != nil
	}
	a, arrived := r.first[syncTask(t.slot, v)]
	return arrived && a.atMS <= r.cluster.DueMS(t.slot)
}

// window returns the moments at which an extra duty opens and is due.
func (r *run) window(t extraDuty) (opens, due int64) {
	switch t.kind {
	case ethspec.SyncMessage:
		return r.slots[t.slot].BlockAtMS, r.cluster.DueMS(t.slot)
	case ethspec.PayloadAttestation:
		return r.payloadDueMS(t.slot), r.payloadVoteDueMS(t)
	}
	return r.cluster.DueMS(t.slot), r.cluster.StartMS(t.slot + 1)
}

// conditionsUntil takes members' conditions for a slot, which end at its attestations' deadline, on to a later moment.
func (r *run) conditionsUntil(members []uint32, forSlot []condition, s duty.Slot, ms int64) []condition {
	conditions := slices.Clone(forSlot)
	inTheWay := func(f scenario.Fault) bool { return unhealthy(f) && f.Touches(r.cluster.DueMS(s), ms) }
	for k, id := range members {
		if slices.ContainsFunc(r.faults[id], inTheWay) {
			conditions[k] = faulty
		}
	}
	return conditions
}

// judgeExtra returns what landed, if anything did, and whether the committee had an excuse for a wrong head.
func (r *run) judgeExtra(sofar *tally, v *validator, t extraDuty, possible bool) (landed *arrival, excused bool) {
	owing := r.generationIn(v, t.slot)
	opens, due := r.window(t)
	conditions := r.conditionsUntil(owing.Operators, r.advance(&owing.committee, t.slot), t.slot, due)
	eligible, latency := possible && troubled(conditions) <= tolerance(owing.Operators), int64(never)
	a, arrived := r.first[t]
	if arrived && a.atMS <= due {
		landed, latency = &a, max(a.atMS-opens, 0)
		if a.subscribed {
			sofar.subscribed++
		}
	} else if eligible && len(r.result.Missed) < missedShown {
		fate := "never reached the chain in a valid form"
		if arrived {
			fate = fmt.Sprintf("came %d ms late", a.atMS-due)
		}
		r.result.Missed = append(r.result.Missed, r.describeMiss(v, record.Duty{Kind: record.Kind(t.kind), Validator: v.Index, Slot: t.slot}, conditions, fate))
	}
	sofar.add(eligible, troubled(conditions) > 0, latency)
	outcome := Outcome{Slot: t.slot, Eligible: eligible, Stressed: troubled(conditions) > 0, LatencyMS: latency}
	if landed == nil {
		outcome.Miss = new(Miss)
	}
	r.result.ExtraOutcomes = append(r.result.ExtraOutcomes, outcome)
	return landed, !r.owesRightHead(owing.Operators, conditions, t.slot)
}

// judgeKind holds one kind to the Liveness rule, and returns its figures for the report.
func (r *run) judgeKind(name string, t *tally) record.Group {
	r.checkLiveness("eligible "+name, t.eligible)
	r.checkLiveness("stressed "+name, t.stressed)
	return t.figures()
}

func (t *tally) figures() record.Group {
	return record.Group{
		Owed: len(t.all), Landed: t.all.landed(), Eligible: len(t.eligible), LandedEligible: t.eligible.landed(),
		Stressed: len(t.stressed), LandedStressed: t.stressed.landed(), Subscribed: t.subscribed, Latency: t.eligible.latency(),
	}
}

// checkCommitteesOwed is the KeysAndRecord rule for the extra duties.
func (r *run) checkCommitteesOwed() {
	attesters, syncPositions := map[record.Duty]bool{}, map[duty.Slot]int{}
	for _, c := range r.committees {
		for _, m := range c.Members {
			switch c.Kind {
			case ethspec.Aggregate:
				attesters[record.Duty{Kind: record.Attestation, Validator: m.Validator, Slot: c.Slot}] = true
			case ethspec.Contribution:
				syncPositions[c.Slot]++
			}
		}
	}
	for _, d := range r.duties {
		if r.scenario.Aggregation && d.Kind == record.Attestation && !attesters[d] && !r.network.UnderIzar(d.Slot) {
			r.find(KeysAndRecord, "The record lacks validator %d's committee in slot %d.", d.Validator, d.Slot)
		}
	}
	for s := r.cluster.FirstSlot; s < r.endOfDuties() && !r.network.UnderIzar(s+1); s++ { // no block of Izar has sync messages
		if syncPositions[s] < r.scenario.SyncCommittee {
			r.find(KeysAndRecord, "The record has %d of the %d positions in the sync committee of slot %d.", syncPositions[s], r.scenario.SyncCommittee, s)
		}
	}
}
