package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// checkRelease is the UnsafeRelease rule.
func (r *run) checkRelease(v *validator, p *signed) {
	if why := cmp.Or(r.couldNotWrite(p), r.outranDisk(p), r.cameLate(p), r.cameEarly(p)); why != "" {
		r.find(UnsafeRelease, "Operator %d released validator %d's partial for %s, %s.", p.from, v.Index, describe(p.message), why)
	}
}

// dueMS returns the deadline of the duty that a partial is for.
func (r *run) dueMS(p *signed) int64 {
	kind, _ := record.KindOf(p.message.Kind())
	return r.cluster.DutyDueMS(kind, ethspec.SlotOf(p.message))
}

func (r *run) couldNotWrite(p *signed) string {
	slot := ethspec.SlotOf(p.message)
	for _, f := range r.faults[p.from].Doing(scenario.Kill, scenario.Pause, scenario.FullDisk) {
		if f.FromMS <= r.cluster.StartMS(slot) && r.dueMS(p) <= f.ToMS {
			return fmt.Sprintf("though the duty's whole window lay inside its %s", f.Do)
		}
	}
	return ""
}

// outranDisk describes how a partial arrived before its sender's slow fsync could have finished, or returns "".
// Only a delay that was in force throughout the time in which the fsync can have begun counts.
func (r *run) outranDisk(p *signed) string {
	slot := ethspec.SlotOf(p.message)
	start, latest := r.cluster.StartMS(slot), min(p.firstMS(), r.dueMS(p))
	var delay int64
	for _, f := range r.faults[p.from].Doing(scenario.SlowDisk) {
		if f.Active(start) && latest <= f.ToMS {
			delay += f.DelayMS
		}
	}
	switch took := p.firstMS() - start; {
	case delay > r.dueMS(p)-start:
		return fmt.Sprintf("though each of its fsyncs took %d ms, which passes the deadline", delay)
	case delay > 0 && took < delay:
		return fmt.Sprintf("which arrived %d ms into the slot though each of its fsyncs took %d ms", took, delay)
	}
	return ""
}

// cameLate excuses a partial whose sender or receiver was faulty for its slot, and the time for which the receiver had stood still.
// Real packets can be under way for long, so with them the moment at which the partial left counts.
func (r *run) cameLate(p *signed) string {
	slot := ethspec.SlotOf(p.message)
	due := r.dueMS(p)
	limit := due + graceMS + r.cluster.MaxRTTMS
	excuses := func(f scenario.Fault) bool {
		return unhealthy(f) && f.Touches(r.cluster.StartMS(slot)-r.cluster.SlotMS, r.cluster.DueMS(slot))
	}
	for _, got := range p.receipts {
		moment := got.atMS - got.stoodMS
		verb := "reached"
		if got.sentMS != 0 && r.scenario.InNamespaces() {
			moment = got.sentMS
			verb = "left for"
		}
		if moment <= limit {
			continue
		}
		if !slices.ContainsFunc(r.faults[p.from], excuses) && !slices.ContainsFunc(r.faults[got.by], excuses) {
			return fmt.Sprintf("which %s operator %d %d ms after the deadline though neither was faulty",
				verb, got.by, moment-due)
		}
	}
	return ""
}

// cameEarly excuses no clock: an operator must ask its beacon node whether a slot has begun.
func (r *run) cameEarly(p *signed) string {
	if early := r.cluster.StartMS(ethspec.SlotOf(p.message)) - p.firstMS(); early > graceMS {
		return fmt.Sprintf("which arrived %d ms before its slot began", early)
	}
	return ""
}

// storeLook is what an operator's store held just after a kill.
type storeLook struct {
	atMS       int64
	watermarks map[duty.ValidatorIndex]record.StoredWatermark
}

func (r *run) loadStores(dir string) error {
	r.looks = map[uint32][]storeLook{}
	return record.Stores.Each(dir, func(store record.Store) {
		if r.byzantine[store.Operator] {
			return
		}
		l := storeLook{store.AtMS, make(map[duty.ValidatorIndex]record.StoredWatermark, len(store.Watermarks))}
		for _, watermark := range store.Watermarks {
			l.watermarks[watermark.Validator] = watermark
		}
		r.looks[store.Operator] = append(r.looks[store.Operator], l)
		r.result.Report.StoreLooks++
	})
}

// checkStores checks that each later reading of the sender's slashing store covers a partial.
// Only this check can show a missing fsync: after a restart, the start rules refuse whatever the store forgot.
func (r *run) checkStores(v *validator, p *signed) {
	// A paused receiver can log a partial long after it was signed, so go by its slot.
	signedAfter := min(r.cluster.StartMS(ethspec.SlotOf(p.message)), p.firstMS())
	checked := false
	for _, l := range r.looks[p.from] {
		lostSince := func(f scenario.Fault) bool { return f.LosesDisk() && f.Touches(signedAfter, l.atMS) }
		if p.firstMS() >= l.atMS || slices.ContainsFunc(r.faults[p.from], lostSince) {
			continue
		}
		checked = true
		if watermark := l.watermarks[v.Index]; !covers(watermark, p.message) {
			r.find(UnsyncedRelease, "Operator %d released validator %d's partial for %s, but %d ms later its store on disk still allowed source %d, target %d and slot %d.",
				p.from, v.Index, describe(p.message), l.atMS-p.firstMS(), watermark.Source, watermark.Target, watermark.Slot)
			break
		}
	}
	if checked {
		r.result.Report.StorePartials++
	}
}

// covers reports whether a low watermark rules out everything that conflicts with a message.
func covers(watermark record.StoredWatermark, m duty.Message) bool {
	if vote, ok := m.(duty.Attestation); ok {
		return watermark.Source >= vote.Source.Epoch && watermark.Target > vote.Target.Epoch
	}
	return watermark.Slot > ethspec.SlotOf(m)
}
