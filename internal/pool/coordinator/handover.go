package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

func epochLength(chain *duty.Chain) time.Duration {
	return time.Duration(chain.SlotsPerEpoch) * chain.SlotLength
}

// chooseWatermark returns the watermark for a resharing: this epoch's source, and the next epoch.
//
// The members must have their certificates before that epoch begins, or the validators miss duties.
// So late in an epoch chooseWatermark waits for the next.
// It also lets an epoch's first block arrive, which may bring a new source.
func (a *attempt) chooseWatermark(jobs []*job) (_ duty.Watermark, err error) {
	chain, err := a.Chain(a.ctx)
	if err != nil {
		return duty.Watermark{}, err
	}
	settling := min(chain.SlotLength*3/2, epochLength(chain)/4)
	// The steps that are left take about as long as those of the session took. We allow twice that, before the members'
	// margin begins.
	needed := max(a.timeFor(a.busiest(jobs)), 2*a.conns.allSteps+a.marginOf(chain, jobs...))
	needed = min(needed, epochLength(chain)*2/5)
	a.reserved = needed
	slot, begun := chain.SlotAt(time.Now())
	start := chain.Start(chain.FirstSlot(chain.EpochOf(slot)))
	if time.Since(start) > epochLength(chain)-needed {
		start = start.Add(epochLength(chain))
	}
	if left := time.Until(start.Add(settling)); left > 0 && begun {
		a.step("waiting for an epoch to begin")
		wait.Sleep(a.ctx, left)
	}
	a.chain, err = a.now(a.ctx)
	if err != nil {
		return duty.Watermark{}, err
	}
	return a.chain.nextWatermark(), nil
}

// busiest returns the most of these jobs in which one operator takes part.
func (a *attempt) busiest(jobs []*job) (most int) {
	seats := map[cluster.OperatorID]int{}
	for _, j := range jobs {
		for _, id := range a.parties(j) {
			seats[id]++
			most = max(most, seats[id])
		}
	}
	return most
}

// epochEnded reports whether the epoch in which the attempt chose a watermark has ended.
func (a *attempt) epochEnded() bool {
	if a.chain.Chain == nil {
		return false
	}
	slot, _ := a.chain.SlotAt(time.Now())
	return a.chain.EpochOf(slot) > a.chain.epoch()
}

// marginOf returns how long before its watermark's epoch the former members of some job refuse a request of ours.
// It adds a tick for their clocks.
func (a *attempt) marginOf(chain *duty.Chain, jobs ...*job) (margin time.Duration) {
	for _, j := range jobs {
		if v := a.validatorOf(j); v != nil && j.isResharing() && int(j.generation) <= len(v.Generations) {
			f := cluster.Tolerated(len(v.Generations[j.generation-1].Members))
			margin = max(margin, keyapi.HandoverMargin(chain, f, 0)+keyapi.HandoverTick(chain))
		}
	}
	return margin
}

// isTooLate reports whether nobody has handed a job over, and nobody may any more in the attempt's epoch.
func (a *attempt) isTooLate(j *job) bool {
	if a.chain.Chain == nil || j.stopping || !j.isResharing() {
		return false
	}
	return time.Until(a.chain.Start(a.chain.FirstSlot(a.chain.epoch()+1))) < a.marginOf(a.chain.Chain, j)
}

// handing is one resharing on its way from a logged sharing to a certificate.
type handing struct {
	*job
	request   keyapi.HandoverRequest
	handovers []manifest.Handover
}

// handOver takes resharings through the Prove and Handover steps, and makes their certificates.
func (a *attempt) handOver(jobs []*job) {
	if len(jobs) == 0 {
		return
	}
	a.step("handing over")
	a.adoptMembersCertificates(filter(jobs, func(j *job) bool { return j.stopping || a.putOff }))
	if jobs = filter(jobs, func(j *job) bool { return j.certificate == nil }); len(jobs) == 0 {
		return
	}
	a.renewWatermarks(jobs)
	var all []*handing
	for _, j := range filter(jobs, func(j *job) bool { return j.err == nil }) {
		_, logged, err := a.State().Find(&j.dealt.Sharing)
		if err != nil {
			j.err = err
			continue
		}
		request := keyapi.HandoverRequest{
			Sharing:   j.dealt.Sharing,
			Receipts:  j.dealt.Receipts,
			Previous:  a.certificate(a.validatorOf(j), j.generation-1),
			Watermark: logged.Watermarks[len(logged.Watermarks)-1],
			Epoch:     a.chain.epoch(),
			Proofs:    make([]tbls.Signature, len(j.dealt.Members)),
		}
		if secret := a.owned[j.ticket]; j.stops && secret != nil {
			if request.Owner, j.err = request.Sharing.ProveStop(request.Watermark, secret); j.err != nil {
				continue
			}
		}
		all = append(all, &handing{job: j, request: request})
	}
	a.spreadTo(jobs)

	askAll(a.conns, keyapi.Prove, all, (*handing).prove)
	for _, h := range all {
		h.countProofs()
		a.checkQuorumIsLeft(h)
	}
	all = filter(all, func(h *handing) bool { return h.err == nil })
	if len(all) > 0 && a.putOffHandovers(jobs) {
		a.handOver(filter(jobs, func(j *job) bool { return j.err == nil }))
		return
	}
	askAll(a.conns, keyapi.Handover, all, (*handing).askFormerMembers)
	for _, h := range all {
		h.certify()
	}
	a.adoptMembersCertificates(filter(jobs, func(j *job) bool {
		_, logged, err := a.State().Find(&j.dealt.Sharing)
		return err == nil && len(logged.Watermarks) > 1
	}))
}

// putOffHandovers waits for the next epoch if the steps so far have used up over half of the time that we had reserved,
// or some of it and more than is left. The certificates would come after the watermark, and cost duties. To ask nobody
// costs none. It waits once at most.
func (a *attempt) putOffHandovers(jobs []*job) bool {
	isUrgent := func(j *job) bool { return j.stopping || j.dealt.IsStop() }
	left := time.Until(a.chain.Start(a.chain.FirstSlot(a.chain.epoch() + 1)))
	needed := min(max(a.reserved/2, a.conns.allSteps), a.reserved)
	if a.putOff || a.retry || left <= 0 || left >= needed || slices.ContainsFunc(jobs, isUrgent) {
		return false
	}
	a.putOff = true
	a.step("waiting for an epoch to begin")
	return wait.Sleep(a.ctx, left+keyapi.HandoverTick(a.chain.Chain)) // our node must have entered that epoch too
}

// adoptMembersCertificates takes the certificate that the members have made themselves, if it has an earlier watermark
// than a job's own. They sign from that watermark on, so it is the one to publish.
func (a *attempt) adoptMembersCertificates(jobs []*job) {
	state := a.State()
	jobs = filter(jobs, func(j *job) bool { return !j.dealt.IsStop() })
	askAll(a.conns, keyapi.Show, jobs, func(j *job, ask asker[keyapi.SharingName, keyapi.Shown]) {
		name := keyapi.SharingName{PublicKey: j.dealt.PublicKey, Digest: j.dealt.Digest()}
		for _, m := range j.dealt.Former {
			ask(m.ID, name, func(shown keyapi.Shown, _ error) {
				c := shown.Certificate
				isEarlier := c != nil && (j.certificate == nil || c.LowWatermark.Target < j.certificate.LowWatermark.Target)
				if isEarlier && isCertificateOf(state, name.Digest, c) {
					j.certificate, j.err = c, nil
				}
			})
		}
	})
}

// renewWatermarks appends a watermark for each sharing whose last one is for an epoch that has begun.
// It waits for no epoch if all watermarks still lie ahead, because former members may have stopped for them.
// But it does once the members have all refused for lack of time.
func (a *attempt) renewWatermarks(jobs []*job) {
	isStale := func(j *job, next duty.Epoch) bool {
		_, logged, err := a.State().Find(&j.dealt.Sharing)
		return err == nil && logged.Watermarks[len(logged.Watermarks)-1].Target < next
	}
	if a.chain.Chain == nil || a.epochEnded() {
		now, err := a.now(a.ctx)
		if err != nil {
			failAll(jobs, err)
			return
		}
		a.chain = now
	}
	refusedForGood := a.retry && !slices.ContainsFunc(jobs, func(j *job) bool { return !a.isTooLate(j) })
	if !refusedForGood && !slices.ContainsFunc(jobs, func(j *job) bool { return isStale(j, a.chain.epoch()+1) }) {
		return
	}
	next, err := a.chooseWatermark(jobs)
	if err != nil {
		failAll(jobs, err)
		return
	}
	a.appendWatermarks(jobs, func(j *job, v *validator) (poollog.Outcome, bool) {
		return poollog.OutcomeOf(&j.dealt.Sharing, next), isStale(j, next.Target) && next.Target > v.LastEpoch()
	})
	for _, j := range jobs {
		if j.err == nil && isStale(j, next.Target) {
			j.fail(errTooSoon(a.validatorOf(j).LastEpoch()))
		}
	}
}

// handoverPause is the time between two requests for a handover that is missing.
const handoverPause = time.Second

// insistOnHandovers tries again the failed jobs that some former members have handed over. Their validators would stop
// at the watermark, and the other members may only be restarting, or busy.
// It gives up once the pool's timeout has passed with no job finished, and with no fall in the pace.
func (r *runner) insistOnHandovers(jobs []*job) error {
	var queue []*job
	for began := time.Now(); time.Since(began) < r.Timeout && r.ctx.Err() == nil; {
		if len(queue) == 0 {
			queue = filter(jobs, func(j *job) bool { return j.stopping && j.err != nil && !j.noRetry })
			if len(queue) == 0 {
				break
			}
			wait.Sleep(r.ctx, handoverPause)
		}
		// The batch may have failed for its size, and then the pace has fallen since.
		batch := r.firstOf(queue, r.pace)
		queue = queue[len(batch):]
		maps.DeleteFunc(r.failures, func(id cluster.OperatorID, _ []error) bool { return r.report.Silent[id] == nil })
		paceBefore := r.pace
		a := &attempt{runner: r, retry: true}
		if err := a.run(batch); err != nil {
			return err
		}
		if r.pace < paceBefore || slices.ContainsFunc(batch, func(j *job) bool { return j.err == nil }) {
			began = time.Now()
		}
	}
	return nil
}

func (h *handing) prove(ask asker[keyapi.ProofRequest, tbls.Signature]) {
	name := keyapi.SharingName{PublicKey: h.dealt.PublicKey, Digest: h.dealt.Digest()}
	request := keyapi.ProofRequest{SharingName: name, Epoch: h.request.Epoch}
	for place, m := range h.dealt.Members {
		ask(m.ID, request, func(proof tbls.Signature, err error) {
			if err != nil {
				h.blame(m.ID, err)
				return
			}
			h.request.Proofs[place] = proof
		})
	}
}

// countProofs verifies nothing. Each former member verifies the proofs before it stores a limit.
func (h *handing) countProofs() {
	given := filter(h.request.Proofs, func(proof tbls.Signature) bool { return proof != tbls.Signature{} })
	if len(given) < h.dealt.Members.Threshold() && !h.dealt.IsStop() {
		h.err = errors.New("too few of its new members have proved that they hold a share, " +
			"so nobody was asked to hand it over")
	}
}

// checkQuorumIsLeft fails a job whose certificate cannot be made in this attempt. To ask the members that still answer
// would only stop the validator.
func (a *attempt) checkQuorumIsLeft(h *handing) {
	if h.err != nil || !a.hasLostOverF(h.dealt.Former) {
		return
	}
	h.err = errors.New("too few of its former members answer, so no more were asked to hand it over")
	for _, m := range h.dealt.Former {
		if !a.conns.reachable(m.ID) {
			h.blame(m.ID, a.conns.byOperator[m.ID].err)
		}
	}
}

func (h *handing) askFormerMembers(ask asker[keyapi.HandoverRequest, manifest.Handover]) {
	for _, m := range h.dealt.Former {
		ask(m.ID, h.request, func(handover manifest.Handover, err error) {
			switch {
			case err != nil:
				h.blame(m.ID, err)
			case handover.From != m.ID || h.dealt.CheckHandover(handover, h.request.Watermark) != nil:
				h.blame(m.ID, errors.New("it did not sign its handover"))
			default:
				h.handovers = append(h.handovers, handover)
			}
		})
	}
}

func (h *handing) certify() {
	needed := h.dealt.Former.Threshold()
	// Members that were too slow to answer may have stored their limits all the same. Over f would stop the validator.
	wasSlow := func(m manifest.Member) bool {
		return slices.ContainsFunc(h.faults, func(f dkg.Fault) bool {
			return f.Operator == m.ID && errors.Is(f.Err, errSilent)
		})
	}
	h.stopping = h.stopping || len(h.handovers) > 0 || len(filter(h.dealt.Former, wasSlow)) > h.dealt.Former.F()
	if len(h.handovers) < needed {
		h.err = fmt.Errorf("too few of its former members handed it over, "+
			"and those that did stop signing in epoch %d or before: run this again soon",
			h.request.Watermark.Target)
		if h.askingForOrder() > h.dealt.Former.F() {
			h.fail(errNeedsOrder)
		}
		return
	}
	h.certificate = &manifest.Certificate{
		Sharing:      h.dealt.Sharing,
		Receipts:     h.dealt.Receipts,
		Handovers:    h.handovers[:needed],
		LowWatermark: h.request.Watermark,
	}
}
