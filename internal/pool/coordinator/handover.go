package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// limitToRequest returns the signing limit to propose to the former members. The busiest of them must hand over the
// given number of validators. The target is the first epoch that starts after they can all have answered. The source is
// the highest that they will need before then. If the chain keeps finalising, it will have justified that source when
// the new members begin.
func (conns *connections) limitToRequest(now chainState, validators int) duty.Watermark {
	slots := duty.Slot(min(conns.timeFor(validators), keyapi.MaxHandoverTime)/now.SlotLength) + 2
	epoch := now.EpochOf(now.slot+slots) + 1
	watermark := duty.Watermark{Source: now.justified, Target: epoch, Slot: now.FirstSlot(epoch)}
	if now.justified+1 >= now.epoch() {
		watermark.Source = max(watermark.Source, max(epoch, 2)-2)
	}
	return watermark
}

// collectHandovers is the Handover step. It asks the former members of each pending reshare to accept a signing limit.
// From a threshold of their handovers, those with the earliest limits, it makes and signs the certificate.
func (conns *connections) collectHandovers(jobs []*job) {
	now, err := conns.now(conns.ctx)
	if conns.guardian == nil {
		err = errNoGuardian
	}
	if err != nil {
		for _, j := range jobs {
			j.err = err
		}
		return
	}
	seats := map[cluster.OperatorID]int{}
	handovers, most := map[*job]*[]manifest.Handover{}, 0
	for _, j := range jobs {
		handovers[j] = new([]manifest.Handover)
		for _, m := range j.PendingReshare.Sharing.Former {
			seats[m.ID]++
			most = max(most, seats[m.ID])
		}
	}
	asked := conns.limitToRequest(now, most)
	delay := func(handover manifest.Handover) uint64 { // how many epochs later than asked the limit is
		c := handover.SigningLimit.Max(asked)
		return max(uint64(c.Source-asked.Source), uint64(c.Target-asked.Target), uint64(now.EpochOf(c.Slot)-asked.Target))
	}
	tooFarAhead := func(handover manifest.Handover) bool {
		byClock := keyapi.CheckLimit(now.Chain, time.Now(), handover.SigningLimit)
		return byClock != nil || delay(handover) > keyapi.MaxLimitDelay
	}
	askAll(conns, keyapi.Handover, jobs, func(j *job, ask asker[keyapi.HandoverRequest, manifest.Handover]) {
		for _, m := range j.PendingReshare.Sharing.Former {
			ask(m.ID, keyapi.HandoverRequest{PendingReshare: *j.PendingReshare, SigningLimit: asked}, func(handover manifest.Handover, err error) {
				switch {
				case err != nil:
					j.blame(m.ID, err)
				case handover.From != m.ID || !m.Identity.Signed(handover.Digest(j.PendingReshare.Sharing.Digest()), handover.Signature):
					j.blame(m.ID, errors.New("it did not sign its handover"))
				case tooFarAhead(handover):
					j.blame(m.ID, fmt.Errorf("it will not stop before epoch %d, source %d; its clock may be wrong, or it is behind its fence", handover.SigningLimit.Target, handover.SigningLimit.Source))
				default:
					*handovers[j] = append(*handovers[j], handover)
				}
			})
		}
	})
	fanout.Cores(len(jobs), func(i int) {
		j := jobs[i]
		got, needed := *handovers[j], j.PendingReshare.Sharing.Former.Threshold()
		if len(got) < needed {
			j.err = fmt.Errorf("too few of its former members handed it over, and those that did stop signing in epoch %d or before: run this again soon", asked.Target)
			return
		}
		slices.SortStableFunc(got, func(a, b manifest.Handover) int {
			return cmp.Or(cmp.Compare(delay(a), delay(b)), cmp.Compare(a.SigningLimit.Slot, b.SigningLimit.Slot))
		})
		c := &manifest.Certificate{Sharing: j.PendingReshare.Sharing, Receipts: j.PendingReshare.Receipts, Handovers: got[:needed]}
		for _, handover := range c.Handovers {
			c.LowWatermark = c.LowWatermark.Max(handover.SigningLimit)
		}
		c.Sign(conns.key, conns.guardian)
		j.certify(c)
	})
}
